package kestrel.txpool;

import java.util.Comparator;
import kestrel.protocol.wire.LastPlaces;

/**
 * A sender's next ready transaction, with all that orders it, so that comparing follows no
 * reference.
 *
 * @param held how many its sender had in the pool when the builder came to it
 */
record Front(PooledTransaction entry, long priority, long arrival, int held) {
  /**
   * The higher rank goes first (X11). Among equals, every second choice is the oldest, so that all
   * share the queue after an outage. The others go to the sender that holds fewest, so that a
   * wallet passes a flood.
   */
  enum Order implements Comparator<Front> {
    OLDEST(false, false),
    FEWEST(false, true),
    OLDEST_FOR_LAST_PLACES(true, false),
    FEWEST_FOR_LAST_PLACES(true, true);

    private final boolean isForLastPlaces;
    private final boolean prefersFewest;

    Order(boolean isForLastPlaces, boolean prefersFewest) {
      this.isForLastPlaces = isForLastPlaces;
      this.prefersFewest = prefersFewest;
    }

    @Override
    public int compare(Front first, Front second) {
      int byRank = Long.compareUnsigned(rankOf(second), rankOf(first));
      if (byRank != 0) {
        return byRank;
      }
      return prefersFewest && first.held != second.held
          ? Integer.compare(first.held, second.held)
          : Long.compare(first.arrival, second.arrival);
    }

    private long rankOf(Front front) {
      return isForLastPlaces ? LastPlaces.rankOf(front.priority) : front.priority;
    }
  }

  Front(PooledTransaction entry, int held) {
    this(entry, entry.priority, entry.arrival, held);
  }
}
