package kestrel.consensus;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.codec.Ballot;
import kestrel.codec.Beat;
import kestrel.codec.Position;
import kestrel.codec.UnsealedHeader;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** One of this node's keys, and what this process knows of it. */
final class OwnKey {
  final Key key;
  KeyLog log;
  boolean voting;

  /** S6: it is in use elsewhere. */
  boolean contested;

  /** S5. */
  @Nullable Position anchor;

  /** Negative until its first heartbeat. */
  long lastBeatSlot = -1;

  /** Whether this process has signed a vote or a seal with it. */
  boolean hasActed;

  /** Its heartbeats in this process, until it has acted. */
  final Set<Beat> beats = new HashSet<>();

  /** The blocks above F that this process has sealed with it. */
  final Set<UnsealedHeader> sealed = new HashSet<>();

  /** Its held votes that the log did not know. */
  final List<Ballot> foreignVotes = new ArrayList<>();

  OwnKey(KeyLog log) {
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
  void apply(Order order) {
    log = log.after(order);
    if (order instanceof Order.Cast || order instanceof Order.Seal) {
      hasActed = true;
      beats.clear();
    }
    if (order instanceof Order.Seal seal) {
      sealed.add(seal.header());
    } else if (order instanceof Order.SignBeat(_, Beat beat)) {
      lastBeatSlot = beat.slot();
      if (!hasActed) {
        beats.add(beat);
      }
    }
  }
}
