package lab.ledger;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Two runs of pairs in key order, merged. Where both have a key, the upper one's value stands. */
final class Overlaid implements Iterator<Map.Entry<byte[], byte[]>> {
  private final Iterator<Map.Entry<byte[], byte[]>> upper;
  private final Iterator<Map.Entry<byte[], byte[]>> lower;
  private Map.@Nullable Entry<byte[], byte[]> above;
  private Map.@Nullable Entry<byte[], byte[]> below;

  Overlaid(Iterator<Map.Entry<byte[], byte[]>> upper, Iterator<Map.Entry<byte[], byte[]>> lower) {
    this.upper = upper;
    this.lower = lower;
    above = nextOf(upper);
    below = nextOf(lower);
  }

  @Override
  public boolean hasNext() {
    return above != null || below != null;
  }

  @Override
  public Map.Entry<byte[], byte[]> next() {
    Map.Entry<byte[], byte[]> least = above;
    if (below != null) {
      int order = least == null ? 1 : Arrays.compareUnsigned(least.getKey(), below.getKey());
      if (order > 0) {
        least = below;
        below = nextOf(lower);
        return least;
      }
      if (order == 0) {
        below = nextOf(lower);
      }
    }
    if (least == null) {
      throw new NoSuchElementException();
    }
    above = nextOf(upper);
    return least;
  }

  private static Map.@Nullable Entry<byte[], byte[]> nextOf(
      Iterator<Map.Entry<byte[], byte[]>> pairs) {
    return pairs.hasNext() ? pairs.next() : null;
  }
}
