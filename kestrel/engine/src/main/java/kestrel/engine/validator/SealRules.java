package kestrel.engine.validator;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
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

  /** S4, for the current slot. */
  boolean mayAuthor(Key key, long slot, LiveBlock parent) {
    return keys.find(key) instanceof LocalValidator own
        && isFreeToSeal(own, slot)
        && !own.isFenced(parent)
        // Headers are enough to follow the rounds, so the head may be far below what is final.
        && (keys.isCaughtUp(own) || keys.estimate().isValid())
        && keys.isBorneOut(slot)
        && (!keys.isPastLease(key, slot) || isBacked());
  }

  /** G13.1: the partner may be voting where this node is not, but its lease ends as soon. */
  public boolean mayPartnerSeal(Key key, long slot) {
    return !(keys.find(key) instanceof LocalValidator own)
        || !keys.isPastLease(key, slot)
        || (!keys.seesForeignClaim(own) && isBacked());
  }

  /** Whether so many members stand where this node does that no standby can have taken over. */
  private boolean isBacked() {
    // The next set may need none of them.
    if (LocalValidators.endsSet(keys.estimate()) || LocalValidators.endsSet(keys.ghost())) {
      return false;
    }
    LiveBlock ghost = requireNonNullElse(keys.ghost(), tree.finalized());
    LiveBlock estimate = keys.estimate();
    Set<Commitment> harmless = commitmentsUpTo(ghost);
    long backers = heartbeats.countMembers(beat -> backs(beat, estimate, ghost, harmless));
    boolean needsQuorum = clock.isLed() || tree.finalized().number() == 0;
    return needsQuorum ? backers >= votes.set().threshold() : backers > votes.set().tolerated();
  }

  /** Its sender would say {@code untrusted}, had a claim that may be final replaced it (S7). */
  private boolean backs(Beat beat, LiveBlock estimate, LiveBlock ghost, Set<Commitment> harmless) {
    return heartbeats.agrees(beat)
        && beat.standing() != Beat.Standing.UNTRUSTED
        && beat.position().equals(votes.position())
        && tree.headOf(beat) instanceof LiveBlock head
        && head.isAtOrAbove(estimate)
        && head.isAtOrAbove(ghost)
        && (!(Commitment.in(beat.challenge()) instanceof Commitment named)
            || harmless.contains(named));
  }

  private static Set<Commitment> commitmentsUpTo(LiveBlock ghost) {
    return Stream.iterate(
            ghost, Objects::nonNull, each -> each.isFinalized() ? null : each.parent())
        .map(block -> Commitment.to(block.header.hash()))
        .collect(toSet());
  }

  /** S5. */
  boolean beginWait(LocalValidator own) {
    Lease lease = own.claimant.lease;
    boolean begins = own.voting && own.isTrusted() && !lease.hasBegunWait();
    if (begins && !own.isToldOfLaunch() && tree.head().number() == 0) {
      lease.waitForAnswer(clock.timerMillis());
    } else if (begins) {
      lease.waitInStall(
          tree.head().header.slot(),
          clock.nowMillis(),
          clock.timerMillis(),
          keys.startedMillisOf(own));
    }
    return begins;
  }

  private boolean isFreeToSeal(LocalValidator own, long slot) {
    return own.voting
        && keys.isNew(own, slot)
        && own.log.maySeal(slot)
        && !keys.standsDown(own)
        && !keys.isListening(own)
        && own.claimant.lease.isWaitedOut(slot, clock.timerMillis());
  }
}
