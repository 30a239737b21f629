// The program's keys and transactions (runtime/README.md), as far as these checks send them.

import { amount, bytes, itemKey, type Signer } from "../../attacks/protocol/transactions.js";
import { blake256 } from "../../history/crypto.js";
import { concat, Cursor, hex, type Hex, uint, unhex } from "../../history/scale.js";
import { type Action, isWrapper, readAction } from "./wrappers.js";

const SYSTEM = "0x26aa394eea5630e07c48ae0c9558cef7";
export const NUMBER_KEY: Hex = `${SYSTEM}02a5c1b19ab7a04f536c519aca4983ac`;
export const EVENTS_KEY: Hex = `${SYSTEM}80d41e5e16056765bc8461851072c9d7`;
export const ITEMS_PREFIX = "0x086fd2593b48142cda1860d38435034d7850a498d577ef1b372513343d03aee0";

export const Call = {
  Transfer: "0x0103",
  Put: "0x0300",
  Remove: "0x0301",
  Batch: "0x0502",
  Schedule: "0x0700",
  Approve: "0x0701",
} as const;

const UNSIGNED = 4;
const ANY_AMOUNT = 2n ** 128n;
const MAX_UNHASHED_BYTES = 256;

export interface Transaction {
  hash: Hex;
  length: number;
  /** The call's index, if it is an unsigned report. All the rest is then missing. */
  report?: number;
  sender?: Hex;
  nonce?: number;
  /** Without one, it never expires. */
  era?: { period: number; phase: number };
  tip?: bigint;
  call?: Hex;
  /** The fuel that it pays for, if the model follows its sender's balance. */
  weight?: number;
  to?: Hex;
  value?: bigint;
  proposal?: Hex;
  enactedAt?: number;
  key?: Hex;
  item?: Hex;
  /** Its call, if that holds calls. */
  wrapped?: Action;
}

export function itemPrefix(owner: Hex): Hex {
  return `${ITEMS_PREFIX}${owner.slice(2)}`;
}

export function hashOf(encoded: Hex): Hex {
  return hex(blake256(unhex(encoded)));
}

export function readTransaction(encoded: Hex): Transaction {
  const cursor = new Cursor(unhex(encoded));
  const outline = { hash: hashOf(encoded), length: unhex(encoded).length };
  cursor.count();
  const isUnsigned = cursor.number(1) === UNSIGNED;
  cursor.take(1);
  if (isUnsigned) return { ...outline, report: cursor.number(1) };
  const [sender, _signature] = [cursor.hash(), cursor.take(65)];
  const era = readEra(cursor);
  const [nonce, tip, call] = [cursor.count(), cursor.compact(ANY_AMOUNT), hex(cursor.take(2))];
  return { ...outline, sender, era, nonce, tip, call, ...readArguments(call, sender, cursor) };
}

function readEra(cursor: Cursor): Transaction["era"] {
  const first = cursor.number(1);
  if (first === 0) return undefined;
  const era = first + 256 * cursor.number(1);
  return { period: 2 << (era % 16), phase: era >> 4 };
}

function readArguments(call: Hex, sender: Hex, cursor: Cursor): Partial<Transaction> {
  if (isWrapper(call)) {
    const wrapped = readAction(cursor, call);
    return { wrapped, weight: wrapped.weight };
  }
  switch (call) {
    case Call.Transfer:
      cursor.take(1);
      return { to: cursor.hash(), value: cursor.compact(ANY_AMOUNT), weight: 800_000 };
    case Call.Batch:
      // The only batch that is sent has two transfers, and fails.
      return { to: sender, weight: 1_700_000 };
    case Call.Schedule:
      return { proposal: hex(blake256(cursor.bytes())), enactedAt: cursor.number(4) };
    case Call.Approve:
      return { proposal: cursor.hash() };
    case Call.Put:
    case Call.Remove: {
      const key = cursor.bytes();
      const value = call === Call.Put ? cursor.bytes() : undefined;
      const weight = 2_000_000 + 600 * key.length ** 2 + 60 * (value?.length ?? 0);
      return { key: itemKey(sender, key), item: value && hex(bytes(value)), weight };
    }
    default:
      return {};
  }
}

export interface Terms {
  genesis: Hex;
  nonce: number;
  tip: number;
  /** Without one, it never expires. */
  era?: { period: number; birth: number; hash: Hex };
  isForged?: boolean;
}

export function signTransaction(sender: Signer, call: Buffer, terms: Terms): Hex {
  const { genesis, nonce, tip, era, isForged } = terms;
  const life = era ? uint(2, 16 * (era.birth % era.period) + Math.log2(era.period) - 1) : "0x00";
  const extra = concat(life, amount(nonce), amount(tip));
  const context = concat(uint(4, 1), genesis, era?.hash ?? genesis, isForged ? "0x00" : "0x");
  const message = concat(call, extra, context);
  const signature = sender.sign(message.length > MAX_UNHASHED_BYTES ? blake256(message) : message);
  return hex(bytes(concat("0x8400", sender.id, "0x00", signature, extra, call)));
}
