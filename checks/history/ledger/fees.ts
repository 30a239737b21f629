// What transactions pay, who gets it, and how the price follows the load.

import type { Params } from "../formats.js";
import { type Hex, uint } from "../scale.js";
import { Key, type State } from "./state.js";

/** By program version: the base, and the prices of a byte and of a unit of the limit. */
const FEES: Record<number, [number, number, number]> = { 1: [1e8, 1e5, 100], 2: [15e7, 2e5, 120] };
const BASE_MULTIPLIER = 8;
const MAX_PRESSURE = 90;
const FREE_PRESSURE = 10;

export interface Load {
  transactions: number;
  bytes: number;
  fuel: number;
}

export function isPriced(version: number): boolean {
  return version in FEES;
}

/** Without the tip. */
export function feeOf(state: State, version: number, length: number, limit: number): bigint {
  const [base, perByte, perFuel] = FEES[version];
  const unit = BigInt(BASE_MULTIPLIER);
  return (
    (BigInt(base + perByte * length + perFuel * limit) * state.uint(Key.Multiplier, unit)) / unit
  );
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
  state.events.emit(state.credit(payee, reward) ? "Deposit" : "DustLost", payee, uint(16, reward));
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

export function adjustPrice(state: State, wasFull: boolean): void {
  const before = Number(state.uint(Key.Pressure));
  const pressure = wasFull ? Math.min(before + 1, MAX_PRESSURE) : Math.max(before - 4, 0);
  const steps = Math.max(pressure - FREE_PRESSURE, 0);
  state.setCount(Key.Pressure, pressure);
  state.setCount(Key.Multiplier, (8 + (steps % 8)) * 2 ** Math.floor(steps / 8), BASE_MULTIPLIER);
}
