package kestrel.engine.validator;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import kestrel.crypto.Key;
import kestrel.engine.api.Outbox;
import kestrel.engine.api.VoteCause;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.grandpa.RoundState;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/** F5, F6, and the rules of F9 that move through a round: Jump, and Wake to Leave. */
public final class Voter {
  private static final long ASLEEP = Long.MAX_VALUE / 2;

  private final long gossipMillis;
  private final long splitMillis;
  private final BlockTree tree;

  /** F, or the block that it is about to be while a move is stored (F10). */
  private final Supplier<LiveBlock> finalized;

  private final VotePool votes;
  private final LocalValidators keys;
  private final ShadowVoter shadow;
  private final Outbox outbox;

  /** F's number on entering this round, the one before, and the one before that. */
  private long h0;

  private long h1;
  private long h2;

  /** The wake time w. Asleep, it is a time that never comes. */
  private long wokeMillis = ASLEEP;

  /** The time v, at which this round first had a ghost. */
  private long ghostMillis = ASLEEP;

  public Voter(
      ChainParams params,
      BlockTree tree,
      Supplier<LiveBlock> finalized,
      VotePool votes,
      LocalValidators keys,
      ShadowVoter shadow,
      Outbox outbox) {
    this.gossipMillis = params.gossipMillis();
    this.splitMillis = params.unitMillis() / 10;
    this.tree = tree;
    this.finalized = finalized;
    this.votes = votes;
    this.keys = keys;
    this.shadow = shadow;
    this.outbox = outbox;
    this.h0 = tree.finalized().number();
    this.h1 = -1;
    this.h2 = -1;
  }

  /**
   * Catches up: enters the round after a later one that is already completable, or else the one
   * that an earlier run had reached (F9, Jump).
   */
  public boolean jump() {
    for (long later : votes.rounds().tailSet(round(), false).descendingSet()) {
      if (votes.view(later).completable()) {
        enter(later + 1);
        return true;
      }
    }
    if (votes.savedRound() <= round()) {
      return false;
    }
    enter(votes.savedRound());
    return true;
  }

  /** Starts the round's timers, once there is a block above F to vote for (F9, Wake). */
  public boolean wake(long nowMillis) {
    // A ghost that is early is no candidate, and nobody seals past the lease beside it (S4).
    if (wokeMillis == ASLEEP && (isWorthAVote(candidate()) || isWorthAVote(keys.ghost()))) {
      wokeMillis = nowMillis;
      return true;
    }
    if (ghostMillis == ASLEEP && keys.ghost() != null) {
      ghostMillis = nowMillis;
      return true;
    }
    return false;
  }

  private boolean isWorthAVote(@Nullable LiveBlock block) {
    return block != null && block.isValid() && !finalized.get().isAtOrAbove(block);
  }

  /** As the round's primary, names the last round's estimate if that is not final (F9, Propose). */
  public boolean propose() {
    LiveBlock estimate = lastRound().estimate();
    Key primary = votes.primary(round());
    return wokeMillis != ASLEEP
        && !finalized.get().isAtOrAbove(estimate)
        && estimate.isEligible()
        && castByOwnKeys(
            VoteCause.PRIMARY,
            own ->
                own.key.equals(primary) && !hasPrevoted(own.log) && !own.passesAt(votes.position())
                    ? ballotFor(VoteKind.PROPOSAL, estimate)
                    : null);
  }

  /** Prevotes at once while finality is advancing, and otherwise on the timer (F9, Prevote). */
  public boolean prevote(long nowMillis, boolean awaitsRival) {
    LiveBlock candidate = candidate();
    if (candidate == null) {
      return false;
    }
    return cast(
        VoteKind.PREVOTE, candidate, whyPrevote(candidate, nowMillis, awaitsRival), _ -> true);
  }

  private @Nullable VoteCause whyPrevote(LiveBlock candidate, long nowMillis, boolean awaitsRival) {
    if (thisRound().completable()) {
      return VoteCause.COMPLETABLE;
    }
    if (candidate != lastRound().estimate() && finalized.get().number() > h2 && !awaitsRival) {
      return VoteCause.NEW_BLOCK;
    }
    return nowMillis >= prevoteMillis() ? VoteCause.TIMER : null;
  }

  /** Precommits the block that a quorum prevoted, once waiting is no use (F9, Precommit). */
  public boolean precommit(long nowMillis) {
    RoundState round = thisRound();
    LiveBlock ghost = round.ghost();
    if (ghost == null || !ghost.isValid() || !ghost.isAtOrAbove(lastRound().estimate())) {
      return false;
    }
    if (!ghost.isEligible()) {
      return passOverBannedGhost();
    }
    VoteCause cause = whyPrecommit(round, nowMillis);
    return cause != null && cast(VoteKind.PRECOMMIT, ghost, cause, this::hasPrevoted);
  }

  /**
   * G4: a quorum prevoted the block before the partner refused it, and the round must still end.
   */
  private boolean passOverBannedGhost() {
    LiveBlock estimate = lastRound().estimate();
    Ballot pass = ballotFor(VoteKind.PASSED_PRECOMMIT, estimate);
    return estimate.isEligible()
        && castByOwnKeys(VoteCause.TIMER, own -> hasPrevoted(own.log) ? pass : null);
  }

  private @Nullable VoteCause whyPrecommit(RoundState round, long nowMillis) {
    if (round.completable()) {
      return VoteCause.COMPLETABLE;
    }
    if (round.prevotesSettled()) {
      return VoteCause.PREVOTES_SETTLED;
    }
    if (finalized.get().number() > h1 && round.splitIsEvident()) {
      return VoteCause.SPLIT;
    }
    return nowMillis >= precommitMillis() ? VoteCause.TIMER : null;
  }

  /** Enters the next round, once this one's estimate can rise no further (F9, Leave). */
  public boolean leave() {
    if (!thisRound().completable()) {
      return false;
    }
    enter(round() + 1);
    return true;
  }

  /** The next of the round's timers. */
  public long nextTimerMillis(long nowMillis) {
    return Math.min(
        nowMillis < prevoteMillis() ? prevoteMillis() : Long.MAX_VALUE,
        nowMillis < precommitMillis() ? precommitMillis() : Long.MAX_VALUE);
  }

  /** With no cause the vote is not due yet. A key that passes does not wait for one (S8.1). */
  private boolean cast(
      VoteKind kind, LiveBlock target, @Nullable VoteCause cause, Predicate<SigningLog> applies) {
    if (cause != null) {
      shadow.cast(kind, target, applies);
    }
    Ballot vote = cause == null ? null : ballotFor(kind, target);
    Ballot pass = ballotFor(kind.passed(), lastRound().estimate());
    return castByOwnKeys(
        cause == null ? VoteCause.RESUMED : cause,
        own -> !applies.test(own.log) ? null : own.passesAt(votes.position()) ? pass : vote);
  }

  private boolean castByOwnKeys(VoteCause cause, Function<LocalValidator, @Nullable Ballot> rule) {
    List<Ballot> cast = keys.cast(rule);
    for (Ballot ballot : cast.stream().distinct().toList()) {
      outbox.reasons().voting(ballot, ballot.kind().isPass() ? VoteCause.RESUMED : cause);
    }
    return !cast.isEmpty();
  }

  private Ballot ballotFor(VoteKind kind, LiveBlock target) {
    return new Ballot(votes.position(), kind, target.header.id());
  }

  /** F5. */
  public @Nullable LiveBlock candidate() {
    LiveBlock base = base();
    return base.isEligible() ? tree.bestValidAbove(base).highestVotable() : null;
  }

  private LiveBlock base() {
    RoundState last = lastRound();
    LiveBlock ghost = last.ghost();
    for (Vote proposal : votes.tally(round(), VoteKind.PROPOSAL).votes()) {
      LiveBlock proposed = tree.live(proposal.ballot().target());
      if (proposed != null
          && proposed.isEligible()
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
    h0 = finalized.get().number();
    wokeMillis = ASLEEP;
    ghostMillis = ASLEEP;
  }

  private boolean hasPrevoted(SigningLog log) {
    return log.has(votes.position(), VoteKind.PREVOTE);
  }

  private long prevoteMillis() {
    return wokeMillis + 2 * gossipMillis;
  }

  /** Members that are down will never settle split prevotes, so the wait for them is short. */
  private long precommitMillis() {
    boolean isAdvancing = finalized.get().number() > h2;
    return Math.min(
        wokeMillis + 4 * gossipMillis, isAdvancing ? ghostMillis + splitMillis : ASLEEP);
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
