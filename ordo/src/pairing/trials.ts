/** Saying whether this node agrees with its partner on some transactions (G7). */

import { orDropped } from "../chain/states.js";
import { ZERO_HASH } from "../core/codec/block.js";
import type { Node } from "../node/node.js";
import type { Drafts } from "./drafts.js";
import type { SignerMessage } from "./messages.js";

export async function tried(
  { chain, consensus, executor, tree }: Node,
  drafts: Drafts,
  { id, parent: hash, slot, author, bodies }: SignerMessage<"trial">,
): Promise<SignerMessage<"tried">> {
  const parent = tree.get(hash);
  const agrees = [];
  const endMillis = performance.now() + consensus.slots.T;
  for (const { body, root } of parent?.status === "valid" ? bodies : []) {
    await Promise.all([executor.job, drafts.work]);
    if (!chain.store.isValid(hash)) break;
    const building = chain.build({ parent: parent!.header, slot, rank: 0, author }, body);
    const block = await building.catch(orDropped);
    if (!block) break;
    agrees.push(root === (block.verdict === "valid" ? block.root : ZERO_HASH));
    if (performance.now() > endMillis) break;
  }
  return { type: "tried", id, agrees };
}
