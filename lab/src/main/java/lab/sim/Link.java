package lab.sim;

import kestrel.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** A node's connection, which leads to another machine or to a stranger. */
interface Link {
  void send(Message message);

  void close();

  boolean leadsToLiar();

  /** The node at the other end, if both have been peers since then, with nothing in their way. */
  default @Nullable SimulatedNode clearPathSince(long millis) {
    return null;
  }
}
