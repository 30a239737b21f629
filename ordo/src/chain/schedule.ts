/** Who may author a block (B2), and whether a header passes (B3). */

import { Hash, sealMessage, type Header, type Key } from "../codec/block.js";
import { encode, struct, u64, u8 } from "../codec/scale.js";
import { blake2b, verify } from "../crypto.js";

const Draw = struct({ genesisHash: Hash, slot: u64, rank: u8 });

/** The authors of a slot, by rank. */
export function authors(genesis: Header, set: Key[], slot: number): Key[] {
  const remaining = [...set];
  return Array.from({ length: Math.min(genesis.params!.ranks, set.length) }, (_, rank) => {
    const x = blake2b(encode(Draw, { genesisHash: genesis.hash, slot, rank })).readBigUInt64LE();
    return remaining.splice(Number(x % BigInt(remaining.length)), 1)[0];
  });
}

/** The author of a header that passes, where `set` authors the children of `parent`. */
export function authorIfPasses(genesis: Header, set: Key[], parent: Header, header: Header) {
  if (header.number !== parent.number + 1 || header.slot <= parent.slot) return undefined;
  const author = authors(genesis, set, header.slot).at(header.rank);
  return author && verify(author, sealMessage(header), header.seal!) ? author : undefined;
}
