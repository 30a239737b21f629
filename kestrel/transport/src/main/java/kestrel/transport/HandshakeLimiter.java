package kestrel.transport;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.Map;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.TokenBucket;

/** Limits what strangers can cost before they have proved an identity. */
final class HandshakeLimiter {
  private static final int MAX_HANDSHAKES = 256;
  private static final int HANDSHAKES_PER_SECOND = 50;
  private static final int HANDSHAKE_BURST = 250;

  /** A subnet may do as much as this many addresses. */
  private static final int SUBNET_FACTOR = 4;

  private final Map<String, TokenBucket> byAddress = new BoundedMap<>(1024);
  private final Map<String, TokenBucket> bySubnet = new BoundedMap<>(1024);
  private final OpenHandshakes<Channel> handshaking = new OpenHandshakes<>(MAX_HANDSHAKES);

  /** Whether this incoming connection may begin its handshake. */
  boolean admit(Channel channel, InetAddress source) {
    Origin origin = Origins.of(source);
    if (!take(byAddress, origin.address(), 1) || !take(bySubnet, origin.subnet(), SUBNET_FACTOR)) {
      return false;
    }
    if (handshaking.add(channel, source) instanceof Channel victim) {
      victim.close();
    }
    return true;
  }

  void spare(Origin vetted) {
    handshaking.spare(vetted);
  }

  void leave(Channel channel) {
    handshaking.remove(channel);
  }

  private static boolean take(Map<String, TokenBucket> allowances, String payer, long factor) {
    long nowMillis = System.nanoTime() / 1_000_000;
    return allowances
        .computeIfAbsent(
            payer,
            _ ->
                new TokenBucket(
                    factor * HANDSHAKES_PER_SECOND, factor * HANDSHAKE_BURST, nowMillis))
        .take(1, nowMillis);
  }
}
