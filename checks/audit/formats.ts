// Headers, justifications and proofs, read from the spec (E4, E8, T5).

import { createPrivateKey, createPublicKey, sign, verify } from "node:crypto";
import { compactFromU8aLim, hexToU8a, u8aToHex } from "@polkadot/util";
import { blake2AsHex } from "@polkadot/util-crypto";
import type { Hex } from "../clients/repository.js";
import { compact, join, vec } from "../clients/scale.js";

export interface Header {
  parentHash: Hex;
  number: Hex;
  stateRoot: Hex;
  extrinsicsRoot: Hex;
  digest: { logs: Hex[] };
}

export interface Justification {
  round: number;
  hash: Hex;
  precommits: { hash: Hex; number: number; signature: Hex; key: Hex }[];
}

const PRIVATE_KEY_PREFIX = "0x302e020100300506032b657004220420";
const PUBLIC_KEY_PREFIX = "0x302a300506032b6570032100";

export class Reader {
  private rest: Buffer;

  constructor(hex: Hex) {
    this.rest = buffer(hex);
  }

  take(count: number): Hex {
    const taken = this.rest.subarray(0, count);
    this.rest = this.rest.subarray(count);
    return u8aToHex(taken);
  }

  /** Exact below 2^48, which the spec's numbers are. */
  unsigned(size: number): number {
    return buffer(this.take(size)).readUIntLE(0, Math.min(size, 6));
  }

  compact(): number {
    const [size, value] = compactFromU8aLim(this.rest);
    this.take(size);
    return value;
  }

  bytes(): Hex {
    return this.take(this.compact());
  }

  vec<T>(item: () => T): T[] {
    return Array.from({ length: this.compact() }, item);
  }
}

function buffer(hex: Hex): Buffer {
  return Buffer.from(hex.slice(2), "hex");
}

export function hash(hex: Hex): Hex {
  return blake2AsHex(hexToU8a(hex));
}

export function signature(seed: Hex, message: Hex): Hex {
  const key = buffer(join(PRIVATE_KEY_PREFIX, seed));
  return u8aToHex(
    sign(null, buffer(message), createPrivateKey({ key, format: "der", type: "pkcs8" })),
  );
}

export function isSigned(signer: Hex, message: Hex, signed: Hex): boolean {
  const key = buffer(join(PUBLIC_KEY_PREFIX, signer));
  const publicKey = createPublicKey({ key, format: "der", type: "spki" });
  return verify(null, buffer(message), publicKey, buffer(signed));
}

export function hashOf(header: Header): Hex {
  const { parentHash, number, stateRoot, extrinsicsRoot, digest } = header;
  return hash(
    join(parentHash, compact(Number(number)), stateRoot, extrinsicsRoot, vec(digest.logs)),
  );
}

/** The contents of a digest item, past its tag, engine and length. */
function contents(item: Hex): Reader {
  const reader = new Reader(item);
  reader.take(5);
  return new Reader(reader.bytes());
}

export function claimOf(header: Header): { slot: number; rank: number } {
  if (Number(header.number) === 0) return { slot: 0, rank: 0 };
  const reader = contents(header.digest.logs[0]);
  return { slot: reader.unsigned(8), rank: reader.unsigned(1) };
}

export function announcementOf(header: Header): Hex[] | undefined {
  const item = header.digest.logs.find((log) => log.startsWith("0x0446524e4b"));
  if (!item) return undefined;
  const reader = contents(item);
  reader.take(1);
  return reader.vec(() => reader.take(40).slice(0, 66) as Hex);
}

export function justificationOf(hex: Hex): Justification {
  const reader = new Reader(hex);
  const round = reader.unsigned(8);
  const target = reader.take(32);
  reader.take(4);
  const precommits = reader.vec(() => ({
    hash: reader.take(32),
    number: reader.unsigned(4),
    signature: reader.take(64),
    key: reader.take(32),
  }));
  return { round, hash: target, precommits };
}

function kindOf(first: number): { bits: number; branch: boolean; value?: "plain" | "hashed" } {
  if (first >> 6 === 1) return { bits: 6, branch: false, value: "plain" };
  if (first >> 6 === 2) return { bits: 6, branch: true };
  if (first >> 6 === 3) return { bits: 6, branch: true, value: "plain" };
  return { bits: first >> 5 ? 5 : 4, branch: first >> 5 === 0, value: "hashed" };
}

/** What the entries, by hash, show of a key: its value, null if absent, or nothing at all. */
export function proven(entries: Map<Hex, Hex>, root: Hex, key: Hex): Hex | null | undefined {
  let nibbles = key.slice(2);
  for (let node = entries.get(root); node;) {
    const reader = new Reader(node);
    const first = reader.unsigned(1);
    const { bits, branch, value } = kindOf(first);
    let length = first % 2 ** bits;
    for (let more = length === 2 ** bits - 1 ? 255 : 0; more === 255; length += more) {
      more = reader.unsigned(1);
    }
    const partial = reader.take(Math.ceil(length / 2)).slice(2 + (length % 2));
    if (!nibbles.startsWith(partial)) return null;
    const children = branch ? reader.unsigned(2) : 0;
    const held = value === "hashed" ? entries.get(reader.take(32)) : value ? reader.bytes() : null;
    if (nibbles === partial) return held;

    const next = parseInt(nibbles[length], 16);
    if (!(children & (1 << next))) return null;
    let reference: Hex = "0x";
    for (let child = 0; child <= next; child++) {
      if (children & (1 << child)) reference = reader.bytes();
    }
    node = reference.length === 66 ? entries.get(reference) : reference;
    nibbles = nibbles.slice(length + 1);
  }
  return undefined;
}
