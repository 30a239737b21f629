/** A transaction's name (X7): what makes it another's rival, and what lets it replace one. */

import { Key, type Transaction } from "../codec/block.js";
import { ensure, fixed, prefixed, struct, tryDecode, u64 } from "../codec/scale.js";
import type { Codec, Decoded } from "../codec/scale.js";
import { SIGNATURE_BYTES } from "../crypto.js";
import { Priority } from "./priority.js";

export type Name = Decoded<typeof Name>;
export const Name = prefixed("\x00", struct({ sender: Key, nonce: u64, tip: Priority }));

const SIGNED_BY_KEY = Buffer.of(0x84, 0);
export const ECDSA = 2;
const [MIN_PERIOD, MAX_PERIOD] = [4, 4096];

export type Era = { period: number; phase: number };

function neverWritten(): never {
  throw new Error("a name is only read from a transaction");
}

/** A `Compact` below 2^64. */
export const WideCompact: Codec<bigint> = {
  read(reader) {
    const first = reader.source[reader.source.length - reader.remaining];
    if ((first & 3) !== 3) return BigInt(reader.compact());
    const bytes = reader.take(4 + (reader.byte() >> 2));
    ensure(bytes.length <= 8 && bytes.at(-1) !== 0, "a Compact is too large, or padded");
    const value = bytes.reduceRight((sum, byte) => 256n * sum + BigInt(byte), 0n);
    ensure(value >= 2 ** 30, "a Compact is padded");
    return value;
  },
  write: neverWritten,
};

const Layout: Codec<{ name: Name; era: number }> = {
  read(reader) {
    reader.compact();
    ensure(fixed(2).read(reader).equals(SIGNED_BY_KEY), "it is not signed by a key");
    const sender = Key.read(reader);
    reader.take(SIGNATURE_BYTES[reader.byte() === ECDSA ? "ecdsa" : "ed25519"]);
    const low = reader.byte();
    const era = low && low + 256 * reader.byte();
    const [nonce, tip] = [WideCompact.read(reader), WideCompact.read(reader)];
    reader.take(reader.remaining);
    return { name: { sender, nonce: Number(nonce), tip }, era };
  },
  write: neverWritten,
};

/** For a program that cannot be asked: as Polkadot's libraries lay a transaction out. */
export function nameByLayout(transaction: Transaction): Name | undefined {
  return tryDecode(Layout, transaction)?.name;
}

export function eraOf(transaction: Transaction): Era | undefined {
  const era = tryDecode(Layout, transaction)?.era ?? 0;
  const [period, phase] = [2 << (era % 16), era >> 4];
  const isSound = period >= MIN_PERIOD && period <= MAX_PERIOD && phase < period;
  return isSound ? { period, phase } : undefined;
}
