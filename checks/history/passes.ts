// Spec S8.1: a pass must not be a second vote by another name. That it finalizes nothing needs no
// check here, since a justification's signatures are verified as those of real precommits.

import { type Block, descends } from "./chain.js";
import { entryOf } from "./collections.js";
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
export function passJudge(history: History, honest: Timed[]): (pass: Timed) => string | undefined {
  // In a stall hundreds of keys pass alike, and each judgement reads every vote.
  const judgements = new Map<string, Judgement>();
  return (pass) => {
    const { set, round, hash, t } = pass;
    const { flaw, until } = entryOf(judgements, `${set} ${round} ${hash}`, () =>
      judge(history, pass, honest),
    );
    return t < until ? flaw : undefined;
  };
}

/** A pass that was seen at `until` or later has no flaw. */
type Judgement = { flaw?: string; until: number };

function judge(history: History, pass: Vote, honest: Timed[]): Judgement {
  const target = history.chain.get(pass.hash);
  if (!target) return { until: Infinity };

  const passedOver = history.proofs.find(
    ({ target: justified, precommits: [first], flaw }) =>
      justified && first && !flaw && isBefore(first, pass) && !descends(target, justified),
  );
  if (passedOver)
    return {
      flaw: `an earlier round had finalized #${passedOver.target!.number}`,
      until: Infinity,
    };

  const backs = ({ hash }: Vote) => isAtOrAbove(history.chain.get(hash), target);
  const beginsTheSet = target.nextSet.id === pass.set && target.parent?.nextSet.id !== pass.set;
  if (beginsTheSet) return { until: Infinity };
  // From then on it may have been final.
  const until = honest
    .filter((vote) => vote.kind === PRECOMMIT && backs(vote))
    .reduce((first, { t }) => Math.min(first, t), Infinity);

  // Any t members include an honest one of the t whose prevotes made the ghost.
  const prevotes = honest.filter(
    (vote) => stageOf(vote) === PREVOTE && vote.set === pass.set && vote.round === pass.round - 1,
  );
  if (prevotes.some(backs)) return { until };
  const heard = new Set(prevotes.filter(isGenuine).map(({ key }) => key));
  const isWellHeard = pass.round === 1 || heard.size >= (target.parent ?? target).nextSet.threshold;
  return { flaw: isWellHeard ? "the last round had not prevoted it" : undefined, until };
}

function isBefore(one: Vote, other: Vote): boolean {
  return (one.set - other.set || one.round - other.round) < 0;
}

function isAtOrAbove(block: Block | undefined, ancestor: Block): boolean {
  return block !== undefined && descends(block, ancestor);
}
