package kestrel.txpool;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which sender gives up its last transaction when room is short (X11). A queue must be taken out
 * before it changes, and put back after. Not thread-safe.
 */
final class EvictionOrder {
  private static final Comparator<SenderQueue> LATEST_FIRST =
      Comparator.comparingLong(queue -> -queue.arrival);

  /** Priority plays no part, since a transaction that cannot run may promise any tip. */
  private static final Comparator<SenderQueue> WORST_PROSPECT_THEN_LARGEST =
      Comparator.comparing(SenderQueue::prospect)
          .thenComparingLong(queue -> -queue.futureWeight)
          .thenComparing(LATEST_FIRST);

  private static final Comparator<SenderQueue> CHEAPEST_THEN_LARGEST =
      Comparator.<SenderQueue>comparingLong(queue -> queue.worth() ^ Long.MIN_VALUE)
          .thenComparingLong(queue -> -queue.weight)
          .thenComparing(LATEST_FIRST);

  private final TreeSet<SenderQueue> withGaps = new TreeSet<>(WORST_PROSPECT_THEN_LARGEST);

  /** The others, by the {@link #magnitude} of their weight, so that small ones can be skipped. */
  private final List<TreeSet<SenderQueue>> runs =
      Stream.generate(() -> new TreeSet<>(CHEAPEST_THEN_LARGEST)).limit(Long.SIZE).toList();

  /** Most pools never fill, so a queue is sorted only once the order is asked for. */
  private final List<SenderQueue> unsorted = new ArrayList<>();

  private long weight;
  private long futureWeight;

  long weight() {
    return weight;
  }

  long futureWeight() {
    return futureWeight;
  }

  void add(SenderQueue queue) {
    if (!queue.entries.isEmpty()) {
      queue.unsortedAt = unsorted.size();
      unsorted.add(queue);
      weight += queue.weight;
      futureWeight += queue.futureWeight;
    }
  }

  void remove(SenderQueue queue) {
    if (removeUnsorted(queue) || setOf(queue).remove(queue)) {
      weight -= queue.weight;
      futureWeight -= queue.futureWeight;
    }
  }

  @Nullable SenderQueue firstWithAGap() {
    sort();
    return withGaps.isEmpty() ? null : withGaps.first();
  }

  /** Whether a holder gives up room behind its gap to a newcomer that needs this much more. */
  static boolean yieldsGap(SenderQueue holder, SenderQueue newcomer, long extra) {
    int byProspect = holder.prospect().compareTo(newcomer.prospect());
    return byProspect < 0
        || (byProspect == 0 && holder.futureWeight > newcomer.futureWeight + extra);
  }

  /** Among the runs that are not {@linkplain #isSmall small}. */
  @Nullable SenderQueue cheapestRun(long meanWeight) {
    sort();
    return runs.subList(magnitude(meanWeight), runs.size()).stream()
        .filter(each -> !each.isEmpty())
        .map(TreeSet::first)
        .min(CHEAPEST_THEN_LARGEST)
        .orElse(null);
  }

  /**
   * Whether a sender holds less than the mean, rounded down to a power of two. If so, no priority
   * pushes it out: only a run's first tip is sure to be paid, as it may empty the account.
   */
  static boolean isSmall(long weight, long meanWeight) {
    return magnitude(weight) < magnitude(meanWeight);
  }

  private boolean removeUnsorted(SenderQueue queue) {
    int at = queue.unsortedAt;
    if (at >= unsorted.size() || unsorted.get(at) != queue) {
      return false;
    }
    unsorted.getLast().unsortedAt = at;
    unsorted.set(at, unsorted.getLast());
    unsorted.removeLast();
    return true;
  }

  private void sort() {
    unsorted.forEach(queue -> setOf(queue).add(queue));
    unsorted.clear();
  }

  private static int magnitude(long weight) {
    return Long.SIZE - Long.numberOfLeadingZeros(weight);
  }

  private Set<SenderQueue> setOf(SenderQueue queue) {
    return queue.futureWeight > 0 ? withGaps : runs.get(magnitude(queue.weight));
  }
}
