// The fields of messages between peers: well formed, and at or near their extremes.

import { bytes } from "../../attacks/protocol/transactions.js";
import { shortId } from "../../attacks/protocol/wire.js";
import { Port } from "../../bugs/harness/node.js";
import { concat, uint, unhex } from "../../history/scale.js";
import { dice, oneOf, signedTransaction } from "./common.js";
import { other, present, real, site, stateKeys, victim } from "./scene.js";

export const MAX_U32 = 2 ** 32 - 1;
export const MAX_SLOT = 2 ** 48 - 1;
const ADDRESSES = [
  ...["", ":", "[:]:1", "[.]:1", "[::]:1", "[::1]:0", "[::1%lo]:9", "[fe80::1%a.b-c:]:9"],
  ...["[::ffff:127.46.9.9]:1", "[::ffff:1.2]:1", "[1]:65535", "0.0.0.0:1", "0:1", "-:1", ".:1"],
  ...["..:2", "_:1", "0x7f.1:1", "999.999.999.999:1", "localhost:1", `${"a".repeat(122)}:65535`],
  ...["a\nb:1", "\u00e9:1", "<script>:1"],
  ...[`${victim.host}:${Port.Peers}`, `${victim.host}:${Port.Rpc}`, `${other.host}:${Port.Peers}`],
  ...[`${site.strangerAt(99)}:65536`, `${site.strangerAt(99)}:00001`],
];

/** Of the headers that the fuzzer made last. */
export const madeUpHashes: Buffer[] = [];

export function noise(size: number): () => Buffer {
  return () => dice.bytes(size);
}

export function noiseBelow(size: number): () => Buffer {
  return () => dice.bytes(dice.below(size));
}

/** One of the last few, or else what `orElse` makes. */
export function recent<T>(items: T[], count: number, orElse: () => T): T {
  return items.length > 0 ? dice.pick(items.slice(-count)) : orElse();
}

export function byteBelow(bound: number): Buffer {
  return uint(1, dice.below(bound));
}

export function optional(make: () => Buffer): Buffer {
  return dice.chance(0.4) ? uint(1, 0) : concat(uint(1, 1), make());
}

export function hash(): Buffer {
  const { head, finalized } = present();
  const seen = () => unhex(dice.pick(real.headers.slice(-40))?.hash ?? site.genesis);
  const madeUp = () => recent(madeUpHashes, 20, noise(32));
  const fixed = [unhex(site.genesis), Buffer.alloc(32), Buffer.alloc(32, 255)];
  return oneOf(head.hash, finalized.hash, ...fixed, noise(32), seen, madeUp, madeUp);
}

export function blockNumber(): number {
  const [head, finalized] = [present().head.number, present().finalized.number];
  const nearFinalized = [0, 1, 1, 2, -1, -dice.below(finalized + 1)].map((by) => finalized + by);
  const pastHead = [0, 1, dice.below(40), dice.below(300), 4096].map((by) => head + by);
  const fixed = [0, 1, 2, 2 ** 31 - 1, 2 ** 31, MAX_U32 - 1, MAX_U32];
  return Math.max(0, oneOf(...nearFinalized, ...pastHead, ...fixed));
}

export function setId(): Buffer {
  const near = [0n, 0n, 0n, 0n, 0n, -1n, 1n, -2n].map((by) => present().set + by);
  return uint(8, oneOf(...near, 0n, 2n ** 48n, 2n ** 49n - 1n));
}

export function round(least = 1n): Buffer {
  const near = [0n, 0n, 0n, 1n, -1n, 2n, 100n].map((by) => present().round + by);
  const value = oneOf(...near, 0n, 1n, 2n, 2n ** 31n, 2n ** 32n, 2n ** 48n - 2n, 2n ** 48n - 1n);
  return uint(8, value < least ? least : value);
}

export function anyU64(): Buffer {
  const large = [2n ** 53n, 2n ** 62n, 2n ** 63n - 1n, 2n ** 63n, 2n ** 64n - 1n];
  return uint(8, oneOf(0n, 1n, BigInt(Date.now()), ...large));
}

export function validatorKey(): Buffer {
  const member = () => unhex(dice.pick(site.keys).id);
  return oneOf(member, member, noise(32), Buffer.alloc(32), Buffer.alloc(32, 255));
}

export function nonce16(): Buffer {
  return oneOf(Buffer.alloc(16), noise(16));
}

export function memberMask(): Buffer {
  const any = () => dice.bytes(1 + dice.below(125));
  return bytes(oneOf(Buffer.alloc(0), Buffer.of(255), any, Buffer.alloc(125, 255)));
}

export function requestId(): Buffer {
  return uint(4, oneOf(0, 1, MAX_U32, dice.below(100)));
}

export function transaction(): Buffer {
  const signed = () => unhex(signedTransaction(site));
  const damaged = () => {
    const encoded = signed();
    encoded[2 + dice.below(encoded.length - 2)] ^= 1 << dice.below(8);
    return encoded;
  };
  const size = dice.chance(0.02) ? oneOf(278_524, 278_600, 2 ** 20) : 1;
  const versionBytes = () => bytes(Buffer.alloc(size, 0x84));
  const junk = () => bytes(dice.bytes(dice.below(200)));
  return oneOf(signed, signed, damaged, bytes(Buffer.alloc(0)), junk, versionBytes);
}

export function transactionId(): Buffer {
  return oneOf(noise(8), Buffer.alloc(8), Buffer.alloc(8, 255), () => shortId(transaction()));
}

export function stateKey(): Buffer {
  const key = unhex(dice.pick(stateKeys));
  const near = [key, key.subarray(0, dice.below(key.length)), concat(key, noiseBelow(3)())];
  const names = ["", ":code", ":cod", ":code\0"].map((name) => Buffer.from(name));
  const long = [Buffer.alloc(513, 255), Buffer.alloc(513), Buffer.alloc(512, 255)];
  return bytes(oneOf(...near, ...names, ...long, Buffer.of(255), Buffer.of(0), noiseBelow(514)));
}

export function address(): Buffer {
  const dead = `${site.strangerAt(99, dice.below(250))}:${dice.below(65_536)}`;
  return bytes(oneOf(...[...ADDRESSES, dead].map((text) => Buffer.from(text)), noiseBelow(128)));
}
