package kestrel.signer.pair;

import java.nio.ByteBuffer;
import java.util.Set;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.wire.BoundedMap;

/**
 * The heartbeats that one node has had signed, on any connection (G8.1). One that was forgotten
 * while the partner held it would pass for a twin's. So they are let in so slowly that each is kept
 * for 18 slots (G9).
 */
final class SignedBeats {
  private final Set<ByteBuffer> messages = BoundedMap.newSet(1024);
  private final Allowance allowance;

  SignedBeats(ChainParams params) {
    this.allowance = new Allowance(128, 8, params.gossipMillis());
  }

  /** Says whether it may be signed. */
  boolean admit(byte[] message, long nowMillis) {
    return contains(message)
        || (allowance.take(nowMillis) && messages.add(ByteBuffer.wrap(message)));
  }

  boolean contains(byte[] message) {
    return messages.contains(ByteBuffer.wrap(message));
  }
}
