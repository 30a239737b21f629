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
import kestrel.protocol.block.ValidatorSet;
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
    if (own.voting && !keys.isPastLease(key, slot)) {
      return true;
    }
    Commitments commitments = commitments();
    Map<LiveBlock, Boolean> barring = new HashMap<>();
    Predicate<LiveBlock> bars =
        block -> barring.computeIfAbsent(block, _ -> bars(block, own, commitments));
    boolean isBarred =
        isHeldToItsRound(own)
            ? bars.test(estimate) || (ghost != null && bars.test(ghost))
            : heartbeats.pendingChanges().anyMatch(bars);
    return !isBarred && isBacked(own, own.voting, commitments, bars);
  }

  /**
   * G13.1: the partner may be voting where this node is not, but its lease ends as soon. A node
   * with no peers may never get the blocks that commitments name, nor the next set's calls.
   */
  public boolean mayPartnerSeal(Key key, long slot) {
    return !(keys.find(key) instanceof LocalValidator own)
        || !keys.isPastLease(key, slot)
        || isBacked(own, true, (_, _) -> true, _ -> false);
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

  /** This set may have ended unawares, and the next may need none of it to go on with a standby. */
  private boolean bars(LiveBlock block, LocalValidator own, Commitments commitments) {
    ValidatorSet next = block.nextAuthors;
    return LocalValidators.endsSet(block)
        && backers(next, own, abreast(own, commitments).or(informed(commitments)))
            <= next.tolerated();
  }

  private boolean isBacked(
      LocalValidator own, boolean isVoting, Commitments commitments, Predicate<LiveBlock> bars) {
    // More than f keep this set from going on with a standby, but not the next set.
    boolean needsQuorum =
        !isVoting
            || clock.isLed()
            || tree.finalized().number() == 0
            || LocalValidators.endsSet(keys.estimate())
            || LocalValidators.endsSet(keys.ghost());
    Predicate<Beat> isAbreast = abreast(own, commitments);
    Predicate<Beat> isInformed = informed(commitments);
    ValidatorSet set = votes.set();
    return isBackedByQuorum(
            own, isAbreast.or(isInformed).and(beat -> commitments.allow(beat, bars.negate())))
        || (!needsQuorum && backers(set, own, isAbreast.and(isInformed)) > set.tolerated());
  }

  /** One that is behind may be a process that has itself been replaced, even in this very round. */
  private Predicate<Beat> abreast(LocalValidator own, Commitments commitments) {
    return beat ->
        !votes.position().isAfter(beat.position())
            && commitments.allow(
                beat, block -> own.claimant.secret.hasRead(block) && !own.isFenced(block));
  }

  private Predicate<Beat> informed(Commitments commitments) {
    LiveBlock estimate = keys.estimate();
    LiveBlock prevoted = requireNonNullElse(keys.ghost(), tree.finalized());
    return beat ->
        hasRead(beat, estimate)
            && hasRead(beat, prevoted)
            && commitments.allow(beat, prevoted::isAtOrAbove);
  }

  /** S5. */
  boolean beginWait(LocalValidator own) {
    Lease lease = own.claimant.lease;
    boolean begins =
        !lease.hasBegunWait()
            && own.isTrusted()
            && (own.voting || isBackedByQuorum(own, _ -> true));
    if (begins && !own.isToldOfLaunch() && tree.head().number() == 0) {
      lease.waitForAnswer(clock.timerMillis());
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
    return heartbeats.hasQuorum(_ -> true)
        && backers(votes.set(), own, isUpToDate) >= votes.set().threshold();
  }

  /** Its sender would then say {@code untrusted}, had a claim up to this block replaced it (S7). */
  private boolean hasRead(Beat beat, LiveBlock block) {
    return tree.find(beat.head()) instanceof LiveBlock head && head.isAtOrAbove(block);
  }

  private long backers(ValidatorSet set, LocalValidator own, Predicate<Beat> isUpToDate) {
    return heartbeats.countBackers(set, isHeldToItsRound(own), isUpToDate);
  }

  /** Otherwise members in later rounds back it too, whose estimates the node does not know. */
  private boolean isHeldToItsRound(LocalValidator own) {
    return keys.isMember(own) && !progress.isLeftOut();
  }
}
