package kestrel.rpc.json;

import java.util.Map;
import java.util.function.LongSupplier;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.TokenBucket;

/** Limits the calls of each address, over all its connections and inside its batches. */
public final class CallRate {
  public static final CallRate UNLIMITED = new CallRate(0, () -> 0);
  private static final int BURST_SECONDS = 5;
  private static final int MAX_ADDRESSES = 65_536;

  private final int perSecond;
  private final LongSupplier millis;
  private final Map<String, TokenBucket> buckets = new BoundedMap<>(MAX_ADDRESSES);

  /**
   * @param perSecond 0 for no limit
   */
  public CallRate(int perSecond, LongSupplier millis) {
    this.perSecond = perSecond;
    this.millis = millis;
  }

  boolean allows(String address) {
    return perSecond == 0 || take(address);
  }

  RpcError refusal() {
    // Subsquid waits and tries again only if the message has the words "rate limit".
    return new RpcError(
        -32005,
        "Rate limit exceeded",
        "an address may make " + perSecond + " calls a second; this one was not carried out");
  }

  private synchronized boolean take(String address) {
    long now = millis.getAsLong();
    return buckets
        .computeIfAbsent(
            address, _ -> new TokenBucket(perSecond, (long) BURST_SECONDS * perSecond, now))
        .take(1, now);
  }
}
