package kestrel.engine.validator;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.signing.Commitment;
import kestrel.protocol.vote.Beat;

/** When a key may seal: only where no other process with that key still can (S4, S5). */
public record SealRules(
    SlotClock clock,
    BlockTree tree,
    ChainProgress progress,
    VotePool votes,
    HeartbeatPool heartbeats,
    LocalValidators keys) {

  private interface Commitments {
    /** Whether the heartbeat has no commitment for this round, or names such a votable block. */
    boolean allow(Beat beat, Predicate<LiveBlock> such);
  }

  /** S4, for the current slot. */
  boolean mayAuthor(Key key, long slot, LiveBlock parent) {
    if (!(keys.find(key) instanceof LocalValidator own) || !isFreeToSeal(own, slot)) {
      return false;
    }
    LiveBlock estimate = keys.estimate();
    LiveBlock ghost = keys.ghost();
    if (own.isFenced(parent) || (ghost != null && own.isFenced(ghost))) {
      return false;
    }
    // Headers are enough to follow the rounds, so the head may be far below what is final.
    if (!progress.isCaughtUp() && !progress.isLeftOut() && !estimate.isValid()) {
      return false;
    }
    if (!keys.isBorneOut(slot)) {
      return false;
    }
    return (own.voting && !keys.isPastLease(key, slot)) || isBacked(own, own.voting, commitments());
  }

  /**
   * G13.1: the partner may be voting where this node is not, but its lease ends as soon. A node
   * with no peers may never get the blocks that commitments name.
   */
  public boolean mayPartnerSeal(Key key, long slot) {
    return !(keys.find(key) instanceof LocalValidator own)
        || !keys.isPastLease(key, slot)
        || isBacked(own, true, (_, _) -> true);
  }

  private Commitments commitments() {
    Map<Commitment, List<LiveBlock>> votable = new HashMap<>();
    Deque<LiveBlock> unseen = new ArrayDeque<>();
    for (LiveBlock block = tree.finalized(); block != null; block = unseen.poll()) {
      votable
          .computeIfAbsent(Commitment.to(block.header.hash()), _ -> new ArrayList<>())
          .add(block);
      unseen.addAll(block.votableChildren());
    }
    return (beat, such) ->
        !(beat.position().equals(votes.position())
                && Commitment.in(beat.challenge()) instanceof Commitment carried)
            || votable.getOrDefault(carried, List.of()).stream().anyMatch(such);
  }

  private boolean isBacked(LocalValidator own, boolean isVoting, Commitments commitments) {
    LiveBlock estimate = keys.estimate();
    LiveBlock ghost = keys.ghost();
    // More than f keep this set from going on with a standby, but not the next set.
    boolean needsQuorum =
        !isVoting
            || clock.isLed()
            || tree.finalized().number() == 0
            || LocalValidators.endsSet(estimate)
            || LocalValidators.endsSet(ghost);
    // One that is behind may be a process that has itself been replaced, even in this very round.
    Predicate<Beat> isAbreast =
        beat ->
            !votes.position().isAfter(beat.position())
                && commitments.allow(
                    beat, block -> own.claimant.secret.hasRead(block) && !own.isFenced(block));
    LiveBlock prevoted = requireNonNullElse(ghost, tree.finalized());
    Predicate<Beat> isInformed =
        beat ->
            hasRead(beat, estimate)
                && hasRead(beat, prevoted)
                && commitments.allow(beat, prevoted::isAtOrAbove);
    return isBackedByQuorum(own, isAbreast.or(isInformed))
        || (!needsQuorum && backers(own, isAbreast.and(isInformed)) > votes.set().tolerated());
  }

  /** S5. */
  boolean beginWait(LocalValidator own) {
    Lease lease = own.claimant.lease;
    boolean begins =
        !lease.hasBegunWait()
            && own.isTrusted()
            && (own.voting || isBackedByQuorum(own, _ -> true));
    if (begins && own instanceof SharedValidator && tree.head().number() == 0) {
      lease.waitForAnswer(clock.timerMillis()); // A pair's node is not told of a launch.
    } else if (begins) {
      lease.waitInStall(tree.head().header.slot(), clock.nowMillis(), clock.timerMillis());
    }
    return begins;
  }

  private boolean isFreeToSeal(LocalValidator own, long slot) {
    return keys.isNew(slot)
        && own.log.maySeal(slot)
        && !keys.standsDown(own)
        && !keys.isListening(own)
        && own.claimant.lease.isWaitedOut(slot, clock.timerMillis());
  }

  /** It is asked of every silent key after every input, and there are seldom so many heartbeats. */
  private boolean isBackedByQuorum(LocalValidator own, Predicate<Beat> isUpToDate) {
    return heartbeats.hasQuorum(_ -> true) && backers(own, isUpToDate) >= votes.set().threshold();
  }

  /** Its sender would then say {@code untrusted}, had a claim up to this block replaced it (S7). */
  private boolean hasRead(Beat beat, LiveBlock block) {
    return tree.find(beat.head()) instanceof LiveBlock head && head.isAtOrAbove(block);
  }

  private long backers(LocalValidator own, Predicate<Beat> isUpToDate) {
    return heartbeats.countBackers(keys.isMember(own) && !progress.isLeftOut(), isUpToDate);
  }
}
