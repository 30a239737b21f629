/** Errors (R3), and reading a call's parameters. */

import { Hash, Key } from "../core/codec/block.js";
import { tryDecode, type Codec } from "../core/codec/scale.js";
import { blake2b } from "../core/crypto.js";

/** R3: Subsquid retries only if a message has such words. */
const RETRY = "retry the request as if it had timed out";

const ERRORS = {
  parse: [-32700, "Parse error"],
  request: [-32600, "Invalid request"],
  method: [-32601, "Method not found"],
  params: [-32602, "Invalid params"],
  internal: [-32603, "Internal error"],
  invalid: [1010, "Invalid Transaction"],
  repeated: [1013, "Transaction Already Imported"],
  pooled: [1014, "Priority is too low"],
  full: [1016, "Not accepted for now"],
  catchingUp: [4001, `Catching up: ${RETRY}`],
  pruned: [4002, "Pruned"],
  unknownBlock: [4003, "block not found"],
  diverged: [4004, "Diverged"],
  behind: [4005, "Behind"],
  cutOff: [4005, `Behind: ${RETRY}`],
  unconfirmed: [4006, "Not confirmed"],
} as const;

/** An answer, and no failure of the node. An Error's trace would cost more than the rest of a refusal. */
export class RpcError {
  constructor(
    readonly kind: keyof typeof ERRORS,
    private readonly data?: string | object,
  ) {}

  get message(): string {
    return ERRORS[this.kind][1];
  }

  toString(): string {
    return this.message;
  }

  toJSON() {
    return { code: ERRORS[this.kind][0], message: this.message, data: this.data };
  }
}

function expect(condition: unknown, what: string): asserts condition {
  if (!condition) throw new RpcError("params", `expected ${what}`);
}

export function asBytes(value: unknown): Buffer {
  expect(typeof value === "string" && /^0x/i.test(value), "0x hex");
  const bytes = Buffer.from(value.slice(2), "hex");
  // Node stops at the first bad digit, and looks only at the low byte of a wide character.
  if (2 * bytes.length + 2 === Buffer.byteLength(value)) return bytes;
  throw new RpcError(
    "params",
    `expected ${/^0x[0-9a-f]*$/i.test(value) ? "whole bytes" : "0x hex"}`,
  );
}

function as<T>(codec: Codec<T>, bytes: Buffer, what: string): T {
  const decoded = tryDecode(codec, bytes);
  expect(decoded !== undefined, what);
  return decoded;
}

export function asHash(value: unknown): Hash {
  return as(Hash, asBytes(value), "a hash");
}

export function asKeys(value: unknown): Buffer[] {
  expect(Array.isArray(value) && value.length <= 10_000, "a list of at most 10,000 keys");
  return value.map(asBytes);
}

export function asNumber(value: unknown, most = Number.MAX_SAFE_INTEGER): number {
  const number = typeof value === "string" && value.startsWith("0x") ? Number(value) : value;
  const isWhole = typeof number === "number" && Number.isInteger(number);
  expect(isWhole && number >= 0 && number <= most, `a whole number up to ${most}`);
  return number;
}

const BASE58 = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";

/** Hex, or SS58: base 58 of the prefix 42, the key and a checksum of two bytes. */
export function asAccount(value: unknown): Key {
  expect(typeof value === "string" && value.length <= 66, "an account");
  if (value.startsWith("0x")) return as(Key, asBytes(value), "an account");
  const digits = [...value].map((letter) => BASE58.indexOf(letter));
  expect(!digits.includes(-1), "an SS58 address");
  const number = digits.reduce((sum, digit) => sum * 58n + BigInt(digit), 0n);
  const bytes = Buffer.from(number.toString(16), "hex");
  const checksum = blake2b(Buffer.concat([Buffer.from("SS58PRE"), bytes.subarray(0, 33)]), 64);
  expect(bytes[0] === 42 && checksum.subarray(0, 2).equals(bytes.subarray(33)), "an SS58 address");
  return as(Key, bytes.subarray(1, 33), "an SS58 address");
}
