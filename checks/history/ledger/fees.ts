// What transactions pay, who gets it, and how the price follows the load.

import { remembering } from "../collections.js";
import type { Params } from "../formats.js";
import { concat, type Hex, uint } from "../scale.js";
import { Key, keyOf, type State } from "./state.js";
import { isPayment, paidLength, type Signed } from "./transactions.js";

/** By program version: the base, and the prices of a byte and of a unit of weight. */
const FEES: Record<number, [number, number, number]> = {
  1: [1e8, 1e5, 100],
  2: [15e7, 2e5, 120],
  3: [15e7, 2e5, 120],
  4: [15e7, 2e5, 120],
  5: [15e7, 2e5, 120],
  6: [15e7, 2e5, 120],
  7: [15e7, 2e5, 120],
};
const BASE_MULTIPLIER = 8;
const PRICES_KEPT = 4096;

const LATE_CHANGES = 5;
const YOUNG_PACES = 16;
const MOST_TIP_COUNTED = 2n ** 60n;

const GRACE = 10;
const SLOT_CREDIT = 10;
const MOST_CREDIT = 200;
const MOST_PRESSURE = 90;
const RELIEF = 8;

/** What one transaction is charged. Each sum includes the tip. */
export interface Bill {
  fee: bigint;
  /** What its signature agreed to: the price at its era's birth. */
  ceiling: bigint;
  /** Whether it counts toward a busy block. */
  isCurrent: boolean;
}

export interface Load {
  transactions: number;
  bytes: number;
  fuel: number;
}

export function isPriced(version: number): boolean {
  return version in FEES;
}

/** In eighths. */
function multiplierOf(step: number): bigint {
  return BigInt(8 + (step % 8)) << BigInt(Math.floor(step / 8));
}

type Prices = { step: number; changes: number };

/** They change only as a block ends, and every transaction asks. */
const pricesSeenBy = remembering((_: State) => new Map<number, Prices>());

function pricesAt(state: State, number: number): Prices {
  const seen = pricesSeenBy(state);
  if (!seen.has(number)) {
    const cursor = state.read(keyOf(Key.Prices, uint(4, number)), 8);
    seen.set(number, { step: cursor.number(4), changes: cursor.number(4) });
  }
  return seen.get(number)!;
}

/** `birth` is absent if the transaction is immortal. */
export function billFor(state: State, version: number, signed: Signed, birth?: number): Bill {
  const { call, tip } = signed;
  const paysOldFee = birth !== undefined && birth < state.uint(Key.OldFeesUntil);
  const [base, perByte, perWeight] = FEES[paysOldFee ? 1 : version];
  const baseFee = BigInt(base + perByte * paidLength(signed) + perWeight * call.weight);
  const priceAt = (step: number) => (baseFee * multiplierOf(step)) / 8n;
  const today = pricesAt(state, state.number - 1);
  const born = pricesAt(state, birth ?? 0);
  const price = priceAt(Math.min(born.step, today.step));

  // This date serves only to tell what is current, for which a payment's age does not count.
  const date =
    birth === undefined
      ? today.changes - today.step
      : Math.min(born.changes + LATE_CHANGES, today.changes) +
        Number(state.number - birth <= YOUNG_PACES * state.pace || isPayment(call, version));
  const offered = 8n + (8n * (tip < MOST_TIP_COUNTED ? tip : MOST_TIP_COUNTED)) / price;
  let tipSteps = 0;
  while (multiplierOf(tipSteps + 1) <= offered) tipSteps++;
  return {
    fee: price + tip,
    ceiling: priceAt(born.step) + tip,
    isCurrent: date + tipSteps > today.changes,
  };
}

/** `fees` includes `tips`. */
export function settleFees(
  state: State,
  version: number,
  payee: Hex,
  fees: bigint,
  tips: bigint,
): void {
  if (version === 1) {
    state.set(Key.Total, uint(16, state.uint(Key.Total) + fees));
  } else {
    state.set(Key.Totals, uint(32, state.uint(Key.Totals) + (fees << 128n)));
  }
  const reward = (fees + tips) / 2n;
  const credited = state.credit(payee, reward) ? reward : 0n;
  if (credited > 0n) state.events.emit("Deposit", payee, uint(16, credited));
  state.events.emit("FeesBurned", uint(16, fees - credited));
}

export function isFull(params: Params, { transactions, bytes, fuel }: Load): boolean {
  const nears = (used: number, most: number, part: number) =>
    most > 0 && used >= most - Math.floor(most / part);
  return (
    nears(transactions, params.maxTransactions, 64) ||
    nears(bytes, params.maxBodyBytes, 16) ||
    nears(fuel, params.blockFuel, 16)
  );
}

export function movePrice(state: State, slot: number, wasBusy: boolean): void {
  const lastSlot = state.trie.get(Key.LastBlock)?.readBigUInt64LE();
  const lost = lastSlot === undefined ? 0 : Math.max(slot - Number(lastSlot) - 1, 0);
  const stored = state.trie.get(Key.Pressure)?.readInt32LE() ?? 0;
  const before = Math.max(stored - SLOT_CREDIT * lost, -MOST_CREDIT * state.pace);
  const relief = before < 0 && state.version >= 5 ? 1 : RELIEF;
  const pressure = wasBusy
    ? Math.min(before + 1, MOST_PRESSURE * state.pace)
    : before - Math.sign(before) * Math.min(Math.abs(before), relief);

  const today = pricesAt(state, state.number - 1);
  const step = Math.max(Math.floor(pressure / state.pace) - GRACE, 0);
  const changes = today.changes + Number(step !== today.step);
  if (changes > 0) {
    state.set(keyOf(Key.Prices, uint(4, state.number)), concat(uint(4, step), uint(4, changes)));
    if (state.number > PRICES_KEPT)
      state.set(keyOf(Key.Prices, uint(4, state.number - PRICES_KEPT)), undefined);
  }
  state.setCount(Key.Pressure, pressure >>> 0);
  state.setCount(Key.Multiplier, Number(multiplierOf(step)), BASE_MULTIPLIER);
}
