/** The rules of F9 by which a silent key comes back, or learns that it must not (S5 to S8, S18). */

import { ZERO_CHALLENGE, type Challenge } from "../codec/block.js";
import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Signer } from "../signing/signer.js";
import { CLOCK_SPREAD_MILLIS, STALL_AGE } from "./clock.js";
import type { Consensus } from "./consensus.js";
import type { Firing } from "./rules.js";
import { comparePositions } from "./set.js";

/** How far past F every key beats, which lets the others go on sealing (S4, S17). */
const RENEW_UNITS = 4;

/** S6.3 */
export function contest(node: Consensus): Firing | undefined {
  const { tree, heartbeats, position } = node;
  const due = node.signers.filter((signer) => {
    signer.unknownVotes = signer.unknownVotes.filter(({ setId, round }) => {
      return setId === position.setId && round >= position.round - 1;
    });
    const agreeing = heartbeats.of(signer.key).filter((it) => heartbeats.agrees(it));
    signer.showAgainIfDue(agreeing);
    signer.listenOnIfDue(agreeing, node.clock);
    const foreign = heartbeats.of(signer.key).filter((beat) => signer.isForeign(beat));
    if (foreign.length > 0) signer.foreignAtTimer = node.clock.timer;
    const isOfThisTime = ({ head, slot }: Heartbeat) =>
      tree.isFresh(head) || (signer.isShownByLaunch ? slot === 0 : signer.isLaunched);
    const isElsewhere =
      signer.unknownVotes.some(({ targetHash }) => tree.isFresh(targetHash)) ||
      (!!signer.pair && tree.freshAuthors.has(signer.key)) ||
      foreign.some(isOfThisTime);
    return isElsewhere && !signer.contested;
  });
  tree.freshAuthors.clear();
  if (due.length === 0) return node.logsChanged ? [] : undefined;
  for (const signer of due) signer.contest();
  node.logsChanged = true;
  return due.map(({ key }) => ({ type: "contested", key }));
}

/** F9's rule 6, which takes one step with each key (S18). */
export function claim(node: Consensus): Firing | undefined {
  const { rounds } = node;
  if (!node.counting) return undefined;
  node.noteHearing();
  function dueSteps() {
    const estimate = rounds.estimate(rounds.current - 1);
    return node.claimants.flatMap((it) => it.dueStep(estimate) ?? []);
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

/** S7.1: a twin whose clock is a little ahead would hold no answer of a lower slot than its own. */
function slotToBeatFor({ clock, slots, heartbeats }: Consensus, signer: Signer): number {
  const latest = slots.at(clock.now + CLOCK_SPREAD_MILLIS);
  const twins = heartbeats.of(signer.key).filter((it) => it.slot <= latest && signer.isOthers(it));
  return Math.max(clock.slot, ...twins.map(({ slot }) => slot));
}

/** S7.1: what a key sends now, if anything. */
function challengeToSend(node: Consensus, signer: Signer): Challenge | undefined {
  const { slot, clock, slots, tree, heartbeats } = node;
  if (signer.lastBeatSlot === slotToBeatFor(node, signer)) return undefined;
  if (signer.joined && clock.timer < signer.joined.atTimer + slots.T) return undefined;
  // One that came at the end of every slot would never be echoed.
  if (signer.toCarry && slots.millis - clock.millisIntoSlot > Math.floor(slots.millis / 6))
    return signer.toCarry;
  const own = signer.claimant?.value ?? node.challenge;
  if (slot === 0 && signer.isShownByLaunch) return own;
  if (heartbeats.of(signer.key).some((held) => signer.isOthers(held))) return own;
  const mayNameBlock = tree.head.header.slot === slot || clock.millisIntoSlot >= slots.half;
  if (signer.lastBeatSlot !== undefined && !mayNameBlock) return undefined;
  if (!signer.admitted || signer.shownAtTimer === undefined || node.needsEcho) return own;
  if (clock.isAheadOfConfirmed) return ZERO_CHALLENGE;
  const lagSlots = Math.max(slot - tree.finalized.header.slot, clock.finalityAge);
  if (lagSlots >= slots.inSlots(RENEW_UNITS)) return ZERO_CHALLENGE;
}

/** S6.4: brings `calling` up to date, and gives what a key that is no member sends now, if anything. */
function challengeToCallWith(node: Consensus, signer: Signer): Challenge | undefined {
  const { clock, slots } = node;
  const mayStall = !node.caughtUp || clock.finalityAge >= STALL_AGE - 1;
  const isCalling = mayStall && node.isIncoming(signer.key);
  signer.calling = isCalling ? (signer.calling ?? { sinceTimer: clock.timer }) : undefined;
  if (!signer.calling || clock.timer < signer.calling.sinceTimer + slots.T) return undefined;
  return signer.calling.lastSlot === slotToBeatFor(node, signer) ? undefined : node.challenge;
}

export function beat(node: Consensus): Firing | undefined {
  const { clock, tree, heartbeats } = node;
  if (clock.slot < 0) return undefined;
  const due = node.signers
    .filter(({ contested }) => !contested)
    .map((signer) => {
      const choose = node.set.has(signer.key) ? challengeToSend : challengeToCallWith;
      return { signer, challenge: choose(node, signer) };
    })
    .filter(({ challenge }) => challenge);
  if (due.length === 0) return undefined;
  return due.map(({ signer, challenge }) => {
    const slot = slotToBeatFor(node, signer);
    const view = { ...node.position, slot, head: tree.head.header.hash };
    const beat = { ...view, challenge: challenge!, standing: signer.standingAt(node) };
    if (signer.calling) signer.noteCall(beat, clock.timer);
    else signer.noteBeat(beat, tree.head.isFresh, clock.timer);
    if (!signer.pair) return { type: "wishBeat", key: signer.key, beat };
    const heartbeat = signer.beat(node.genesis.hash, beat);
    heartbeats.hold(heartbeat);
    return { type: "beat", heartbeat };
  });
}

/** S8 */
export function resume(node: Consensus): Firing | undefined {
  const { clock, tree, position, rounds } = node;
  const due = node.returning.filter(({ log, claimant }) => {
    return log.trusted && !claimant?.isFenced(rounds.estimate(position.round - 1));
  });
  if (due.length === 0 || clock.millisIntoSlot < 2 * Math.floor(clock.slots.millis / 6))
    return undefined;
  const reassures = (beat: Heartbeat) =>
    beat.standing !== UNTRUSTED && tree.isFresh(beat.head) && comparePositions(beat, position) <= 0;
  if (node.heartbeats.members(reassures) < node.set.t) return undefined;
  for (const signer of due) {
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
