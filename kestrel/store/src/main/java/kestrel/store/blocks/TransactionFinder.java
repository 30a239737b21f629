package kestrel.store.blocks;

import kestrel.crypto.Hash;
import kestrel.store.api.TransactionSearch;
import org.jspecify.annotations.Nullable;

/**
 * Finds transactions by one kind of key.
 *
 * @param whole an archive's index of all its blocks, which grows downwards from where it began
 */
record TransactionFinder(TransactionIndex recent, @Nullable TransactionIndex whole) {
  boolean advance() {
    boolean hasMore = recent.advance();
    return (whole != null && (whole.advance() || whole.retreat())) || hasMore;
  }

  /** It reads a few spans, however much history there is. */
  TransactionSearch findLately(Hash key) {
    return find(key, recent.recentFrom());
  }

  TransactionSearch find(Hash key) {
    return find(key, 0);
  }

  private TransactionSearch find(Hash key, long from) {
    TransactionSearch lately = recent.find(key, from);
    if (whole == null || lately.place() != null) {
      return lately;
    }
    TransactionSearch ever = whole.find(key, 0);
    if (ever.place() != null) {
      return ever;
    }
    boolean isOneRange = ever.first() <= lately.first() && lately.first() <= ever.last() + 1;
    return isOneRange
        ? new TransactionSearch(ever.first(), Math.max(ever.last(), lately.last()), null)
        : lately;
  }
}
