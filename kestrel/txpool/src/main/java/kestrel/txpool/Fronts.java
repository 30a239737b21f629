package kestrel.txpool;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The senders' next ready transactions, highest rank first (X11). Not thread-safe.
 *
 * <p>Among equals, every second choice is the oldest, so that all share the queue after an outage.
 * The others go to the sender that holds fewest, so that a wallet passes a flood.
 */
final class Fronts {
  /** {@code held} is how many its sender had in the pool when building began. */
  record Front(PooledTransaction entry, int held) {}

  private final PriorityQueue<Front> byAge;
  private final PriorityQueue<Front> byFewest;

  /** Those that one of the queues has given, and the other still holds. */
  private final Set<Front> chosen = new HashSet<>();

  private boolean isTurnOfAge;

  Fronts(Collection<Front> fronts, LongUnaryOperator rankOfPriority) {
    Comparator<Front> byRank =
        (first, second) ->
            Long.compareUnsigned(
                rankOfPriority.applyAsLong(second.entry.priority),
                rankOfPriority.applyAsLong(first.entry.priority));
    Comparator<Front> byArrival = Comparator.comparingLong(front -> front.entry.arrival);
    byAge = new PriorityQueue<>(byRank.thenComparing(byArrival));
    byFewest = new PriorityQueue<>(byRank.thenComparingInt(Front::held).thenComparing(byArrival));
    fronts.forEach(this::add);
  }

  /** Those that are left, in another order. */
  Fronts rankedBy(LongUnaryOperator rankOfPriority) {
    return new Fronts(
        byAge.stream().filter(front -> !chosen.contains(front)).toList(), rankOfPriority);
  }

  void add(Front front) {
    byAge.add(front);
    byFewest.add(front);
  }

  @Nullable Front poll() {
    isTurnOfAge = !isTurnOfAge;
    PriorityQueue<Front> queue = isTurnOfAge ? byAge : byFewest;
    while (queue.poll() instanceof Front front) {
      if (!chosen.remove(front)) {
        chosen.add(front);
        return front;
      }
    }
    return null;
  }
}
