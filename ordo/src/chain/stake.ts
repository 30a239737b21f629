/** What a program with stake asks of nodes: draws and reports (X12). */

import { Hash, Header, Key, ZERO_HASH, type Draw, type Transaction } from "../codec/block.js";
import { encode, fixed, fromHex, prefixed, struct, u32, u64, wrapped } from "../codec/scale.js";
import { Vote } from "../codec/votes.js";
import { hashOf, type KeyPair } from "../crypto.js";
import type { Trie } from "../trie/trie.js";

/** The slot is kept as bytes, since a state may name any `u64`. */
const SecretMessage = prefixed("tessera/draw", struct({ genesisHash: Hash, slot: fixed(8) }));
const PresenceMessage = prefixed(
  "tessera/here",
  struct({ genesisHash: Hash, number: u32, hash: Hash }),
);

const Shown = wrapped(Header);
const Presence = wrapped(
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

/** Undefined if the state has no stake. */
export function periodIn(state: Trie): number | undefined {
  const terms = state.get(Buffer.from(":stake"));
  return terms?.length === 12 ? terms.readUInt32LE() : undefined;
}

export function drawFor(
  state: Trie,
  genesisHash: Hash,
  slot: number,
  author: KeyPair,
): Draw | undefined {
  if (periodIn(state) === undefined) return undefined;
  const secretFor = (slot: Buffer) =>
    hashOf(author.sign(encode(SecretMessage, { genesisHash, slot })));
  const last = state.get(Buffer.concat([Buffer.from(":draw:"), fromHex(author.key)]));
  return {
    secret: last && last.length >= 8 ? secretFor(last.subarray(0, 8)) : ZERO_HASH,
    commitment: hashOf(fromHex(secretFor(encode(u64, slot)))),
  };
}

export function presence(genesisHash: Hash, { number, hash }: Header, pair: KeyPair): Transaction {
  const signature = pair.sign(encode(PresenceMessage, { genesisHash, number, hash }));
  return encode(Presence, { key: pair.key, number, signature });
}
