/** Whether a key may seal (S4). A process that has been replaced stops before the next one starts. */

import type { Key } from "../codec/block.js";
import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Consensus, Duty } from "./consensus.js";
import { comparePositions } from "./set.js";
import { LEASE_UNITS } from "./slots.js";
import { countBackers } from "./view.js";

export function maySeal(node: Consensus, { signer, parent, slot }: Duty): boolean {
  const { clock, rounds } = node;
  const claimant = signer.claimant!;
  if (slot !== clock.slot || !clock.isNew(slot) || !signer.log.allowsSlot(slot)) return false;
  if (signer.standingAt(node) === UNTRUSTED) return false;
  if (!claimant.hasWaitedToSeal() || signer.isListening(node)) return false;
  const estimate = rounds.estimate(rounds.current - 1);
  const ghost = rounds.ghost(rounds.current);
  if (claimant.isFenced(parent) || (ghost && claimant.isFenced(ghost))) return false;
  // Headers are enough to follow the rounds, so the position alone does not show that it is behind.
  if (!node.caughtUp && !node.isLeftOut && estimate.status !== "valid") return false;
  if (clock.isAheadOfConfirmed) return false;
  return signer.voting ? hasLeaseOrBackers(node, signer, slot) : hasQuorum(node, signer);
}

/** A member that is behind, or whose head lacks a block that may be final, may have been replaced. */
function signsOfReading({ position, rounds, tree }: Consensus): ((beat: Heartbeat) => boolean)[] {
  const blocks = [rounds.estimate(rounds.current - 1), rounds.ghost(rounds.current)];
  const isAbreast = (beat: Heartbeat) => comparePositions(beat, position) >= 0;
  // Both blocks are votable, so the way down to them is short even in a long stall.
  const isInformed = ({ head }: Heartbeat) =>
    blocks.every((it) => !it || tree.get(head)?.votable.reaches(it));
  return [isAbreast, isInformed];
}

function hasQuorum(node: Consensus, signer: { key: Key }): boolean {
  const signs = signsOfReading(node);
  return countBackers(node, signer, (beat) => signs.some((shows) => shows(beat))) >= node.set.t;
}

export function isInLease({ slots, tree }: Consensus, slot: number): boolean {
  return slot <= tree.finalized.header.slot + slots.inSlots(LEASE_UNITS);
}

/** S4's last lines, for a key that is voting. A pair's node also holds its partner to them (G13.1). */
export function hasLeaseOrBackers(node: Consensus, signer: { key: Key }, slot: number): boolean {
  const { clock, rounds, set, tree } = node;
  const finalized = tree.finalized.header;
  if (isInLease(node, slot) || hasQuorum(node, signer)) return true;
  if (clock.isLed || finalized.number === 0) return false;
  const estimate = rounds.estimate(rounds.current - 1);
  const ghost = rounds.ghost(rounds.current);
  // A change block may be final elsewhere, and the next set may not need those who are here.
  const isChangeInSight = [estimate, ghost].some(
    (it) => it !== tree.finalized && it?.header.announcement,
  );
  const signs = signsOfReading(node);
  const backers = countBackers(node, signer, (beat) => signs.every((shows) => shows(beat)));
  return !isChangeInSight && backers > set.f;
}
