/** Whether a key may seal (S4). A process that has been replaced stops before the next one starts. */

import type { Key } from "../codec/block.js";
import { UNTRUSTED, type Heartbeat } from "../codec/votes.js";
import type { Claimant } from "./claimant.js";
import { isCommitment, votableByName } from "./commitments.js";
import type { Consensus, Duty } from "./consensus.js";
import { comparePositions, faultsAmong } from "./set.js";
import { LEASE_UNITS } from "./slots.js";
import type { TreeBlock } from "./tree-block.js";
import { backing, countBackers } from "./view.js";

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
  if (signer.voting && isInLease(node, slot)) return true;
  const read = byCommitmentToo(node, claimant);
  const bars = barring(node, signer, read);
  const isOutside = node.isLeftOut || !node.set.has(signer.key);
  if ((isOutside ? node.pendingChanges : [estimate, ghost]).some(bars)) return false;
  return hasQuorum(node, signer, read, bars) || (signer.voting && hasSide(node, signer, read));
}

/** A member that is behind, or whose head lacks a block that may be final, may have been replaced. */
interface Signs {
  isAbreast: boolean;
  isInformed: boolean;
  /** What it may have precommitted in this very round. */
  named?: TreeBlock[];
}
type Reading = (beat: Heartbeat) => Signs;

const showsEither = ({ isAbreast, isInformed }: Signs) => isAbreast || isInformed;
const showsBoth = ({ isAbreast, isInformed }: Signs) => isAbreast && isInformed;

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
      named: blocks,
    };
  };
}

/**
 * The backers may have ended their set without knowing it, and the next set may need none of them to
 * finalize a standby's claim. So a change block bars the key, unless enough of that set are here too.
 */
function barring(node: Consensus, signer: { key: Key }, read: Reading) {
  const { heartbeats, tree } = node;
  const backs = backing(node, signer);
  let backers: Set<Key> | undefined;
  return (block?: TreeBlock): boolean => {
    const next = block !== tree.finalized && block?.header.announcement;
    if (!next) return false;
    backers ??= new Set(
      [...heartbeats.all, ...heartbeats.calls]
        .filter((beat) => backs(beat) && showsEither(read(beat)))
        .map(({ key }) => key),
    );
    return next.filter((key) => backers!.has(key)).length <= faultsAmong(next);
  };
}

function hasQuorum(
  node: Consensus,
  signer: { key: Key },
  read: Reading,
  bars = (_: TreeBlock) => false,
): boolean {
  const counts = (signs: Signs) => showsEither(signs) && !signs.named?.some(bars);
  return countBackers(node, signer, (beat) => counts(read(beat))) >= node.set.t;
}

/** For a key that is voting: the others are too few to finalize a standby's claim. */
function hasSide(node: Consensus, signer: { key: Key }, read: Reading): boolean {
  const { clock, rounds, set, tree } = node;
  if (clock.isLed || tree.finalized.header.number === 0) return false;
  const estimate = rounds.estimate(rounds.current - 1);
  const ghost = rounds.ghost(rounds.current);
  // A change block may be final elsewhere, and the next set may not need those who are here.
  const isChangeInSight = [estimate, ghost].some(
    (it) => it !== tree.finalized && it?.header.announcement,
  );
  return !isChangeInSight && countBackers(node, signer, (beat) => showsBoth(read(beat))) > set.f;
}

export function isInLease({ slots, tree }: Consensus, slot: number): boolean {
  return slot <= tree.finalized.header.slot + slots.inSlots(LEASE_UNITS);
}

/** G13.1: a pair's node holds its partner to S4's last lines, commitments aside. */
export function hasLeaseOrBackers(node: Consensus, signer: { key: Key }, slot: number): boolean {
  const read = byPositionAndHead(node);
  return isInLease(node, slot) || hasQuorum(node, signer, read) || hasSide(node, signer, read);
}
