package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.engine.gossip.RecentTransactions.Entry;
import kestrel.protocol.Lineup;

/**
 * The pooled transactions that blocks have been slow to take. Most leave while they are still
 * fresh, and are never sorted.
 */
final class Leftovers {
  private static final int MAX_DOUBLINGS = 16;

  private static final Comparator<Entry> OLDEST_FIRST =
      Comparator.<Entry>comparingLong(entry -> entry.sinceMillis)
          .thenComparingLong(entry -> requireNonNull(entry.standing).number());

  private final Lineup<Entry> fresh = new Lineup<>();
  private final NavigableSet<Entry> ready = new TreeSet<>(OLDEST_FIRST);
  private final Set<Entry> withNoWayOut = new HashSet<>();

  /** By how often they have been offered again, since each time doubles the wait. */
  private final List<NavigableSet<Entry>> byRepeats =
      Stream.<NavigableSet<Entry>>generate(() -> new TreeSet<>(OLDEST_FIRST))
          .limit(MAX_DOUBLINGS + 1)
          .toList();

  /** It has just been pooled. */
  void add(Entry entry) {
    entry.inFresh = fresh.add(entry);
  }

  void remove(Entry entry) {
    if (entry.inFresh != null) {
      fresh.remove(entry.inFresh);
      entry.inFresh = null;
    } else {
      ready.remove(entry);
      withNoWayOut.remove(entry);
      lineOf(entry).remove(entry);
    }
  }

  /** For whatever may change how a pooled entry is sorted. */
  void change(Entry entry, Consumer<Entry> change) {
    if (entry.inFresh != null) {
      change.accept(entry);
    } else {
      remove(entry);
      change.accept(entry);
      sort(entry);
    }
  }

  /** What was pooled by then is fresh no longer. */
  void ageUntil(long millis) {
    while (fresh.oldest() instanceof Entry entry && entry.sinceMillis <= millis) {
      remove(entry);
      sort(entry);
    }
  }

  /**
   * A kept payment can come to be able to run long after its client or owner has gone (N13.1). What
   * gossip or a lost block brought is only queueing, as it is everywhere, until blocks have room.
   */
  boolean mayAnyHaveNoWayOut() {
    return !withNoWayOut.isEmpty();
  }

  /** The oldest of the ready ones that were pooled by then. */
  List<Entry> readySince(long millis, int most) {
    return ready.stream().takeWhile(entry -> entry.sinceMillis <= millis).limit(most).toList();
  }

  /**
   * Those that have waited for 1, 3, 7 and so on times this long, as often as they were repeated.
   */
  List<Entry> dueForRepeat(long nowMillis, long firstWaitMillis, int most) {
    List<Entry> due = new ArrayList<>();
    for (int repeats = 0; repeats <= MAX_DOUBLINGS; repeats++) {
      long pooledBy = nowMillis - ((2L << repeats) - 1) * firstWaitMillis;
      byRepeats.get(repeats).stream()
          .takeWhile(entry -> entry.sinceMillis <= pooledBy)
          .limit(most - due.size())
          .forEachOrdered(due::add);
    }
    return due;
  }

  private void sort(Entry entry) {
    lineOf(entry).add(entry);
    if (entry.isReady()) {
      ready.add(entry);
      if (entry.repeats > 0 || !(entry.isAbroad || entry.hasLeft)) {
        withNoWayOut.add(entry);
      }
    }
  }

  private NavigableSet<Entry> lineOf(Entry entry) {
    return byRepeats.get(Math.min(entry.repeats, MAX_DOUBLINGS));
  }
}
