package kestrel.pair.signer;

import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/**
 * The positions at which a node has sent Rejoined for a key (G8). No earlier run voted from the
 * lowest on, and the node has saved the rounds up to the last.
 */
record Rejoins(Position lowest, Position last) {
  static Rejoins at(Position position) {
    return new Rejoins(position, position);
  }

  Rejoins then(Rejoins next) {
    return new Rejoins(lowest.isAfter(next.lowest) ? next.lowest : lowest, next.last);
  }

  /** The highest position from which both nodes would let the key vote, if there is one. */
  @Nullable Position sharedWith(Rejoins other) {
    Position saved = last.isAfter(other.last) ? other.last : last;
    return lowest.isAfter(saved) || other.lowest.isAfter(saved) ? null : saved;
  }
}
