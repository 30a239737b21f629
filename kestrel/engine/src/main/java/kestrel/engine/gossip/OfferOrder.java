package kestrel.engine.gossip;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.stream.Stream;
import kestrel.engine.gossip.RecentTransactions.Entry;

/**
 * The order in which transactions are offered when not all can be (N9).
 *
 * <p>Every other place goes to the highest priority, so a payment that outbids a flood spreads at
 * once, and among equals to the oldest, so a busy sender's do not wait for ever. The rest go to
 * senders in turn, because a long run of high tips may never be paid (X11).
 */
final class OfferOrder {
  private static final Comparator<Entry> IN_TURN = Comparator.comparingLong(Entry::ahead);
  private static final Comparator<Entry> BY_PRIORITY =
      (first, second) -> Long.compareUnsigned(second.priority(), first.priority());

  /** The best of some entries in each of the two orders. */
  record Front(long priority, long ahead) {
    static Front of(Entry entry) {
      return new Front(entry.priority(), entry.ahead());
    }

    Front with(Front other) {
      boolean isHigher = Long.compareUnsigned(other.priority, priority) > 0;
      return new Front(isHigher ? other.priority : priority, Math.min(ahead, other.ahead));
    }

    /** Whether the entry would go before them in neither order. */
    boolean hides(Entry entry) {
      return Long.compareUnsigned(entry.priority(), priority) <= 0 && entry.ahead() >= ahead;
    }
  }

  /**
   * Keeps, of however many it is shown, those that can be among the first few. Most cost one
   * comparison in each order, and only what is kept is sorted.
   */
  static final class Shortlist {
    private record Shown(Entry entry, long priority, long ahead, int place) {}

    private final int most;

    // Each has its worst on top.
    private final PriorityQueue<Shown> inTurn =
        new PriorityQueue<>(
            Comparator.comparingLong(Shown::ahead).thenComparingInt(Shown::place).reversed());
    private final PriorityQueue<Shown> byPriority =
        new PriorityQueue<>(
            Comparator.<Shown>comparingLong(each -> each.priority ^ Long.MIN_VALUE)
                .thenComparingInt(each -> -each.place));
    private int shown;

    Shortlist(int most) {
      this.most = most;
    }

    void show(Entry entry) {
      int place = shown++;
      if (place < most || entry.ahead() < inTurn.element().ahead) {
        keep(inTurn, entry, place);
      }
      if (place < most
          || Long.compareUnsigned(entry.priority(), byPriority.element().priority) > 0) {
        keep(byPriority, entry, place);
      }
    }

    /** It begins as the order of all that were shown does, for at least the first few. */
    List<Entry> ordered() {
      return of(
          Stream.concat(inTurn.stream(), byPriority.stream())
              .sorted(Comparator.comparingInt(Shown::place))
              .map(Shown::entry)
              .distinct()
              .toList());
    }

    private void keep(PriorityQueue<Shown> best, Entry entry, int place) {
      best.add(new Shown(entry, entry.priority(), entry.ahead(), place));
      if (best.size() > most) {
        best.remove();
      }
    }
  }

  private OfferOrder() {}

  /** The entries come in the order in which they became ready, which is kept among equals. */
  static List<Entry> of(Collection<Entry> entries) {
    List<Entry> inTurn = entries.stream().sorted(IN_TURN).toList();
    List<Entry> byPriority = entries.stream().sorted(BY_PRIORITY).toList();
    SequencedSet<Entry> merged = LinkedHashSet.newLinkedHashSet(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      merged.add(byPriority.get(i));
      merged.add(inTurn.get(i));
    }
    return List.copyOf(merged);
  }
}
