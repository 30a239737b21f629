// The few calls that the audit sends, and what runtime/README.md says that they do.

import { bnToU8a, compactToU8a, hexToU8a, u8aToBigInt, u8aToHex } from "@polkadot/util";
import { blake2AsHex } from "@polkadot/util-crypto";
import { type Hex, program, type State } from "../clients/repository.js";
import { bytes, compact, join, repeat, sizeOf, u32, vec } from "../clients/scale.js";
import type { Person } from "../clients/wallet.js";
import { hash, Reader, signature } from "./formats.js";
import type { Deed, Signed } from "./record.js";

export const ACCOUNTS = "0x26aa394eea5630e07c48ae0c9558cef7b99d880ec681799c0cf30e8886371da9";
export const ITEMS = "0x086fd2593b48142cda1860d38435034d7850a498d577ef1b372513343d03aee0";
export const ENDOWMENT = 10n ** 18n;
/** A user can pay this three times, so a fourth succeeds only if someone has paid it back first. */
export const FORTUNE = 3e17;
/** Accounts that only receive. They make the state larger than a small cache. */
export const BYSTANDERS = 30_000;
const BYSTANDER_MARK = repeat(0xb5, 28);

export function bystander(index: number): Hex {
  return join(u32(index), BYSTANDER_MARK);
}

/** A model's state leaves out the bystanders whom nobody has paid. */
export function read(state: State, key: Hex): Hex | null {
  const isBystander = key.endsWith(BYSTANDER_MARK.slice(2));
  return state.get(key) ?? (isBystander ? accountValue(0, ENDOWMENT) : null);
}

export function accountKey(id: Hex): Hex {
  return join(ACCOUNTS, blake2AsHex(hexToU8a(id), 128), id);
}

export function accountValue(nonce: number, free: bigint, reserved = 0n): Hex {
  const balances = [free, reserved].map((value) => u8aToHex(bnToU8a(value, { bitLength: 128 })));
  return join(...[nonce, 0, 1, 0].map(u32), ...balances, repeat(0, 32));
}

export function nonceIn(state: State, id: Hex): number {
  return new Reader(read(state, accountKey(id))!).unsigned(4);
}

function encode(deed: Deed): Hex {
  switch (deed.op) {
    case "transfer":
      return join("0x010300", deed.to, u8aToHex(compactToU8a(BigInt(deed.amount))));
    case "put":
      return join("0x0300", bytes(deed.key), bytes(deed.value));
    case "delete":
      return join("0x0301", bytes(deed.key));
    case "clear":
      return join("0x0302", bytes(deed.prefix), u32(deed.count));
    case "batch":
      return join("0x0502", vec(deed.deeds.map(encode)));
    case "bond":
    case "unbond":
      return join(deed.op === "bond" ? "0x0600" : "0x0601", u8aToHex(compactToU8a(deed.amount)));
    case "upgrade":
      return join("0x0700", bytes(program(2)), u32(deed.at));
  }
}

export interface Order {
  nonce: number;
  tip: number;
  deed: Deed;
  forged?: boolean;
}

export function signed(genesisHash: Hex, sender: Person, order: Order): Signed {
  const { nonce, tip, deed, forged = false } = order;
  const call = encode(deed);
  const extra = join("0x00", compact(nonce), compact(tip));
  const payload = join(call, extra, u32(forged ? 2 : 1), genesisHash, genesisHash);
  const seal = signature(sender.seed, sizeOf(payload) > 256 ? hash(payload) : payload);
  const hex = bytes("0x8400", sender.id, "0x00", seal, extra, call);
  return { kind: "signed", hex, sender: sender.id, nonce, tip, deed, forged };
}

function fuelLimit(deed: Deed): number {
  switch (deed.op) {
    case "transfer":
      return 800_000;
    case "put":
      return 200_000 + 60 * (sizeOf(deed.key) + sizeOf(deed.value));
    case "clear":
      return 52_000_000 + 250_000 * deed.count;
    case "batch":
      return deed.deeds.reduce((sum, part) => sum + fuelLimit(part), 100_000);
    default:
      return 200_000;
  }
}

function fee({ hex, tip, deed }: Signed, version: number): number {
  return version === 1
    ? 100_000_000 + 100_000 * sizeOf(hex) + 100 * fuelLimit(deed) + tip
    : 150_000_000 + 200_000 * sizeOf(hex) + 120 * fuelLimit(deed) + tip;
}

function freeIn(state: State, id: Hex): bigint {
  return u8aToBigInt(hexToU8a(read(state, accountKey(id))).subarray(16, 32));
}

function adjust(state: State, id: Hex, nonces: number, units: number): void {
  const free = freeIn(state, id) + BigInt(units);
  state.set(accountKey(id), accountValue(nonceIn(state, id) + nonces, free));
}

/** Says whether the call succeeded. If not, the state is spoilt. */
function dispatch(state: State, sender: Hex, deed: Deed): boolean {
  switch (deed.op) {
    case "transfer":
      // What a user keeps beside its fortunes is far above the minimum balance.
      if (freeIn(state, sender) < BigInt(deed.amount)) return false;
      adjust(state, sender, 0, -deed.amount);
      adjust(state, deed.to, 0, deed.amount);
      return true;
    case "put":
      state.set(join(ITEMS, sender, deed.key), deed.value);
      return true;
    case "delete":
      state.delete(join(ITEMS, sender, deed.key));
      return true;
    case "clear": {
      const prefix = join(ITEMS, sender, deed.prefix);
      const keys = [...state.keys()].filter((key) => key.startsWith(prefix)).sort();
      keys.slice(0, deed.count).forEach((key) => state.delete(key));
      return true;
    }
    case "batch":
      return deed.deeds.every((part) => dispatch(state, sender, part));
    default:
      throw new Error(`the model has no ${deed.op} for users`);
  }
}

/** Applies a user's transaction, and says whether its call succeeded. The fee is paid either way. */
export function apply(state: State, transaction: Signed, version: number): boolean {
  const { sender, deed } = transaction;
  adjust(state, sender, 1, -fee(transaction, version));
  // Only a batch can fail after it has written.
  const succeeds = deed.op !== "batch" || dispatch(new Map(state), sender, deed);
  return succeeds && dispatch(state, sender, deed);
}
