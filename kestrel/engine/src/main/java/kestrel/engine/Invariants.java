package kestrel.engine;

import kestrel.protocol.block.BlockId;
import kestrel.protocol.vote.Position;

/**
 * What must hold after every event. A node that finds otherwise stops before it carries out that
 * event's effects, since it could sign or answer wrongly.
 */
final class Invariants {
  private BlockId finalized;
  private Position position = Position.ZERO;

  Invariants(BlockId finalized) {
    this.finalized = finalized;
  }

  void check(BlockId nowFinalized, Position nowAt, long headNumber) {
    if (!nowFinalized.equals(finalized) && nowFinalized.number() <= finalized.number()) {
      throw new IllegalStateException("F went from " + finalized + " to " + nowFinalized);
    }
    if (position.isAfter(nowAt)) {
      throw new IllegalStateException("the round went from " + position + " to " + nowAt);
    }
    if (headNumber < nowFinalized.number()) {
      throw new IllegalStateException("the head, #" + headNumber + ", is below " + nowFinalized);
    }
    finalized = nowFinalized;
    position = nowAt;
  }
}
