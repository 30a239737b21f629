package kestrel.statesync;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;

/** Somebody to ask: the network's peers, or in a test, functions. Any thread may ask. */
public interface SyncPeers {
  /**
   * @param blame stops using whoever answered, for the reason given
   */
  record Reply(Answer answer, Consumer<String> blame) {}

  /** One peer: what it says of itself, and the way to ask it alone. */
  record Peer(String address, boolean isKestrel, Status status, SyncPeers source) {}

  /** Those behind this source that can be asked one by one, even if they have been blamed. */
  default List<Peer> peers() throws InterruptedException {
    return List.of();
  }

  /** Those of them that the operator has named. Only their word may end a join. */
  default List<Peer> named() throws InterruptedException {
    return peers();
  }

  /**
   * Waits for a peer and its answer. A peer that is too slow counts as having answered nothing.
   *
   * @throws NoPeers if there is nobody to ask, and waiting longer is of no use
   */
  Reply ask(LongFunction<Request> withId) throws InterruptedException;
}
