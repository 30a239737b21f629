package kestrel.transport;

import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;

/**
 * What a node does to its connections: {@link Transport} over sockets, or a stand-in in tests. No
 * method blocks, and calls that name a connection that has closed do nothing.
 */
public interface PeerNetwork {
  /**
   * Ends in one {@code Connected} or one {@code DialFailed}. It can refuse a host that turns out to
   * be private or loopback (N5). If it leads to one of {@code spared}, it ends in {@code
   * DialNeedless} instead, before that peer has learned who calls.
   */
  void dial(Address address, boolean mayBePrivate, Set<Key> spared);

  /** For an address that the operator gave. */
  default void dial(Address address) {
    dial(address, true, Set.of());
  }

  boolean isConnected(PeerId peer);

  /** Also runs {@code whenGone} once the message has left the queue, sent or not. */
  void send(PeerId peer, Message message, Runnable whenGone);

  default void send(PeerId peer, Message message) {
    send(peer, message, () -> {});
  }

  /** Lets more be read from the message's sender. */
  void handled(Event.Received received);

  /** Reports no message from the peer for so long, in place of any earlier pause. */
  void pause(PeerId peer, long millis);

  /** Says whether a caller is vetted (N14). Until then it shares what all strangers have. */
  void vet(PeerId peer, boolean isVetted);

  /** Drops what is unsent. A {@code Disconnected} with this reason follows. */
  void disconnect(PeerId peer, String reason);
}
