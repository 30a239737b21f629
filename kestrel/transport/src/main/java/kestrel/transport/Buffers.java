package kestrel.transport;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.protocol.wire.Origin;

/**
 * The memory that some connections share. Each may hold the largest message, but not all at once.
 * When there is too much, the fullest of the fullest address of the fullest subnet is closed, so
 * that spreading bytes over many connections pushes out nobody else (N14).
 */
final class Buffers {
  interface Holder {
    Origin origin();

    void close(String reason);
  }

  private final long maxBytes;
  private final Map<Holder, Long> held = new LinkedHashMap<>();
  private long totalBytes;

  Buffers(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Notes all that it now holds. That may close it, or others. */
  void count(Holder holder, long bytes) {
    totalBytes += bytes - held.getOrDefault(holder, 0L);
    held.put(holder, bytes);
    while (totalBytes > maxBytes) {
      Holder fullest = fullest();
      forget(fullest);
      fullest.close("it held the most when buffers ran short");
    }
  }

  void forget(Holder holder) {
    if (held.remove(holder) instanceof Long bytes) {
      totalBytes -= bytes;
    }
  }

  private Holder fullest() {
    Map<String, Long> bySubnet = new HashMap<>();
    Map<String, Long> byAddress = new HashMap<>();
    held.forEach((holder, bytes) -> {
      bySubnet.merge(holder.origin().subnet(), bytes, Long::sum);
      byAddress.merge(holder.origin().address(), bytes, Long::sum);
    });
    return Collections.max(
        held.keySet(),
        Comparator.<Holder>comparingLong(each -> bySubnet.getOrDefault(each.origin().subnet(), 0L))
            .thenComparingLong(each -> byAddress.getOrDefault(each.origin().address(), 0L))
            .thenComparingLong(each -> held.getOrDefault(each, 0L)));
  }
}
