package kestrel.chain;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** When each recent block passed each stage on this node, for splitting up the wait (R1). */
public final class BlockTimes {
  public enum Moment {
    BUILD_STARTED("buildStarted"),
    BUILT("built"),
    RECEIVED("received"),
    IMPORTED("imported"),
    FINALIZED("finalized");

    private final String field;

    Moment(String field) {
      this.field = field;
    }
  }

  private static final int MAX_BLOCKS = 4_096;

  private final Map<Hash, Map<Moment, Long>> byBlock = new BoundedMap<>(MAX_BLOCKS);

  public synchronized void note(Hash block, Moment moment, long millis) {
    byBlock.computeIfAbsent(block, _ -> new EnumMap<>(Moment.class)).putIfAbsent(moment, millis);
  }

  /** Null for a block that this node built, or has forgotten. */
  public synchronized @Nullable Long importMillis(Hash block) {
    Map<Moment, Long> known = byBlock.getOrDefault(block, Map.of());
    Long received = known.get(Moment.RECEIVED);
    Long imported = known.get(Moment.IMPORTED);
    return received == null || imported == null || known.containsKey(Moment.BUILT)
        ? null
        : imported - received;
  }

  public synchronized Map<String, @Nullable Long> of(Hash block) {
    Map<Moment, Long> known = byBlock.getOrDefault(block, Map.of());
    Map<String, @Nullable Long> fields = new LinkedHashMap<>();
    for (Moment moment : Moment.values()) {
      fields.put(moment.field, known.get(moment));
    }
    return fields;
  }
}
