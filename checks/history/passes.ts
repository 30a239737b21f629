// Spec S8.1: a pass must not be a second vote by another name. That it finalizes nothing needs no
// check here, since a justification's signatures are verified as those of real precommits.

import { type Block, descends } from "./chain.js";
import { isGenuine, PRECOMMIT, PREVOTE, type Vote } from "./formats.js";
import type { History } from "./history.js";

const PASSED_PREVOTE = 3;

type Timed = Vote & { t: number };

export function isPass({ kind }: Pick<Vote, "kind">): boolean {
  return kind >= PASSED_PREVOTE;
}

/** The kind whose place the vote takes. */
export function stageOf(vote: Pick<Vote, "kind">): number {
  return isPass(vote) ? vote.kind - PASSED_PREVOTE : vote.kind;
}

/** Why the pass's target cannot have been the last round's estimate, if the record shows that. */
export function flawInPass(history: History, pass: Timed, honest: Timed[]): string | undefined {
  const target = history.chain.get(pass.hash);
  if (!target) return undefined;

  const passedOver = history.proofs.find(
    ({ target: justified, precommits: [first], flaw }) =>
      justified && first && !flaw && isBefore(first, pass) && !descends(target, justified),
  );
  if (passedOver) return `an earlier round had finalized #${passedOver.target!.number}`;

  const backs = ({ hash }: Vote) => isAtOrAbove(history.chain.get(hash), target);
  const beginsTheSet = target.nextSet.id === pass.set && target.parent?.nextSet.id !== pass.set;
  const mayBeFinal = honest.some(
    (vote) => vote.kind === PRECOMMIT && vote.t <= pass.t && backs(vote),
  );
  if (beginsTheSet || mayBeFinal) return undefined;

  // Any t members include an honest one of the t whose prevotes made the ghost.
  const prevotes = honest.filter(
    (vote) => stageOf(vote) === PREVOTE && vote.set === pass.set && vote.round === pass.round - 1,
  );
  const heard = new Set(prevotes.filter(isGenuine).map(({ key }) => key));
  const isWellHeard = pass.round === 1 || heard.size >= (target.parent ?? target).nextSet.threshold;
  return isWellHeard && !prevotes.some(backs) ? "the last round had not prevoted it" : undefined;
}

function isBefore(one: Vote, other: Vote): boolean {
  return (one.set - other.set || one.round - other.round) < 0;
}

function isAtOrAbove(block: Block | undefined, ancestor: Block): boolean {
  return block !== undefined && descends(block, ancestor);
}
