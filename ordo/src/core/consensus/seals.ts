/** Whether a key may seal (S4). A process that has been replaced stops before the next one starts. */

import type { Key } from "../codec/block.js";
import { UNTRUSTED } from "../codec/votes.js";
import { isCommitment, namingChainOf } from "./commitments.js";
import type { Consensus, Duty } from "./consensus.js";
import { comparePositions } from "./set.js";
import { LEASE_UNITS } from "./slots.js";

export function maySeal(node: Consensus, duty: Duty): boolean {
  return duty.slot === node.slot && wouldSeal(node, duty);
}

/** As if that were the current slot. */
export function wouldSeal(node: Consensus, { signer, parent, slot }: Omit<Duty, "rank">): boolean {
  const { clock, rounds } = node;
  const claimant = signer.claimant!;
  if (!clock.isNew(slot) || !signer.log.allowsSlot(slot)) return false;
  if (!signer.voting || signer.standingAt(node) === UNTRUSTED) return false;
  if (!claimant.hasWaitedToSeal(slot) || signer.isListening(node)) return false;
  if (claimant.isFenced(parent)) return false;
  // Headers are enough to follow the rounds, so the position alone does not show that it is behind.
  if (!node.caughtUp && rounds.estimate(rounds.current - 1).status !== "valid") return false;
  if (clock.isAheadOfConfirmed(slot)) return false;
  return isInLease(node, slot) || isBacked(node);
}

export function isInLease({ slots, tree }: Consensus, slot: number): boolean {
  return slot <= tree.finalized.header.slot + slots.inSlots(LEASE_UNITS);
}

/** The members that are not here are too few to finalize a standby's claim. */
function isBacked(node: Consensus): boolean {
  const { clock, heartbeats, position, rounds, set, tree } = node;
  const ghost = rounds.ghost(rounds.current);
  const inSight = [rounds.estimate(rounds.current - 1), ...(ghost ? [ghost] : [])];
  // A change block may be final elsewhere, and the next set may not need those who are here.
  if (inSight.some((it) => it !== tree.finalized && it.header.announcement)) return false;
  const isInSight = namingChainOf(ghost ?? tree.finalized);
  // A backer that has not read all that may be final may have been replaced without knowing it.
  const backers = heartbeats.members(
    (beat) =>
      heartbeats.agrees(beat) &&
      beat.standing !== UNTRUSTED &&
      comparePositions(beat, position) === 0 &&
      inSight.every((block) => tree.headOf(beat)?.reaches(block)) &&
      (!isCommitment(beat.challenge) || isInSight(beat.challenge)),
  );
  if (backers >= set.t) return true;
  return !clock.isLed && tree.finalized.header.number > 0 && backers > set.f;
}

/** G13.1: a pair's node holds its partner to S4's last lines. */
export function hasLeaseOrBackers(node: Consensus, { key }: { key: Key }, slot: number): boolean {
  if (isInLease(node, slot)) return true;
  return !node.signer(key)?.claimant?.fencesInSight.length && isBacked(node);
}
