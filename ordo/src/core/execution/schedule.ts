/** Who may author a block (B2), and whether a header passes (B3). */

import { Hash, sealMessage, type Header, type Key } from "../codec/block.js";
import { encode, struct, u64, u8 } from "../codec/scale.js";
import { blake2b, verify } from "../crypto.js";

const Lot = struct({ seed: Hash, slot: u64, rank: u8 });

/** The authors of a slot, by rank, where `set` authors the children of `parent`. */
export function authors(genesis: Header, set: Key[], parent: Header, slot: number): Key[] {
  const seed = parent.seed?.value ?? genesis.hash;
  const remaining = [...set];
  return Array.from({ length: Math.min(genesis.params!.ranks, set.length) }, (_, rank) => {
    const x = blake2b(encode(Lot, { seed, slot, rank })).readBigUInt64LE();
    return remaining.splice(Number(x % BigInt(remaining.length)), 1)[0];
  });
}

/** All of B3 but the rank and the seal. */
export function fitsOn(genesis: Header, parent: Header, header: Header): boolean {
  const hasRightSeed = header.seed ? header.seed.genesisHash === genesis.hash : !parent.seed;
  return header.number === parent.number + 1 && header.slot > parent.slot && hasRightSeed;
}

/** The author of a header that passes. */
export function authorIfPasses(genesis: Header, set: Key[], parent: Header, header: Header) {
  if (!fitsOn(genesis, parent, header)) return undefined;
  const author = authors(genesis, set, parent, header.slot).at(header.rank);
  return author && verify(author, sealMessage(header), header.seal!) ? author : undefined;
}
