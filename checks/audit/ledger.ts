// The few calls that the audit sends, and what runtime/README.md says that they do.

import { bnToU8a, compactToU8a, hexToU8a, u8aToHex } from "@polkadot/util";
import { blake2AsHex } from "@polkadot/util-crypto";
import { type Hex, program, type State } from "../clients/repository.js";
import { bytes, compact, join, repeat, sizeOf, u32 } from "../clients/scale.js";
import type { Person } from "../clients/wallet.js";
import { hash, Reader, signature } from "./formats.js";
import type { Deed, Signed } from "./record.js";

export const ACCOUNTS = "0x26aa394eea5630e07c48ae0c9558cef7b99d880ec681799c0cf30e8886371da9";
export const ITEMS = "0x086fd2593b48142cda1860d38435034d7850a498d577ef1b372513343d03aee0";
export const ENDOWMENT = 10n ** 18n;

export function accountKey(id: Hex): Hex {
  return join(ACCOUNTS, blake2AsHex(hexToU8a(id), 128), id);
}

export function accountValue(nonce: number, free: bigint, reserved = 0n): Hex {
  const balances = [free, reserved].map((value) => u8aToHex(bnToU8a(value, { bitLength: 128 })));
  return join(...[nonce, 0, 1, 0].map(u32), ...balances, repeat(0, 32));
}

export function nonceIn(state: State, id: Hex): number {
  return new Reader(state.get(accountKey(id))!).unsigned(4);
}

function encode(deed: Deed): Hex {
  switch (deed.op) {
    case "transfer":
      return join("0x010300", deed.to, compact(deed.amount));
    case "put":
      return join("0x0300", bytes(deed.key), bytes(deed.value));
    case "delete":
      return join("0x0301", bytes(deed.key));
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

function fee({ hex, tip, deed }: Signed, version: number): number {
  const stored = deed.op === "put" ? 60 * (sizeOf(deed.key) + sizeOf(deed.value)) : 0;
  const limit = deed.op === "transfer" ? 800_000 : 200_000 + stored;
  return version === 1
    ? 100_000_000 + 100_000 * sizeOf(hex) + 100 * limit + tip
    : 150_000_000 + 200_000 * sizeOf(hex) + 120 * limit + tip;
}

function adjust(state: State, id: Hex, nonces: number, units: number): void {
  const value = Buffer.from(hexToU8a(state.get(accountKey(id))!));
  const free = value.readBigUInt64LE(16) + BigInt(units);
  state.set(accountKey(id), accountValue(value.readUInt32LE() + nonces, free));
}

/** Applies a user's transaction. Users are too rich for one to fail. */
export function apply(state: State, transaction: Signed, version: number): void {
  const { sender, deed } = transaction;
  adjust(state, sender, 1, -fee(transaction, version));
  if (deed.op === "transfer") {
    adjust(state, sender, 0, -deed.amount);
    adjust(state, deed.to, 0, deed.amount);
  } else if (deed.op === "put") {
    state.set(join(ITEMS, sender, deed.key), deed.value);
  } else if (deed.op === "delete") {
    state.delete(join(ITEMS, sender, deed.key));
  }
}
