package lab.ledger;

import java.util.Iterator;
import java.util.NoSuchElementException;
import kestrel.trie.Pair;
import org.jspecify.annotations.Nullable;

/** Two runs of pairs in key order, merged. Where both have a key, the upper one's value stands. */
final class Overlaid implements Iterator<Pair> {
  private final Iterator<Pair> upper;
  private final Iterator<Pair> lower;
  private @Nullable Pair above;
  private @Nullable Pair below;

  Overlaid(Iterator<Pair> upper, Iterator<Pair> lower) {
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
  public Pair next() {
    Pair least = above;
    if (below != null) {
      int order = least == null ? 1 : Pair.BY_KEY.compare(least, below);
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

  private static @Nullable Pair nextOf(Iterator<Pair> pairs) {
    return pairs.hasNext() ? pairs.next() : null;
  }
}
