// One account's items are laid out so that rewriting a few of them rewrites many nodes of the trie.
// The genesis holds them, as if the attacker had already paid for the blocks that stored them.
//
// Must hold: as for `costly-blocks`.

import { type Hex, prefixed, unhex } from "../../history/scale.js";
import { type BlockAttack, type Offer, times } from "../harness/bench.js";
import { call, itemKey } from "../protocol/transactions.js";

/** With its length it is stored in the leaf, and makes that too long to be stored in its branch. */
const VALUE_BYTES = 31;
const INDEX_NIBBLES = 4;

/** Each has a few more paths than a block can rewrite. A path has `siblings` beside each nibble. */
const SHAPES = {
  "puts at the ends of the longest paths": { paths: 64, keyBytes: 446, siblings: 1, batch: 1 },
  "puts under full branches, too few for a toll": {
    paths: 13_000,
    keyBytes: 7,
    siblings: 15,
    batch: 16,
  },
};

export const deepTrie: BlockAttack = {
  name: "deep-trie",
  summary: "An account rewrites items that lie under as many branches as it can arrange",
  async build(bench) {
    const { random, isShort } = bench.settings;
    const [owner] = bench.senders;
    for (const [name, { paths, keyBytes, siblings, batch }] of Object.entries(SHAPES)) {
      const tips = times(isShort ? 2 * batch : paths, (index) =>
        index
          .toString(16)
          .padStart(INDEX_NIBBLES, "0")
          .padEnd(2 * keyBytes, "0"),
      );
      const value = prefixed(Buffer.alloc(VALUE_BYTES));
      await bench.begin(
        tips
          .flatMap((tip) => [tip, ...keysBeside(tip, siblings)])
          .map((key): [Hex, Buffer] => [itemKey(owner.id, unhex(`0x${key}`)), value]),
      );
      await bench.warmUp();

      const put = (tip: string) => call.put(unhex(random.bytes(VALUE_BYTES)), unhex(`0x${tip}`));
      const offer = (index: number): Offer => [
        owner,
        call.batch(tips.slice(batch * index, batch * (index + 1)).map(put)),
      ];
      await bench.compare(name, () => times(Math.floor(tips.length / batch), offer));
    }
  },
};

function keysBeside(tip: string, siblings: number): string[] {
  return times(tip.length - INDEX_NIBBLES, (depth) => INDEX_NIBBLES + depth).flatMap((at) =>
    times(siblings, (sibling) => tip.slice(0, at) + (sibling + 1).toString(16) + tip.slice(at + 1)),
  );
}
