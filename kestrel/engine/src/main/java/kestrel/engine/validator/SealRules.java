package kestrel.engine.validator;

import kestrel.crypto.Key;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.vote.Position;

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
    if (!(keys.find(key) instanceof LocalValidator own) || !isFreeToSeal(own, slot)) {
      return false;
    }
    LiveBlock estimate = keys.estimate();
    LiveBlock ghost = votes.view(votes.position().round()).ghost();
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
    if (own.voting && slot <= own.claimant.lease.lastSlot(clock.finalizedSlot())) {
      return true;
    }
    // More than f keep this set from going on with a standby, but not the next set.
    boolean needsQuorum =
        !own.voting
            || clock.isLed()
            || tree.finalized().number() == 0
            || LocalValidators.endsSet(estimate)
            || LocalValidators.endsSet(ghost);
    // One that is behind may be a process that has itself been replaced.
    return isBackedByQuorum(own)
        || (!needsQuorum && backers(own, votes.position()) > votes.set().tolerated());
  }

  /** S5. */
  boolean beginWait(LocalValidator own) {
    Lease lease = own.claimant.lease;
    boolean begins =
        !lease.hasBegunWait() && own.isTrusted() && (own.voting || isBackedByQuorum(own));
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
  private boolean isBackedByQuorum(LocalValidator own) {
    return heartbeats.hasQuorum(_ -> true)
        && backers(own, Position.ZERO) >= votes.set().threshold();
  }

  private long backers(LocalValidator own, Position least) {
    return heartbeats.countBackers(keys.isMember(own) && !progress.isLeftOut(), least);
  }
}
