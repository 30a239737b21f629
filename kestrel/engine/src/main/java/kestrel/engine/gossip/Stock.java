package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.NavigableSet;
import kestrel.engine.gossip.RecentTransactions.Entry;
import kestrel.protocol.Lineup;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.wire.LastPlaces;
import kestrel.protocol.wire.Wants;

/**
 * What is pooled, best first, for offering it (N9) and for saying what more is wanted (N13). Votes
 * wait for this thread, so no question costs more for a longer pool.
 */
final class Stock {
  /** A newcomer would overtake what has more than this ahead of it, since it holds fewer (X11). */
  private static final int SHALLOW = 4;

  /** Sorting so many takes a few milliseconds. A pool with no backlog seldom has more. */
  private static final int MOST_UNSORTED = 16_384;

  private static final Comparator<Standing> FOR_LAST_PLACES =
      Comparator.<Standing>comparingLong(each -> -rankForLastPlaces(each))
          .thenComparingLong(Standing::number);

  private final Lineup<Standing> all = new Lineup<>();
  private final Lineup<Standing>.Order byPriority =
      all.orderBy(Standing.BY_PRIORITY, MOST_UNSORTED);
  private final Lineup<Standing>.Order inTurn = all.orderBy(Standing.IN_TURN, MOST_UNSORTED);
  private final Lineup<Standing>.Order forLastPlaces = all.orderBy(FOR_LAST_PLACES, MOST_UNSORTED);
  private int ready;
  private int shallow;

  /** It goes behind its equals, even if it was pooled already. */
  void rank(Entry entry, RankedTransaction rank) {
    if (entry.standing != null) {
      remove(entry);
    }
    Standing standing =
        new Standing(entry, rank.priority(), rank.ahead(), rank.isReady(), all.added());
    entry.standing = standing;
    entry.inStock = all.add(standing);
    count(standing, 1);
  }

  void remove(Entry entry) {
    all.remove(requireNonNull(entry.inStock));
    count(requireNonNull(entry.standing), -1);
    entry.standing = null;
    entry.inStock = null;
  }

  NavigableSet<Standing> byPriority() {
    return byPriority.sorted();
  }

  NavigableSet<Standing> inTurn() {
    return inTurn.sorted();
  }

  /** This and all that follows leaves out reports, which are always wanted. */
  int ready() {
    return ready;
  }

  /** How many of the ready ones have only a few of their sender's ahead of them. */
  int shallow() {
    return shallow;
  }

  /** Of the ready one in this place from the top, or 0 if there are fewer. */
  long priorityAt(int place) {
    if (ready < place) {
      return 0;
    }
    var each = byPriority().tailSet(Standing.firstWith(Wants.REPORT_PRIORITY - 1), true).iterator();
    for (int i = 1; i < place; i++) {
      each.next();
    }
    return each.next().priority();
  }

  /**
   * Whether the last places among so many could be filled with shallow ones that rank below the one
   * in that place, but would go before it there.
   */
  boolean fillsLastPlaces(int places) {
    long priority = priorityAt(places);
    int wanted = LastPlaces.among(places) + 1;
    if (priority == 0) {
      return false;
    }
    int found = 0;
    int looks = places + wanted;
    for (Standing each : forLastPlaces.sorted()) {
      if (looks-- == 0 || rankForLastPlaces(each) < LastPlaces.rankOf(priority + 1)) {
        return false;
      }
      if (each.priority() < priority && ++found == wanted) {
        return true;
      }
    }
    return false;
  }

  private void count(Standing standing, int by) {
    ready += isCounted(standing) ? by : 0;
    shallow += isShallow(standing) ? by : 0;
  }

  private static boolean isCounted(Standing standing) {
    return standing.isReady() && !Wants.isReport(standing.priority());
  }

  private static boolean isShallow(Standing standing) {
    return isCounted(standing) && standing.ahead() < SHALLOW;
  }

  private static long rankForLastPlaces(Standing standing) {
    return isShallow(standing) ? LastPlaces.rankOf(standing.priority()) : -1;
  }
}
