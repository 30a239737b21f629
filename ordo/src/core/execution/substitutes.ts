/** Programs that the operator runs in place of a stored one, to restart a halted chain (X2.2). */

import { hashIn, type Hash } from "../codec/block.js";
import { natural, toHex } from "../codec/scale.js";
import { hashOf } from "../crypto.js";
import { CODE } from "../sandbox/overlay.js";
import { Program } from "../sandbox/program.js";
import { fromBinary } from "../trie/node.js";
import type { Trie } from "../trie/trie.js";

export interface Substitute {
  readonly from: number;
  readonly replaces: Hash;
  readonly code: Buffer;
  /** Of that. */
  readonly hash: Hash;
  readonly program: Program;
}

/** Gives them in ascending order of `from`. `load` gives the bytes that a `code` stands for. */
export function readSubstitutes(list: unknown, load: (code: string) => Buffer): Substitute[] {
  if (!Array.isArray(list)) throw new Error("substitutes must be a list");
  const all = list.map((entry, index) => {
    try {
      const { from, replaces, code, ...others } = entry;
      if (
        from === undefined ||
        !replaces ||
        typeof code !== "string" ||
        Object.keys(others).length > 0
      ) {
        throw new Error("it must have from, replaces and code, and no other field");
      }
      const bytes = load(code);
      return {
        from: natural(from, 2 ** 32),
        replaces: hashIn(replaces),
        code: bytes,
        hash: hashOf(bytes),
        program: Program.of(bytes),
      };
    } catch (error) {
      throw new Error(`entry ${index + 1} of substitutes: ${(error as Error).message}`);
    }
  });
  if (new Set(all.map(({ from, replaces }) => replaces + from)).size < all.length) {
    throw new Error("two substitutes have the same from and replaces");
  }
  return all.sort((a, b) => a.from - b.from);
}

export function describeSubstitute({ from, replaces, hash }: Substitute): string {
  return `from block ${from} on, the substitute ${hash} runs in place of the program ${replaces}`;
}

/** What runs for the children of the block with that number and state, its pool and its queries. */
export function programOf(substitutes: Substitute[], number: number, state: Trie): Program {
  const applies = ({ from, replaces }: Substitute) =>
    from <= number && replaces === toHex(fromBinary(state.find(CODE)!.heldValue));
  return substitutes.findLast(applies)?.program ?? Program.inState(state);
}
