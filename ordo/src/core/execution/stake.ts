/** What a program with stake asks of nodes: draws and reports (X12). */

import { Hash, Header, Key, ZERO_HASH, type Draw } from "../codec/block.js";
import { encode, fixed, fromHex, prefixed, struct, u32, u64, wrapped } from "../codec/scale.js";
import { Vote } from "../codec/votes.js";
import { blake2b, hashOf, type KeyPair } from "../crypto.js";
import type { Trie } from "../trie/trie.js";

/** The slot is kept as bytes, since a state may name any `u64`. */
const SecretMessage = prefixed("tessera/draw", struct({ genesisHash: Hash, slot: fixed(8) }));
export const PresenceMessage = prefixed(
  "tessera/here",
  struct({ genesisHash: Hash, number: u32, hash: Hash }),
);

const Shown = wrapped(Header);
export const Presence = wrapped(
  prefixed("\x04\x08\x00", struct({ key: Key, number: u32, signature: fixed(64) })),
);
export const TwoVotes = wrapped(
  prefixed(
    "\x04\x08\x01",
    struct({ first: Vote, firstTarget: Shown, second: Vote, secondTarget: Shown }),
  ),
);
export const TwoSeals = wrapped(
  prefixed("\x04\x08\x02", struct({ key: Key, first: Shown, second: Shown })),
);

/** By the two bytes after its length, for one that no pool has validated. */
export function isReport(transaction: Buffer): boolean {
  const at = [1, 2, 4, 5][transaction[0] & 3];
  return transaction[at] === 0x04 && transaction[at + 1] === 0x08;
}

/** Undefined if the state has no stake. */
export function periodIn(state: Trie): number | undefined {
  const terms = state.get(Buffer.from(":stake"));
  return terms?.length === 12 ? terms.readUInt32LE() : undefined;
}

/** In slots. Undefined if the state has no stake. */
export function lockIn(state: Trie): number | undefined {
  const terms = state.get(Buffer.from(":stake"));
  return terms?.length === 12 ? Number(terms.readBigUInt64LE(4)) : undefined;
}

/** What an author signs for its draw, if any: for this slot's secret, then for the one to reveal. */
export function drawMessages(state: Trie, genesisHash: Hash, slot: number, author: Key): Buffer[] {
  if (periodIn(state) === undefined) return [];
  const last = state.get(Buffer.concat([Buffer.from(":draw:"), fromHex(author)]));
  const slots = [encode(u64, slot), ...(last && last.length >= 8 ? [last.subarray(0, 8)] : [])];
  return slots.map((slot) => encode(SecretMessage, { genesisHash, slot }));
}

/** From the signatures of those messages. */
export function drawOf([next, last]: Buffer[]): Draw | undefined {
  return next && { secret: last ? hashOf(last) : ZERO_HASH, commitment: hashOf(blake2b(next)) };
}

export function drawFor(state: Trie, genesisHash: Hash, slot: number, author: KeyPair) {
  return drawOf(drawMessages(state, genesisHash, slot, author.key).map((it) => author.sign(it)));
}
