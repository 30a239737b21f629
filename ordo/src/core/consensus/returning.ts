/** The rules of F9 by which a silent key comes back (S8, S16). */

import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import type { Consensus } from "./consensus.js";
import type { Firing } from "./effects.js";
import { comparePositions } from "./set.js";

/** F9's rule 6, which takes one step with each key (S16). */
export function claim(node: Consensus): Firing | undefined {
  const { rounds } = node;
  if (!node.counting) return undefined;
  node.noteHearing();
  function dueSteps() {
    const estimate = rounds.estimate(rounds.current - 1);
    return node.dueForKeys(({ claimant }) => claimant?.dueStep(estimate));
  }
  function* firing(): Firing {
    if (node.claimants.some((it) => it.isAdmissionDue)) yield { type: "saveRounds" };
    for (const step of node.isReading() ? [] : dueSteps()) step();
  }
  return dueSteps().length > 0 ? firing() : undefined;
}

/** G8: the signer raises a floor to this position, so the position must outlast this process. */
export function tellRejoined(node: Consensus): Firing | undefined {
  return node.isRejoinedDue() ? [{ type: "saveRounds" }, { type: "rejoined" }] : undefined;
}

/** S8: silence shows that a key has no twin only if its own heartbeats get through. */
function testOfHearing(node: Consensus): (signer: Signer) => boolean {
  const echo = new Set(node.tree.head.header.echo);
  const rolls = node.rolls.all.map(({ heartbeat, values }) => {
    const countsForAll = !node.signer(heartbeat.key) || node.beaters.length > node.set.f;
    return { maker: heartbeat.key, values: new Set(values), countsForAll };
  });
  return ({ key, ownValues }) => {
    const lists = rolls.filter((it) => it.countsForAll || it.maker === key).map((it) => it.values);
    return [...ownValues].some((value) => [echo, ...lists].some((list) => list.has(value)));
  };
}

/** S8 */
export function resume(node: Consensus): Firing | undefined {
  const { tree, position } = node;
  const due = node.signers.filter(
    (it) => !it.voting && it.standingAt(node) !== UNTRUSTED && !it.isListening(node),
  );
  if (due.length === 0) return undefined;
  const namesFreshRoll = node.rolls.namingFresh();
  const reassures = (beat: Heartbeat) =>
    beat.standing !== UNTRUSTED &&
    (!!tree.headOf(beat)?.isFresh || namesFreshRoll(beat)) &&
    comparePositions(beat, position) <= 0;
  if (node.heartbeats.members(reassures) < node.set.t) return undefined;
  const heard = due.filter(testOfHearing(node));
  if (heard.length === 0) return undefined;
  for (const signer of heard) {
    signer.startVoting();
    signer.resumed = { at: position, isCleared: false };
  }
  return [];
}

/** S8.1: a change block that an earlier run had finalized would be every later round's estimate. */
export function clear({ signers, position, rounds, tree }: Consensus): Firing | undefined {
  const last = position.round - 1;
  const due = signers.filter(
    ({ resumed }) => resumed?.isCleared === false && resumed.at.round <= last,
  );
  if (due.length === 0 || !rounds.isCompletable(last)) return undefined;
  const estimate = rounds.estimate(last);
  if (estimate !== tree.finalized && estimate.header.announcement) return undefined;
  for (const { resumed } of due) resumed!.isCleared = true;
  return [];
}
