package kestrel.engine.validator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/** One of this node's keys, and what this process knows of it. */
final class LocalValidator {
  final Key key;

  /** G2: a signer holds it, so an order to sign is only a wish, and changes no log. */
  final boolean isRemote;

  /** What it has wished for in this slot. */
  final Set<Ballot> wished = new HashSet<>();

  SigningLog log;
  boolean voting;

  /** S6: it is in use elsewhere. */
  boolean contested;

  /** S5. */
  @Nullable Position anchor;

  /** Negative until its first heartbeat. */
  long lastBeatSlot = -1;

  /** Whether it has signed a heartbeat that names a fresh head, which gives it away to a twin. */
  boolean hasShownItself;

  /** Whether this process has signed a vote or a seal with it. */
  boolean hasActed;

  /** Its heartbeats in this process, until it has acted. */
  final Set<Beat> beats = new HashSet<>();

  /** The blocks above F that this process has sealed with it. */
  final Set<UnsealedHeader> sealed = new HashSet<>();

  /** Its held votes that the log did not know. */
  final List<Ballot> foreignVotes = new ArrayList<>();

  LocalValidator(SigningLog log, boolean isRemote) {
    this.isRemote = isRemote;
    this.key = log.key();
    this.log = log;
  }

  Beat.Standing standing() {
    if (voting) {
      return Beat.Standing.VOTING;
    }
    return log.trusted() ? Beat.Standing.SILENT : Beat.Standing.UNTRUSTED;
  }

  void setVoting(boolean nowVoting) {
    voting = nowVoting;
    anchor = null;
  }

  /** Keeps the copy of the log, and the memory of what was signed here, in step with an order. */
  void apply(SigningRequest order) {
    if (isRemote) {
      wish(order);
      return;
    }
    log = log.after(order);
    if (order instanceof SigningRequest.Cast || order instanceof SigningRequest.Seal) {
      hasActed = true;
      beats.clear();
    }
    if (order instanceof SigningRequest.Seal seal) {
      sealed.add(seal.header());
    } else if (order instanceof SigningRequest.SignBeat(_, Beat beat)) {
      lastBeatSlot = beat.slot();
      if (!hasActed) {
        beats.add(beat);
      }
    }
  }

  private void wish(SigningRequest order) {
    switch (order) {
      case SigningRequest.Cast(_, Ballot ballot) -> wished.add(ballot);
      case SigningRequest.SignBeat(_, Beat beat) -> lastBeatSlot = beat.slot();
      case SigningRequest.Trust trust -> log = log.after(trust);
      default -> {}
    }
  }
}
