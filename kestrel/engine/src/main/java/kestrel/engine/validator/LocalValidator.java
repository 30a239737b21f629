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

  final TwinWatch twins;
  final IncomingWatch calls;

  /** Null for a key that makes no claims (S18). */
  Claimant claimant;

  SigningLog log;
  boolean voting;

  /** S15: another process's claim has cost the log its trust, which it has yet to regain. */
  boolean isOvertaken;

  /** S6: it is in use elsewhere. */
  boolean contested;

  /** S5. */
  @Nullable Position anchor;



  /** S8.1: where it resumed, if that is how it came to be voting. */
  @Nullable Position resumedAt;

  /** S8.1: it has resumed, and an earlier run may have voted in the next set. */
  boolean mayHaveLeftSet;

  /** Negative until its first heartbeat. */
  long lastBeatSlot = -1;

  LocalValidator(SigningLog log, ChainParams params, Claimant claimant) {
    this.claimant = claimant;
    this.key = log.key();
    this.log = log;
    this.twins = new TwinWatch(params);
    this.calls = new IncomingWatch(params);
  }

  /** A key that is ahead of its node must not vouch that it has voted no further (S8.1). */
  Beat.Standing standingAt(Position position) {
    if (isAheadOf(position)) {
      return Beat.Standing.UNTRUSTED;
    }
    if (voting) {
      return Beat.Standing.VOTING;
    }
    return log.trusted() ? Beat.Standing.SILENT : Beat.Standing.UNTRUSTED;
  }

  void setVoting(boolean nowVoting) {
    voting = nowVoting;
    resumedAt = null;
    mayHaveLeftSet = false;
    if (nowVoting) {
      claimant.noteVoting();
    }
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

  /** S6.2: a heartbeat of this key is held, and agrees with the current slot. */
  void noteAgreeing(Beat held, long timerMillis) {
    twins.noteAgreeing(held);
  }

  /** S6.3. */
  boolean isForeign(Beat beat) {
    return twins.isForeign(beat);
  }

  /** S7.1: a twin that has just started may rejoin without ever holding a vote of this process. */
  boolean mustAnswer(Beat beat) {
    return !twins.hasSigned(beat);
  }

  /** Keeps the memory of what was signed here in step with an order. */
  final void apply(SigningRequest order) {
    record(order);
    if (calls.isCalling()) {
      return; // Neither of two twins is at work yet, so each goes on heeding the other (S6.4).
    }
    switch (order) {
      case SigningRequest.Cast _, SigningRequest.Seal _ -> twins.noteActed();
      case SigningRequest.SignBeat(_, Beat beat) -> lastBeatSlot = beat.slot();
      default -> {}
    }
  }

  /** The copy of the log runs ahead by the orders in flight. */
  void record(SigningRequest order) {
    log = log.after(order);
  }
}
