package kestrel.txpool;

import java.util.Collection;
import java.util.PriorityQueue;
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

  /** A front in both queues, with all that orders it, so that comparing follows no reference. */
  private static final class Waiting {
    final Front front;
    final long rank;
    final long arrival;
    final int held;

    /** One queue has given it, and the other may still hold it. */
    boolean isChosen;

    Waiting(Front front, long rank) {
      this.front = front;
      this.rank = rank;
      this.arrival = front.entry.arrival;
      this.held = front.held;
    }

    int byAge(Waiting other) {
      return rank != other.rank
          ? Long.compareUnsigned(other.rank, rank)
          : Long.compare(arrival, other.arrival);
    }

    int byFewest(Waiting other) {
      return rank == other.rank && held != other.held
          ? Integer.compare(held, other.held)
          : byAge(other);
    }
  }

  private final PriorityQueue<Waiting> byAge = new PriorityQueue<>(Waiting::byAge);
  private final PriorityQueue<Waiting> byFewest = new PriorityQueue<>(Waiting::byFewest);
  private final LongUnaryOperator rankOfPriority;
  private boolean isTurnOfAge;

  Fronts(Collection<Front> fronts, LongUnaryOperator rankOfPriority) {
    this.rankOfPriority = rankOfPriority;
    fronts.forEach(this::add);
  }

  /** Those that are left, in another order. */
  Fronts rankedBy(LongUnaryOperator rankOfPriority) {
    return new Fronts(
        byAge.stream().filter(each -> !each.isChosen).map(each -> each.front).toList(),
        rankOfPriority);
  }

  void add(Front front) {
    Waiting waiting = new Waiting(front, rankOfPriority.applyAsLong(front.entry.priority));
    byAge.add(waiting);
    byFewest.add(waiting);
  }

  @Nullable Front poll() {
    isTurnOfAge = !isTurnOfAge;
    PriorityQueue<Waiting> queue = isTurnOfAge ? byAge : byFewest;
    while (queue.poll() instanceof Waiting next) {
      if (!next.isChosen) {
        next.isChosen = true;
        return next.front;
      }
    }
    return null;
  }
}
