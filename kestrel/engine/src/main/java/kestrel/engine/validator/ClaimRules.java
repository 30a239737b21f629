package kestrel.engine.validator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;

/**
 * Lets the chain say which process holds a key (S13 to S15).
 *
 * <p>A process has a claim finalized, and votes from the next round. Every honest estimate of that
 * round includes the claim, so the process before it has read the claim, and stopped.
 */
public final class ClaimRules {
  private final ChainParams params;
  private final SlotClock clock;
  private final BlockTree tree;
  private final ChainProgress progress;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final LocalValidators keys;
  private final SealRules seals;

  /** The members that this process has heard, until they are a quorum. */
  private final Set<Key> voices = new HashSet<>();

  /** By then, on the timer, a vote of a key that is at work elsewhere would have come too. */
  private long heardOutMillis = Long.MAX_VALUE;

  public ClaimRules(
      ChainParams params,
      SlotClock clock,
      BlockTree tree,
      ChainProgress progress,
      VotePool votes,
      HeartbeatPool heartbeats,
      LocalValidators keys,
      SealRules seals) {
    this.params = params;
    this.clock = clock;
    this.tree = tree;
    this.progress = progress;
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.keys = keys;
    this.seals = seals;
  }

  /** A heartbeat of this key has come to be held, or a vote that is not from the node's disk. */
  public void noteVoiceOf(Key member) {
    if (heardOutMillis == Long.MAX_VALUE && votes.set().contains(member)) {
      voices.add(member);
    }
  }

  /** S13.2: whether a key of this node has yet to hear the others out, and beat with a claim. */
  public boolean isListening() {
    return keys.members().stream()
        .anyMatch(own -> !own.voting && own.isTrusted() && own.sentClaim == null);
  }

  /** S13.2: there is no vote of a twin to wait for. */
  public void noteKeysIdle() {
    heardOutMillis = Math.min(heardOutMillis, clock.timerMillis());
    voices.clear();
  }

  /** S11.1: a key has come, whose votes the node may not have been following. */
  public void hearOthersOutAgain() {
    heardOutMillis = Long.MAX_VALUE;
    voices.clear();
  }

  /** N13: the node has heard no vote or heartbeat since then, so the waits it was in begin anew. */
  public void listenAgain(long deafSinceMillis) {
    if (heardOutMillis > deafSinceMillis) {
      hearOthersOutAgain();
    }
    boolean wasBrief = clock.timerMillis() - deafSinceMillis < params.unitMillis();
    for (LocalValidator own : keys.active()) {
      if (own.claimant.quiet.endMillis() > deafSinceMillis) {
        own.claimant.quiet.beginAgain(clock.timerMillis());
      }
      if (own.listening.endMillis(keys.isMember(own)) <= deafSinceMillis) {
        continue;
      }
      // Peers still hold a twin's answer, and the key may not beat again in the same period.
      if (wasBrief) {
        own.listening.waitAgain(clock.timerMillis());
      } else {
        own.listening.beginAgain();
      }
    }
  }

  /** C5: the keys that a launch has resumed are admitted instead. */
  public void admitLaunchedKeys() {
    keys.active().stream().filter(own -> own.voting).forEach(own -> own.claimant.admit());
  }

  /** S15: F is about to move to this block. Says whether a log must first be written. */
  public boolean giveWayBefore(LiveBlock next) {
    boolean mustWrite = false;
    for (LocalValidator own : keys.active()) {
      if (own.mustGiveWayBefore(next)) {
        mustWrite |= own.log.trusted();
        giveWay(own);
      }
    }
    return mustWrite;
  }

  private void giveWay(LocalValidator own) {
    own.isOvertaken |= own.log.trusted() || own.claimant.hasBeenVoting();
    if (own.log.trusted()) {
      keys.order(own, new SigningRequest.Distrust(own.key, null));
      own.mayRegainTrust = true;
    }
    own.claimant.noteOvertaken();
    keys.silence(own);
  }

  /** F has moved to a block that was marked at this position. */
  public void noteMark(Position mark, boolean hasFollowedRound) {
    for (LocalValidator own : keys.active()) {
      own.mayHaveLeftSet &= tree.finalized().freshness < own.arrival.generation();
      own.noteFinalized(tree.finalized(), mark);
      if (hasFollowedRound && progress.isCaughtUp()) {
        own.claimant.quiet.noteMove();
      }
    }
  }

  /** F9's Claim, in the order of S16. */
  public boolean fire() {
    noteQuorumHeard();
    boolean any = false;
    for (LocalValidator own : keys.active()) {
      // Nearly always so, and this is asked of every key after every input.
      boolean isAtWork = own.isAdmitted() && !keys.seesForeignClaim(own);
      any |= !isAtWork && fire(own, own.claimant);
    }
    return any;
  }

  private boolean fire(LocalValidator own, Claimant claimant) {
    return lowerTerm(own)
        || stopAtFence(own)
        || admit(own, claimant)
        || drop(claimant)
        || (progress.hasLongStalled() && withdraw(own, claimant))
        || takeBack(own, claimant)
        || regainTrust(own)
        || draw(own, claimant)
        || seals.beginWait(own);
  }

  private void noteQuorumHeard() {
    if (voices.size() >= votes.set().threshold()
        && voices.stream().filter(votes.set()::contains).count() >= votes.set().threshold()) {
      heardOutMillis = clock.timerMillis() + 2 * params.gossipMillis();
      voices.clear();
    }
  }

  /**
   * S13.4: a term whose block was given up would hide a standby's claim. Only a node that has heard
   * from the present can tell that from being behind.
   */
  private boolean lowerTerm(LocalValidator own) {
    if (own.isAdmitted()
        || !(own.voting || keys.isCaughtUp(own))
        || !votes.position().isAfter(own.log.floor())
        || own.isTermBorneOutBy(tree.head())
        || own.isTermBorneOutBy(keys.estimate())) {
      return false;
    }
    long height = Math.max(own.oldHeightOf(tree.head()), own.oldHeightOf(keys.estimate()));
    keys.order(own, new SigningRequest.LowerTerm(own.key, Claim.aboveAllIn(height)));
    if (own.isFenced(tree.finalized())) {
      giveWay(own);
    }
    return true;
  }

  /** S15. */
  private boolean stopAtFence(LocalValidator own) {
    boolean mustStop = own.voting && (own.isFenced(keys.estimate()) || isStalledAtKnownClaims(own));
    if (mustStop) {
      keys.silence(own);
    }
    return mustStop;
  }

  /** They fence only an admitted key, which would vouch for nobody while the stall lasted. */
  private boolean isStalledAtKnownClaims(LocalValidator own) {
    return progress.hasFinalityStalled()
        && keys.seesForeignClaim(own)
        && Stream.of(tree.head(), requireNonNullElse(keys.ghost(), tree.head()))
            .flatMap(block -> own.claimant.counted.inChainOf(block).stream())
            .noneMatch(claim -> own.claimant.isOvertakenBy(claim, own.log.term()));
  }

  /** S14. */
  private boolean admit(LocalValidator own, Claimant claimant) {
    Position floor = claimant.admissibleAt(votes.position(), tree.finalized());
    if (floor == null) {
      return false;
    }
    if (!own.voting) {
      claimant.lease.waitAfterAdmission(clock.finalizedSlot(), clock.timerMillis());
    }
    keys.order(own, new SigningRequest.BeginTerm(own.key, requireNonNull(claimant.claim())));
    claimant.admit();
    long lostSlot =
        params.slotAt(clock.confirmedMillis()) + params.slotsIn(SigningLog.LOST_LOG_UNITS);
    keys.order(own, new SigningRequest.Trust(own.key, floor, own.log.trusted() ? 0 : lostSlot));
    own.setVoting(true);
    own.listening.stopYielding();
    own.isOvertaken = false;
    own.mayRegainTrust = false;
    return true;
  }

  /** S13.2. */
  private boolean drop(Claimant claimant) {
    if (claimant.claim() == null) {
      return false;
    }
    LiveBlock head = tree.head();
    if (claimant.isBeatenIn(head)) {
      claimant.quiet.beginAgain(clock.timerMillis());
    } else if (!claimant.hasLapsedAt(head)) {
      return false;
    }
    claimant.drop();
    return true;
  }

  /** S15.1. A key with a trusted log has no need to, since it can resume. */
  private boolean withdraw(LocalValidator own, Claimant claimant) {
    return !own.log.trusted() && claimant.withdraw(own.log.term(), clock.timerMillis());
  }

  /** S15.1. It is asked of each fenced key after every input, so it reads a heartbeat only once. */
  private boolean takeBack(LocalValidator own, Claimant claimant) {
    if (own.overtaker() == null && !keys.seesForeignClaim(own)) {
      return false;
    }
    boolean any = false;
    for (Challenge value : heartbeats.valuesAfter(claimant.readSerial)) {
      if (claimant.secret.withdrawnBy(value) instanceof Claim claim
          && !own.log.term().logging(claim).equals(own.log.term())) {
        keys.order(own, new SigningRequest.LogClaim(own.key, claim));
        any = true;
      }
    }
    claimant.readSerial = heartbeats.lastSerial();
    return any;
  }

  /** S15.1: every final claim that the log did not know has been withdrawn. */
  private boolean regainTrust(LocalValidator own) {
    if (!own.mayRegainTrust || own.isFenced(tree.finalized())) {
      return false;
    }
    keys.order(own, new SigningRequest.Trust(own.key, Position.ZERO, 0));
    own.isOvertaken = false;
    own.mayRegainTrust = false;
    return true;
  }

  /** S13.2. */
  private boolean draw(LocalValidator own, Claimant claimant) {
    if (clock.slot() >= 0
        && clock.timerMillis() >= drawMillis(own, claimant)
        && claimant.drawOn(tree.head()) instanceof Claim drawn) {
      keys.order(own, new SigningRequest.LogClaim(own.key, drawn));
      return true;
    }
    return false;
  }

  private long drawMillis(LocalValidator own, Claimant claimant) {
    if (claimant.isAdmitted() || !claimant.couldDrawOn(tree.head(), own.termToPass())) {
      return Long.MAX_VALUE;
    }
    if (own.isTrusted() && !own.isFenced(tree.head()) && !keys.isYielding(own)) {
      return own.voting || !keys.isMember(own) ? Long.MIN_VALUE : heardOutMillis;
    }
    return claimant.quiet.endMillis();
  }

  /** N12.1: the claims that the head's chain has yet to count, and the withdrawals. */
  public List<Challenge> unechoed() {
    List<Challenge> values = new ArrayList<>();
    for (LocalValidator own : keys.active()) {
      if (!own.isAdmitted()
          && own.claimant.message(tree.finalized(), own.log.term()) instanceof Challenge value
          && !own.claimant.isCountedIn(tree.head())) {
        values.add(value);
      }
    }
    return values;
  }

  /** When, on the timer, a key may next draw a claim, or stop waiting to seal. */
  public long nextWaitMillis() {
    long next = Long.MAX_VALUE;
    for (LocalValidator own : keys.active()) {
      next = Math.min(next, keys.upcoming(drawMillis(own, own.claimant)));
      next = Math.min(next, keys.upcoming(own.claimant.lease.waitUntilMillis()));
    }
    return next;
  }
}
