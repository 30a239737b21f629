/** When operators may skip rounds (S12): far enough ahead, and giving up no block that may be final. */

import {
  isPass,
  PRECOMMIT,
  PREVOTE,
  stageOf,
  type Ballot,
  type Vote,
} from "../core/codec/votes.js";
import type { SavedChain, SavedRounds } from "../core/consensus/consensus.js";
import type { Slots } from "../core/consensus/slots.js";
import type { SigningLog } from "../core/signing/log.js";

const LEAST_MARGIN = 500;

/** All that a stopped node has to go by. */
export interface Kept {
  chain: Pick<SavedChain, "finalized" | "set" | "justifications">;
  hasDiverged: boolean;
  saved: Pick<SavedRounds, "number" | "position" | "votes"> | undefined;
  logs: SigningLog[];
}

/** A node that has lost its saved rounds is in round 1, whatever it has voted in. */
export function knownRound({ chain, logs }: Kept): number {
  const logged = logs.flatMap(({ floor, votes }) => [floor, ...votes]);
  const rounds = logged.filter(({ setId }) => setId === chain.set.id).map(({ round }) => round);
  const justification = chain.finalized.announcement ? undefined : chain.justifications.at(-1);
  return Math.max(justification?.round ?? 0, ...rounds);
}

/** No set has got through more rounds than this since F's slot began. */
export function marginAt(wallMillis: number, slots: Slots, { chain }: Kept): number {
  const millis = wallMillis - slots.start(chain.finalized.slot);
  const rounds = 4 * Math.floor(millis / slots.millis) + Math.floor(millis / slots.T);
  return Math.max(rounds, LEAST_MARGIN);
}

/** Why a block above F may be final, if one may. */
export function signOfFinality({ chain, hasDiverged, saved, logs }: Kept): string | undefined {
  const { finalized, set } = chain;
  const isAbove = ({ targetNumber }: Ballot) => targetNumber > finalized.number;
  if (hasDiverged) return "the node has diverged from a finalized block";
  if (saved && saved.number > finalized.number) return `the node had finalized #${saved.number}`;
  for (const { key, votes } of logs) {
    const binding = votes.filter(({ kind }) => kind === PRECOMMIT || isPass(kind));
    const vote = binding.find((it) => it.setId >= set.id && isAbove(it));
    if (vote) return `key ${key} has voted for #${vote.targetNumber} in round ${vote.round}`;
  }
  if (saved?.position.setId !== set.id) return undefined;

  const { round } = saved.position;
  const isQuorum = (votes: Vote[]) => new Set(votes.map(({ key }) => key)).size >= set.t;
  const last = saved.votes.filter((vote) => vote.round === round - 1);
  const clearing = last.filter((vote) => stageOf(vote.kind) === PRECOMMIT && !isAbove(vote));
  if (last.length > 0 && !isQuorum(clearing)) return `round ${round - 1} may have decided one`;
  const prevotes = saved.votes.filter((it) => it.round === round && stageOf(it.kind) === PREVOTE);
  const knowsPrecommits = logs.length > 0 && logs.every(({ trusted }) => trusted);
  if (!knowsPrecommits && isQuorum(prevotes) && prevotes.some(isAbove)) {
    return `its keys may have precommitted one in round ${round}`;
  }
}
