package kestrel.statesync;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.trie.Gap;
import kestrel.trie.KeyValue;

/**
 * Guesses how much is left, for the operator only. No header says how large a state is, but
 * programs keep a map under a 32-byte prefix, with keys spread evenly after it, so a part tells of
 * the whole.
 */
final class SyncEstimate {
  private static final int PREFIX_BYTES = Hash.BYTES;
  private static final int POSITION_BYTES = 6;
  private static final int MAX_MAPS = 256;
  private static final int MIN_SAMPLE_PAIRS = 16;

  private static final class Seen {
    double bytes;
    double share;
  }

  private final Map<Hash, Seen> maps = new HashMap<>();
  private final long startedNanos = System.nanoTime();
  private long pairs;
  private long bytes;
  private long wireBytes;

  void add(Gap gap, List<KeyValue> part, long proofBytes) {
    long partBytes =
        part.stream().mapToLong(pair -> (long) pair.key().length + pair.value().length).sum();
    pairs += part.size();
    bytes += partBytes;
    wireBytes += proofBytes;
    if (gap.held() == Gap.Held.NONE
        && part.size() >= MIN_SAMPLE_PAIRS
        && maps.size() < MAX_MAPS
        && mapOf(part.getFirst()).equals(mapOf(part.getLast()))) {
      Seen seen = maps.computeIfAbsent(mapOf(part.getFirst()), _ -> new Seen());
      seen.bytes += (double) partBytes;
      seen.share += position(part.getLast().key()) - position(part.getFirst().key());
    }
  }

  /**
   * @param pending what is left of the sweep
   */
  String describe(List<Gap> pending) {
    double seconds = (System.nanoTime() - startedNanos) / 1e9;
    String done =
        "%,d pairs, %,.0f MB (%,.0f MB with proofs) in %.0f s, %.0f MB/s"
            .formatted(pairs, bytes / 1e6, wireBytes / 1e6, seconds, wireBytes / 1e6 / seconds);
    double leftBytes =
        pending.stream()
            .filter(gap -> gap.held() == Gap.Held.NONE)
            .mapToDouble(this::bytesIn)
            .sum();
    return leftBytes < 1
        ? done
        : done + "; at least %.0f s left".formatted(seconds * leftBytes / bytes);
  }

  /** Maps that have not been reached yet count for nothing. */
  private double bytesIn(Gap gap) {
    Hash map = prefix(gap.from());
    Seen seen = maps.get(map);
    if (seen == null || seen.share <= 0) {
      return 0;
    }
    double end = gap.until() != null && prefix(gap.until()).equals(map) ? position(gap.until()) : 1;
    return (end - position(gap.from())) * seen.bytes / seen.share;
  }

  private static Hash mapOf(KeyValue pair) {
    return prefix(pair.key());
  }

  private static Hash prefix(byte[] key) {
    return Hash.fromBytes(Arrays.copyOf(key, PREFIX_BYTES));
  }

  /** From 0 to 1, within the key's map. */
  private static double position(byte[] key) {
    double position = 0;
    for (int i = Math.min(key.length, PREFIX_BYTES + POSITION_BYTES) - 1; i >= PREFIX_BYTES; i--) {
      position = (position + (key[i] & 0xff)) / 256;
    }
    return position;
  }
}
