/** The rules of F9 by which a silent key comes back, or learns that it must not (S5 to S8). */

import { ZERO_CHALLENGE } from "../codec/block.js";
import { UNTRUSTED, VOTING, type Heartbeat } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import type { Consensus } from "./consensus.js";
import type { Firing } from "./rules.js";
import { comparePositions } from "./set.js";

/** How far past the head a voting key may seal, besides the time that it has waited (S4). */
export const SEAL_AHEAD_SLOTS = 3;
const BEAT_AFTER_SLOTS = 3;

/** S6 */
export function contest(node: Consensus): Firing | undefined {
  const { tree, heartbeats, position } = node;
  const due = node.signers.filter((signer) => {
    signer.unknownVotes = signer.unknownVotes.filter(({ setId, round }) => {
      return setId === position.setId && round >= position.round - 1;
    });
    const isElsewhere =
      signer.unknownVotes.some(({ targetHash }) => tree.isFresh(targetHash)) ||
      tree.freshAuthors.has(signer.key) ||
      heartbeats.of(signer.key).some((beat) => tree.isFresh(beat.head) && signer.yieldsTo(beat));
    return isElsewhere && !!signer.pair && !signer.contested;
  });
  tree.freshAuthors.clear();
  if (due.length === 0) return undefined;
  for (const signer of due) signer.contest();
  node.logsChanged = true;
  return due.map(({ key }) => ({ type: "contested", key }));
}

/** S5 */
export function rejoin(node: Consensus): Firing | undefined {
  const isDue = ({ anchor }: Signer) => !!anchor && comparePositions(node.position, anchor) > 0;
  function* firing(): Firing {
    yield { type: "saveProgress" };
    for (const signer of node.signers.filter(isDue)) {
      const { log } = signer;
      log.raiseFloor(signer.anchor!);
      if (!log.trusted) log.recordSlots([], node.tree.finalized.header.slot + SEAL_AHEAD_SLOTS);
      signer.startVoting();
    }
    node.logsChanged = true;
  }
  return node.signers.some(isDue) ? firing() : undefined;
}

/** S7 */
export function beat(node: Consensus): Firing | undefined {
  const { slot, clock, tree, heartbeats } = node;
  if (slot < 0) return undefined;
  const isLong = (sinceTimer: number) => clock.slotsSince(sinceTimer) >= BEAT_AFTER_SLOTS;
  const isWanted =
    isLong(tree.finalizedAtTimer) &&
    (clock.isLed ||
      isLong(tree.headAtTimer) ||
      heartbeats.all.some(({ standing }) => standing !== VOTING));
  const isTime = tree.head.header.slot === slot || clock.millisIntoSlot >= clock.slots.half;
  const due = node.beaters.filter(({ voting, lastBeatSlot, fold }) => {
    const hasWaited = isTime || lastBeatSlot === undefined;
    return (
      lastBeatSlot !== slot && (!!fold || (hasWaited && (!voting || node.needsEcho || isWanted)))
    );
  });
  if (due.length === 0) return undefined;
  return due.map((signer) => {
    const challenge =
      signer.fold ?? (signer.voting && !node.needsEcho ? ZERO_CHALLENGE : node.challenge);
    const view = { ...node.position, slot, head: tree.head.header.hash };
    const beat = { ...view, challenge, standing: signer.standing };
    signer.lastBeatSlot = slot;
    signer.fold = undefined;
    if (tree.head.isFresh) signer.mustShowItself = false;
    if (!signer.pair) return { type: "wishBeat", key: signer.key, beat };
    const heartbeat = signer.beat(node.genesis.hash, beat);
    heartbeats.hold(heartbeat);
    return { type: "beat", heartbeat };
  });
}

/** S8 */
export function resume(node: Consensus): Firing | undefined {
  const { clock, tree, position } = node;
  const due = node.returning.filter(({ log }) => log.trusted);
  if (due.length === 0 || clock.millisIntoSlot < 2 * clock.slots.T) return undefined;
  const reassures = (beat: Heartbeat) =>
    beat.standing !== UNTRUSTED && tree.isFresh(beat.head) && comparePositions(beat, position) <= 0;
  const members = [...node.heartbeats.byMember.values()].filter((held) => held.some(reassures));
  if (members.length < node.set.t) return undefined;
  for (const signer of due) signer.startVoting();
  return [];
}
