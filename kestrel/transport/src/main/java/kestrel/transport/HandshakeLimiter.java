package kestrel.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.TokenBucket;

/** Limits what strangers can cost before they have proved an identity. */
final class HandshakeLimiter {
  private static final int MAX_HANDSHAKES = 64;
  private static final int HANDSHAKES_PER_SECOND = 50;
  private static final int HANDSHAKE_BURST = 250;

  private final Map<String, TokenBucket> allowances = new BoundedMap<>(1024);
  private final SequencedSet<Channel> handshaking = new LinkedHashSet<>();

  /** Whether this incoming connection may begin its handshake. */
  boolean admit(Channel channel, Origin source) {
    long nowMillis = System.nanoTime() / 1_000_000;
    TokenBucket allowance =
        allowances.computeIfAbsent(
            source.address(),
            _ -> new TokenBucket(HANDSHAKES_PER_SECOND, HANDSHAKE_BURST, nowMillis));
    if (!allowance.take(1, nowMillis)) {
      return false;
    }
    // The oldest goes, not the newest, or a few silent sockets would keep everyone else out.
    if (handshaking.size() == MAX_HANDSHAKES) {
      handshaking.removeFirst().close();
    }
    handshaking.add(channel);
    return true;
  }

  void leave(Channel channel) {
    handshaking.remove(channel);
  }
}
