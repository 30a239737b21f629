/**
 * A heartbeat names its key's precommit (S7.1). That vote may have finalized a standby's claim,
 * and the replaced process must not count such a member as a backer (S4).
 */

import { ZERO_CHALLENGE, type Challenge, type Hash } from "../codec/block.js";
import { PRECOMMIT, UNTRUSTED } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import type { TreeBlock } from "./tree-block.js";
import type { View } from "./view.js";

const PREFIX = "0xffffffff";
/** Of the run, and of the target's hash. */
const PART_DIGITS = 12;

const nameOf = (hash: Hash) => hash.slice(2, 2 + PART_DIGITS);

export const isCommitment = (value: Challenge) => value.startsWith(PREFIX);

/** A peer must not be able to put a commitment in this node's heartbeat. */
export const asCarried = (value?: Challenge) =>
  value && isCommitment(value) ? ZERO_CHALLENGE : value;

/** Nothing unless the key is committed. */
export function commitmentOf(node: View, signer: Signer): Challenge | undefined {
  const { position, tree } = node;
  const finalized = tree.finalized.header;
  const vote = signer.log.find({ ...position, kind: PRECOMMIT });
  if (vote?.kind !== PRECOMMIT || signer.standingAt(node) === UNTRUSTED) return undefined;
  const run = signer.admitted ? "0".repeat(PART_DIGITS) : tree.run.slice(2);
  // A target that has become final is in the chain of F, and so is any claim that it finalized.
  const named = vote.targetNumber > finalized.number ? vote.targetHash : finalized.hash;
  return PREFIX + run + nameOf(named);
}

/** Gives a test of whether a commitment names a block from F to this one. */
export function namingChainOf(top: TreeBlock): (commitment: Challenge) => boolean {
  let names: Set<string> | undefined;
  return (commitment) => {
    names ??= new Set([...top.chain()].map(({ header }) => nameOf(header.hash)));
    return names.has(commitment.slice(-PART_DIGITS));
  };
}
