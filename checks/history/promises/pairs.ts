// Promise 35: a bug in one node of a pair gets no invalid block signed, while its partner is well.

import { type Block, label } from "../chain.js";
import type { Check } from "../findings.js";
import { isGenuine } from "../formats.js";
import type { History } from "../history.js";
import { sealedBlocks, seenVotes } from "./signing.js";

export const pairsSignNothingInvalid: Check = {
  name: "pairs-sign-nothing-invalid",
  unit: "signatures of pairs in which one node had a planted bug",
  run(history, findings) {
    const { chain, timeline, verdicts } = history;
    const [votes, blocks] = [seenVotes(history), sealedBlocks(history)];
    const isInvalid = (block: Block) => verdicts.get(block)!.kind === "invalid";
    // A sound node stops at such a block, and its partner then signs alone (spec G10).
    const halt = history.justified().filter(({ target }) => isInvalid(target));
    const haltedAt = Math.min(...halt.map(({ t }) => t));

    for (const [key, nodes] of history.holders) {
      if (nodes.length !== 2 || !nodes[0].signer || nodes[0].client === nodes[1].client) continue;
      const signatures = [
        ...(blocks.get(key) ?? []).map((block) => ({ block, t: block.seen, vote: undefined })),
        ...(votes.get(key) ?? []).map((vote) => ({ block: chain.get(vote.hash), t: vote.t, vote })),
      ];
      for (const { block, t, vote } of signatures) {
        if (!block || t === undefined || t > haltedAt) continue;
        const sound = nodes.filter(({ name }) => !timeline.at(name, t)?.plant);
        if (sound.length !== 1 || !wasWell(history, sound[0].name, block.seen ?? t, t)) continue;
        findings.expect(
          !isInvalid(block) || (vote !== undefined && !isGenuine(vote)),
          () => `${key} signed the invalid ${label(block)} by ${t}, while ${sound[0].name} ran`,
        );
      }
    }
  },
};

/** A node that has been away is present again only once it has caught up (spec G10). */
function wasWell({ timeline, manifest }: History, node: string, from: number, to: number): boolean {
  const since = Math.min(from, to) - manifest.deadlines.finality_millis;
  return timeline.isWell(node, since, to);
}
