package kestrel.engine.validator;

import kestrel.crypto.Key;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/** One of this node's keys, and what this process knows of it. */
public sealed class LocalValidator permits SharedValidator {
  final Key key;

  final Listening listening;
  final Claimant claimant;

  KeyArrival arrival = KeyArrival.WITH_PROCESS;
  SigningLog log;
  boolean voting;

  /** S15: another process's claim has taken the key, and the log has yet to regain its trust. */
  boolean isOvertaken;

  /** S15.1: nothing but that claim speaks against the log. */
  boolean mayRegainTrust;

  /** S8.1: where it resumed, if that is how it came to be voting. */
  @Nullable Position resumedAt;

  /** S8.1: it has resumed, and an earlier run may have voted in the next set. */
  boolean mayHaveLeftSet;

  /** S7.1: the last of its claims that one of its heartbeats has carried. */
  @Nullable Claim sentClaim;

  LocalValidator(SigningLog log, ChainParams params, Claimant claimant) {
    this.claimant = claimant;
    this.key = log.key();
    this.log = log;
    this.listening = new Listening(params);
  }

  void setVoting(boolean nowVoting) {
    voting = nowVoting;
    resumedAt = null;
    mayHaveLeftSet = false;
    if (nowVoting) {
      claimant.noteVoting();
    }
  }

  void silence(long timerMillis) {
    setVoting(false);
    claimant.noteSilent(timerMillis);
    listening.beginAgain();
  }

  /** Whether the log is taken to show all that the key has signed. */
  boolean isTrusted() {
    return log.trusted();
  }

  boolean isAdmitted() {
    return voting && claimant.isAdmitted();
  }

  /** S13.2: what a claim that it draws must be greater than. */
  Claim termToPass() {
    return log.term().claim();
  }

  /** S13.1. */
  boolean isFenced(LiveBlock block) {
    return claimant.isFenced(block, log.term());
  }

  /** S13.4: whether the term may be of this block's chain. */
  boolean isTermBorneOutBy(LiveBlock block) {
    Claim term = log.term().claim();
    return oldHeightOf(block) > term.base()
        || term.equals(Claim.ZERO)
        || term.equals(Claim.GREATEST)
        || claimant.counted.inChainOf(block).stream()
            .anyMatch(claim -> claim.run() == term.run() && !term.isGreaterThan(claim));
  }

  /** S13.4: how far this block's chain was there before the key started in this process. */
  long oldHeightOf(LiveBlock block) {
    return Math.max(block.oldHeight, arrival.finalizedNumber());
  }

  /** S15: whether F may move to this block only once the key has given way. */
  boolean mustGiveWayBefore(LiveBlock next) {
    return claimant.isOvertakenBy(next, log.term());
  }

  /** S14: F has moved to this block, which was marked at that position. */
  void noteFinalized(LiveBlock finalized, Position mark) {
    claimant.noteFinalized(finalized, mark);
  }

  /** S15.1: a claim that has taken the key, if the block that counts it is no longer held. */
  @Nullable Claim overtaker() {
    return null;
  }

  /** S6.2: since when, on the timer, it has listened for a twin. */
  long listeningSinceMillis(long nodeStartedMillis) {
    return Math.max(nodeStartedMillis, arrival.timerMillis());
  }

  /** C5: whether this node would know that the key's log was made for a launch. */
  boolean isToldOfLaunch() {
    return true;
  }

  /** S7.1: whether it has a claim that this block's chain does not count. */
  boolean awaitsEchoAt(LiveBlock head) {
    return claimant.claim() != null && !claimant.isCountedIn(head);
  }

  /** S7.1: its claim or its withdrawal, if it has one. */
  @Nullable Challenge claimMessage(LiveBlock finalized) {
    return claimant.message(finalized, log.term());
  }

  /** S8. */
  void resume(Position position) {
    setVoting(true);
    resumedAt = position;
    mayHaveLeftSet = true;
  }

  /** S8.1: an earlier run may have voted here, and the log would not show it. */
  boolean passesAt(Position position) {
    return resumedAt != null
        && position.setId() == resumedAt.setId()
        && position.round() <= resumedAt.round() + 1;
  }

  /** S1. */
  boolean isAheadOf(Position position) {
    return log.isAheadOf(position);
  }

  /** S3.1. */
  boolean mayCast(Ballot ballot) {
    return log.maySign(ballot.position(), ballot.kind());
  }

  /** S6.2: whether another process signed this heartbeat of the key. */
  boolean isTwins(Beat beat) {
    return !listening.hasSigned(beat);
  }

  /** The copy of the log runs ahead by the orders in flight. */
  void record(SigningRequest order) {
    log = log.after(order);
  }
}
