package kestrel.accepted;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The room that payments behind gaps have lately been granted, for themselves and for the nonces
 * that they wait for (R5.1). Not thread-safe.
 */
final class GapClaims {
  private static final int MOST_CLAIMS = 65_536;

  private record Claim(String address, long places, long atMillis) {}

  private final long lastsMillis;
  private final Deque<Claim> oldestFirst = new ArrayDeque<>();
  private final Map<String, Long> byAddress = new HashMap<>();

  GapClaims(long lastsMillis) {
    this.lastsMillis = lastsMillis;
  }

  /** A clock that was set back must not prolong them by as much. */
  void forgetOld(long nowMillis) {
    while (oldestFirst.peekFirst() instanceof Claim first
        && (Math.abs(nowMillis - first.atMillis) >= lastsMillis
            || oldestFirst.size() >= MOST_CLAIMS)) {
      oldestFirst.removeFirst();
      byAddress.computeIfPresent(
          first.address, (_, places) -> places == first.places ? null : places - first.places);
    }
  }

  long placesOf(String address) {
    return byAddress.getOrDefault(address, 0L);
  }

  int addressesWith(String address) {
    return byAddress.size() + (byAddress.containsKey(address) ? 0 : 1);
  }

  void grant(String address, long places, long nowMillis) {
    oldestFirst.addLast(new Claim(address, places, nowMillis));
    byAddress.merge(address, places, Long::sum);
  }
}
