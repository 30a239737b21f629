/** Making and checking justifications (F7). */

import type { Hash, Header } from "../codec/block.js";
import { byteLength } from "../codec/scale.js";
import { PRECOMMIT, voteMessage, type Justification } from "../codec/votes.js";
import { signedPart } from "../checks.js";
import type { Decision } from "./poll.js";
import type { ValidatorSet } from "./set.js";
import { REACH, REACH_BYTES, type BlockTree } from "./tree.js";

/** From the held precommits of a round that decide a block. */
export function justify(tree: BlockTree, round: number, t: number, decision: Decision) {
  const target = decision.block;
  const votes = decision.votes.toSorted((a, b) => a.targetNumber - b.targetNumber).slice(0, t);
  const ancestry = new Set<Header>();
  for (const vote of votes) {
    for (const block of tree.live.get(vote.targetHash)!.chain()) {
      if (block === target || ancestry.has(block.header)) break;
      ancestry.add(block.header);
    }
  }
  return {
    round,
    targetHash: target.header.hash,
    targetNumber: target.header.number,
    precommits: votes.map(({ targetHash: hash, targetNumber: number, signature, key }) => {
      return { hash, number, signature, key };
    }),
    ancestry: [...ancestry],
  } satisfies Justification;
}

/** One may be checked when it arrives, and again when its target has. */
const verdicts = new WeakMap<Justification, { set: ValidatorSet; isValid: boolean }>();

export function isValidJustification(justification: Justification, set: ValidatorSet): boolean {
  if (verdicts.get(justification)?.set !== set) {
    verdicts.set(justification, { set, isValid: check(justification, set) });
  }
  return verdicts.get(justification)!.isValid;
}

function check(justification: Justification, set: ValidatorSet): boolean {
  const { precommits, round } = justification;
  const signers = new Set(precommits.map(({ key }) => key).filter((key) => set.has(key)));
  return (
    precommits.length >= set.t &&
    signers.size === precommits.length &&
    justification.ancestry.length <= REACH &&
    byteLength(justification.ancestry.map(({ bytes }) => bytes)) <= REACH_BYTES &&
    hasExactAncestry(justification) &&
    signedPart(precommits, ({ hash: targetHash, number: targetNumber }) =>
      voteMessage({ kind: PRECOMMIT, targetHash, targetNumber, round, setId: set.id }),
    ).length === precommits.length
  );
}

function hasExactAncestry({ targetHash, targetNumber, precommits, ancestry }: Justification) {
  const headers = new Map(ancestry.map((header) => [header.hash, header]));
  const leadToTarget = new Map<Hash, number>([[targetHash, targetNumber]]);
  for (let { hash, number } of precommits) {
    while (!leadToTarget.has(hash)) {
      const header = headers.get(hash);
      if (header?.number !== number) return false;
      leadToTarget.set(hash, number--);
      hash = header.parentHash;
    }
    if (leadToTarget.get(hash) !== number) return false;
  }
  // A repeated header, an unneeded one or the target's own would make `ancestry` longer.
  return ancestry.length === leadToTarget.size - 1;
}
