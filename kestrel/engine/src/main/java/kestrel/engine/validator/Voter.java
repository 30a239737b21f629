package kestrel.engine.validator;

import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.grandpa.RoundState;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/** F5, F6, and the rules of F9 that move through a round: Jump, and Wake to Leave. */
public final class Voter {
  private static final long ASLEEP = Long.MAX_VALUE / 2;

  private final long gossipMillis;
  private final BlockTree tree;
  private final VotePool votes;
  private final LocalValidators keys;
  private final ShadowVoter shadow;

  /** F's number on entering this round, the one before, and the one before that. */
  private long h0;

  private long h1;
  private long h2;

  /** The wake time w. Asleep, it is a time that never comes. */
  private long wokeMillis = ASLEEP;

  public Voter(
      ChainParams params,
      BlockTree tree,
      VotePool votes,
      LocalValidators keys,
      ShadowVoter shadow) {
    this.gossipMillis = params.gossipMillis();
    this.tree = tree;
    this.votes = votes;
    this.keys = keys;
    this.shadow = shadow;
    this.h0 = tree.finalized().number();
    this.h1 = -1;
    this.h2 = -1;
  }

  /** Rule 5. */
  public boolean jump() {
    for (long later : votes.rounds().tailSet(round(), false).descendingSet()) {
      if (votes.view(later).completable()) {
        enter(later + 1);
        return true;
      }
    }
    return false;
  }

  /** Rule 10. */
  public boolean wake(long nowMillis) {
    LiveBlock candidate = wokeMillis == ASLEEP ? candidate() : null;
    if (candidate == null || candidate.isFinalized()) {
      return false;
    }
    wokeMillis = nowMillis;
    return true;
  }

  /** Rule 11. */
  public boolean propose() {
    LiveBlock estimate = lastRound().estimate();
    Key primary = votes.primary(round());
    return wokeMillis != ASLEEP
        && !estimate.isFinalized()
        && estimate.isValid()
        && keys.cast(
            VoteKind.PROPOSAL, estimate, log -> log.key().equals(primary) && !hasPrevoted(log));
  }

  /** Rule 12: at once while finality is advancing, otherwise when the timer fires. */
  public boolean prevote(long nowMillis) {
    LiveBlock candidate = candidate();
    if (candidate == null) {
      return false;
    }
    boolean due =
        thisRound().completable()
            || nowMillis >= prevoteMillis()
            || (candidate != lastRound().estimate() && tree.finalized().number() > h2);
    return due && cast(VoteKind.PREVOTE, candidate, _ -> true);
  }

  /** Rule 13. */
  public boolean precommit(long nowMillis) {
    RoundState round = thisRound();
    LiveBlock ghost = round.ghost();
    if (ghost == null || !ghost.isValid() || !ghost.isAtOrAbove(lastRound().estimate())) {
      return false;
    }
    boolean due =
        round.completable()
            || round.prevotesSettled()
            || nowMillis >= precommitMillis()
            || (tree.finalized().number() > h1 && round.splitIsEvident());
    return due && cast(VoteKind.PRECOMMIT, ghost, this::hasPrevoted);
  }

  /** Rule 14. */
  public boolean leave() {
    if (!thisRound().completable()) {
      return false;
    }
    enter(round() + 1);
    return true;
  }

  /** The next of the round's timers. */
  public long nextTimerMillis(long nowMillis) {
    if (nowMillis < prevoteMillis()) {
      return prevoteMillis();
    }
    return nowMillis < precommitMillis() ? precommitMillis() : Long.MAX_VALUE;
  }

  private boolean cast(VoteKind kind, LiveBlock target, Predicate<SigningLog> applies) {
    shadow.cast(kind, target, applies);
    return keys.cast(kind, target, applies);
  }

  /** F5. */
  private @Nullable LiveBlock candidate() {
    LiveBlock base = base();
    return base.isValid() ? tree.bestValidAbove(base).highestVotable() : null;
  }

  private LiveBlock base() {
    RoundState last = lastRound();
    LiveBlock ghost = last.ghost();
    for (Vote proposal : votes.tally(round(), VoteKind.PROPOSAL).votes()) {
      LiveBlock proposed = tree.live(proposal.ballot().target());
      if (proposed != null
          && proposed.isValid()
          && ghost != null
          && ghost.isAtOrAbove(proposed)
          && proposed.isAtOrAbove(last.estimate())) {
        return proposed;
      }
    }
    return last.estimate();
  }

  /** F6. */
  private void enter(long round) {
    votes.enterRound(round);
    h2 = h1;
    h1 = h0;
    h0 = tree.finalized().number();
    wokeMillis = ASLEEP;
  }

  private boolean hasPrevoted(SigningLog log) {
    return log.has(votes.position(), VoteKind.PREVOTE);
  }

  private long prevoteMillis() {
    return wokeMillis + 2 * gossipMillis;
  }

  private long precommitMillis() {
    return wokeMillis + 4 * gossipMillis;
  }

  private long round() {
    return votes.position().round();
  }

  private RoundState thisRound() {
    return votes.view(round());
  }

  private RoundState lastRound() {
    return votes.view(round() - 1);
  }
}
