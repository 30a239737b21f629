/** Whether a key may seal (S4). A process that has been replaced stops before the next one starts. */

import type { Key } from "../codec/block.js";
import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Claimant } from "./claimant.js";
import { isCommitment, votableByName } from "./commitments.js";
import type { Consensus, Duty } from "./consensus.js";
import { comparePositions } from "./set.js";
import { LEASE_UNITS } from "./slots.js";
import type { TreeBlock } from "./tree-block.js";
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
  const read = byCommitmentToo(node, claimant);
  return signer.voting
    ? hasLeaseOrBackers(node, signer, slot, read)
    : hasQuorum(node, signer, read);
}

/** A member that is behind, or whose head lacks a block that may be final, may have been replaced. */
interface Signs {
  isAbreast: boolean;
  isInformed: boolean;
}
type Reading = (beat: Heartbeat) => Signs;

function byPositionAndHead({ position, rounds, tree }: Consensus): Reading {
  const blocks = [rounds.estimate(rounds.current - 1), rounds.ghost(rounds.current)];
  return (beat) => ({
    isAbreast: comparePositions(beat, position) >= 0,
    // Both blocks are votable, so the way down to them is short even in a long stall.
    isInformed: blocks.every((it) => !it || tree.get(beat.head)?.votable.reaches(it)),
  });
}

/** This very round may have finalized a standby's claim, by votes that the node has not heard. */
function byCommitmentToo(node: Consensus, claimant: Claimant): Reading {
  const { position, rounds, tree } = node;
  const read = byPositionAndHead(node);
  const ghost = rounds.ghost(rounds.current) ?? tree.finalized;
  const named = votableByName(tree);
  // A pair's signer may have yet to read it (G13.1).
  const isOpen = (block: TreeBlock) => !!node.counting!.ofChain(block) && !claimant.isFenced(block);
  return (beat) => {
    const signs = read(beat);
    if (!isCommitment(beat.challenge) || comparePositions(beat, position) !== 0) return signs;
    const blocks = named(beat.challenge);
    return {
      isAbreast: blocks.some(isOpen),
      isInformed: signs.isInformed && blocks.some((block) => ghost.reaches(block)),
    };
  };
}

function hasQuorum(node: Consensus, signer: { key: Key }, read: Reading): boolean {
  const showsEither = ({ isAbreast, isInformed }: Signs) => isAbreast || isInformed;
  return countBackers(node, signer, (beat) => showsEither(read(beat))) >= node.set.t;
}

export function isInLease({ slots, tree }: Consensus, slot: number): boolean {
  return slot <= tree.finalized.header.slot + slots.inSlots(LEASE_UNITS);
}

/** S4's last lines, for a key that is voting. A pair's node also holds its partner to them, commitments aside (G13.1). */
export function hasLeaseOrBackers(
  node: Consensus,
  signer: { key: Key },
  slot: number,
  read = byPositionAndHead(node),
): boolean {
  const { clock, rounds, set, tree } = node;
  const finalized = tree.finalized.header;
  if (isInLease(node, slot) || hasQuorum(node, signer, read)) return true;
  if (clock.isLed || finalized.number === 0) return false;
  const estimate = rounds.estimate(rounds.current - 1);
  const ghost = rounds.ghost(rounds.current);
  // A change block may be final elsewhere, and the next set may not need those who are here.
  const isChangeInSight = [estimate, ghost].some(
    (it) => it !== tree.finalized && it?.header.announcement,
  );
  const showsBoth = ({ isAbreast, isInformed }: Signs) => isAbreast && isInformed;
  const backers = countBackers(node, signer, (beat) => showsBoth(read(beat)));
  return !isChangeInSight && backers > set.f;
}
