package kestrel.transport;

import static java.util.stream.Collectors.toSet;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Origin;
import org.jspecify.annotations.Nullable;

/**
 * The incoming connections that have not yet proved an identity. When there are too many, the
 * oldest of the busiest address of the busiest subnet goes, so a flood pushes out only itself
 * (N14). A flood from more subnets than there are places leaves none the busiest. It gives itself
 * away by the places that it has lost.
 *
 * <p>Any thread may call.
 */
public final class OpenHandshakes<T> {
  private final int places;

  /** Oldest first. */
  private final Map<T, Origin> open = new LinkedHashMap<>();

  private final Map<String, Integer> bySubnet = new HashMap<>();
  private final Map<String, Integer> byAddress = new HashMap<>();

  private final Map<String, Long> lossesBySubnet = new BoundedMap<>(65_536);

  /** Enough for every member. */
  private final Set<String> vettedAddresses = BoundedMap.newSet(2048);

  public OpenHandshakes(int places) {
    this.places = places;
  }

  /** Returns the one that has lost its place to this one, and must be closed. */
  public synchronized @Nullable T add(T connection, InetAddress source) {
    Origin origin = Origins.of(source);
    open.put(connection, origin);
    count(origin, 1);
    if (open.size() <= places) {
      return null;
    }
    Map.Entry<T, Origin> victim = victim();
    lossesBySubnet.merge(victim.getValue().subnet(), 1L, Long::sum);
    remove(victim.getKey());
    return victim.getKey();
  }

  /** Losses count only in the older half, so that a caller that has lost still has some time. */
  private Map.Entry<T, Origin> victim() {
    Set<T> older = open.keySet().stream().limit(places / 2 + 1).collect(toSet());
    Comparator<Origin> byCrowding =
        Comparator.<Origin, Boolean>comparing(each -> !isSpared(each))
            .thenComparingInt(each -> bySubnet.getOrDefault(each.subnet(), 0))
            .thenComparingInt(each -> byAddress.getOrDefault(each.address(), 0));
    return Collections.max(
        open.entrySet(),
        Map.Entry.<T, Origin>comparingByValue(byCrowding)
            .thenComparingLong(
                each -> older.contains(each.getKey()) ? lossesOf(each.getValue()) : 0));
  }

  private long lossesOf(Origin origin) {
    return lossesBySubnet.getOrDefault(origin.subnet(), 0L);
  }

  /** Says whether it still had a place. */
  public synchronized boolean remove(T connection) {
    Origin origin = open.remove(connection);
    if (origin != null) {
      count(origin, -1);
    }
    return origin != null;
  }

  /** A vetted peer has called from there. One handshake at a time from that address goes last. */
  synchronized void spare(Origin origin) {
    vettedAddresses.add(origin.address());
  }

  private boolean isSpared(Origin origin) {
    return vettedAddresses.contains(origin.address())
        && byAddress.getOrDefault(origin.address(), 0) == 1;
  }

  private void count(Origin origin, int change) {
    bySubnet.merge(origin.subnet(), change, OpenHandshakes::sumUnlessZero);
    byAddress.merge(origin.address(), change, OpenHandshakes::sumUnlessZero);
  }

  private static @Nullable Integer sumUnlessZero(int one, int other) {
    return one + other == 0 ? null : one + other;
  }
}
