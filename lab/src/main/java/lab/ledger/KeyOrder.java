package lab.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Sorts numbered things by a key that can be derived again, keeping eight bytes for each: the key's
 * first four, then the number. So 40 GB of accounts are put in order in 2 GB.
 */
final class KeyOrder {
  private final long[] entries;

  /** The keys should be spread evenly from {@code offset} on, as hashes are. */
  KeyOrder(int count, int offset, IntFunction<byte[]> keyOf) {
    entries = new long[count];
    Arrays.parallelSetAll(entries, index -> head(keyOf.apply(index), offset) << 32 | index);
    Arrays.parallelSort(entries);
    int start = 0;
    for (int end = 1; end <= count; end++) {
      if (end == count || entries[end] >> 32 != entries[start] >> 32) {
        breakTie(start, end, keyOf);
        start = end;
      }
    }
  }

  int count() {
    return entries.length;
  }

  /** The number of the thing at this place in the order. */
  int at(int place) {
    return (int) entries[place];
  }

  /** Flips the top bit, so that signed order is the bytes' unsigned order. */
  private static long head(byte[] key, int offset) {
    return ByteBuffer.wrap(key).getInt(offset) ^ Integer.MIN_VALUE;
  }

  private void breakTie(int start, int end, IntFunction<byte[]> keyOf) {
    if (end - start > 1) {
      long[] sorted =
          IntStream.range(start, end)
              .mapToObj(place -> entries[place])
              .sorted(Comparator.comparing(e -> keyOf.apply(e.intValue()), Arrays::compareUnsigned))
              .mapToLong(Long::longValue)
              .toArray();
      System.arraycopy(sorted, 0, entries, start, sorted.length);
    }
  }
}
