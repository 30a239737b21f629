package kestrel.pair.signer;

import java.nio.ByteBuffer;
import java.util.Set;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.wire.BoundedMap;

/**
 * The heartbeats that one node has had signed, on any connection (G8.1). One that was forgotten
 * while the partner held it would pass for a twin's. So they are let in so slowly that each is kept
 * for 18U (G9).
 */
final class SignedBeats {
  private final ChainParams params;
  private Set<ByteBuffer> messages = Set.of();
  private Allowance allowance;
  private int mostKeys = -1;
  private long refused;

  SignedBeats(ChainParams params, int keys) {
    this.params = params;
    this.allowance = allowanceFor(keys);
    allowFor(keys);
  }

  /** It never shrinks, since the heartbeats of a key that has gone are held for a while. */
  void allowFor(int keys) {
    if (keys > mostKeys) {
      mostKeys = keys;
      Set<ByteBuffer> larger = BoundedMap.newSet(1024 + 40 * keys);
      larger.addAll(messages);
      messages = larger;
      allowance = allowanceFor(keys);
    }
  }

  /**
   * Each key may have a claim to carry, and then no two heartbeats are alike. A key beats once in
   * each U, whatever T and the slot are, and once more for a new claim (S7.1).
   */
  private Allowance allowanceFor(int keys) {
    return new Allowance(128 + 2 * keys, 48 + 2 * keys, params.unitMillis());
  }

  /** Says whether it may be signed. */
  boolean admit(byte[] message, long nowMillis) {
    boolean isAdmitted =
        contains(message) || (allowance.take(nowMillis) && messages.add(ByteBuffer.wrap(message)));
    refused += isAdmitted ? 0 : 1;
    return isAdmitted;
  }

  long refused() {
    return refused;
  }

  boolean contains(byte[] message) {
    return messages.contains(ByteBuffer.wrap(message));
  }
}
