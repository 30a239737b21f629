package lab.ledger;

import java.util.Iterator;
import java.util.NoSuchElementException;
import kestrel.trie.KeyValue;
import org.jspecify.annotations.Nullable;

/** Two runs of pairs in key order, merged. Where both have a key, the upper one's value stands. */
final class Overlaid implements Iterator<KeyValue> {
  private final Iterator<KeyValue> upper;
  private final Iterator<KeyValue> lower;
  private @Nullable KeyValue above;
  private @Nullable KeyValue below;

  Overlaid(Iterator<KeyValue> upper, Iterator<KeyValue> lower) {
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
  public KeyValue next() {
    KeyValue least = above;
    if (below != null) {
      int order = least == null ? 1 : KeyValue.BY_KEY.compare(least, below);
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

  private static @Nullable KeyValue nextOf(Iterator<KeyValue> pairs) {
    return pairs.hasNext() ? pairs.next() : null;
  }
}
