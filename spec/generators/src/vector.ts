/** What the generators share. These encoders are written from E1, apart from either node's. */

import { blake2b } from "./crypto.js";

/** C7. Buffers are written as hex. */
export interface Vector {
  name: string;
  request: object;
  expect: object;
}

export const ERROR = { error: true };

export function toLine(vector: Vector | Vector["request"]): string {
  return JSON.stringify(vector, function (key, value) {
    return Buffer.isBuffer(this[key]) ? toHex(this[key]) : value;
  });
}

/** A number is one byte, and a string is its ASCII bytes. */
export type Part = Uint8Array | number | string | Part[];

export function join(...parts: Part[]): Buffer {
  return Buffer.concat(
    parts.map((part) => {
      if (Array.isArray(part)) return Buffer.concat(part.map((each) => join(each)));
      return typeof part === "number" ? Buffer.of(part) : Buffer.from(part);
    }),
  );
}

export const hex = (digits: string) => Buffer.from(digits, "hex");
export const toHex = (value: Buffer) => `0x${value.toString("hex")}`;
export const filled = (length: number, byte = 0) => Buffer.alloc(length, byte);
export const H = (...parts: Part[]) => blake2b(join(parts));
export const range = (count: number) => Array.from({ length: count }, (_, index) => index);

export function uint(value: number | bigint, size: number): Buffer {
  return Buffer.from(range(size).map((i) => Number((BigInt(value) >> BigInt(8 * i)) & 255n)));
}

export function compact(value: number): Buffer {
  if (value < 2 ** 6) return uint(4 * value, 1);
  if (value < 2 ** 14) return uint(4 * value + 1, 2);
  return value < 2 ** 30 ? uint(4 * value + 2, 4) : join(3, uint(value, 4));
}

export const bytes = (...parts: Part[]) => join(compact(join(parts).length), parts);
export const vec = (items: Part[]) => join(compact(items.length), items);

/** Bytes that look random, but depend only on the label. */
export function noise(label: string, length: number): Buffer {
  return join(range(Math.ceil(length / 32)).map((i) => H(label, uint(i, 4)))).subarray(0, length);
}

export const preDigest = (slot: number, rank: number) =>
  join(6, "TSRA", bytes(uint(slot, 8), rank));
export const echo = (challenges: Buffer[]) => join(6, "TSRC", bytes(vec(challenges)));
export const drawItem = (...parts: Part[]) => join(6, "TSRD", bytes(parts));
export const seedItem = (...parts: Part[]) => join(4, "TSRS", bytes(parts));
export const inherentItem = (transaction: Part) => join(4, "TSRT", transaction);
export const UPGRADE_MARK = join(8);
export const seal = (signature: Buffer) => join(5, "TSRA", bytes(signature));

export function announcement(keys: Buffer[], weight = 1, delay = 0, tag = 1): Buffer {
  const members = keys.map((key) => join(key, uint(weight, 8)));
  return join(4, "FRNK", bytes(tag, vec(members), uint(delay, 4)));
}

/** X9, but with three ranks, so that a set of four has a member that is no author. */
export const FULL_PRESET = {
  genesis_millis: 1_800_000_000_000,
  slot_millis: 6000,
  ranks: 3,
  max_transactions: 2000,
  max_body_bytes: 2_097_152,
  begin_fuel: 100e6,
  admit_fuel: 5e6,
  end_fuel: 400e6,
  block_fuel: 2000e6,
};
/** X9. U is 1,000, or four slots. */
export const FAST = { slot_millis: 250, gossip_millis: 500, width_millis: 400, heard_millis: 1000 };
export type Params = typeof FULL_PRESET;

export function paramsItem(params: Params): Buffer {
  const sizes = [8, 4, 1, 4, 4, 8, 8, 8, 8, 4, 4, 4];
  return join(4, "TSRA", bytes(Object.values(params).map((value, i) => uint(value, sizes[i]))));
}

export function header(
  parent: Buffer,
  number: number,
  root: Buffer,
  body: Buffer[],
  items: Buffer[],
) {
  return join(
    parent,
    compact(number),
    root,
    H(body.map((transaction) => H(transaction))),
    vec(items),
  );
}
