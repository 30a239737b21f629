package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import kestrel.protocol.Lineup;
import kestrel.protocol.wire.Wants;

/**
 * Which pooled transactions to ask the program about again. What blocks have touched goes first,
 * and a few of the rest take their turn, so a longer queue costs no more. Times are the pool's
 * steps. The pool's lock guards all but {@link #suspect}.
 */
final class Rechecks {
  /** Of those that cannot wait for their turn. */
  static final int MOST_URGENT = 8_192;

  static final int HEADS_BETWEEN_CHECKS = 3;

  /** Passing over a sender's later ones costs far less than a check. */
  static final int LOOKS_PER_CHECK = 16;

  /** Each is here once, and leaves with the pool. It guards itself. */
  private final SequencedSet<PooledTransaction> suspects = new LinkedHashSet<>();

  // Each has first those whose turn is next.
  private final Lineup<PooledTransaction> reports = new Lineup<>();
  private final Lineup<PooledTransaction> others = new Lineup<>();

  /** What was last checked before this step was checked on another chain, or by another program. */
  private long suspectBefore;

  void add(PooledTransaction entry) {
    entry.inRechecks = lineOf(entry).add(entry);
  }

  void remove(PooledTransaction entry) {
    lineOf(entry).remove(entry.inRechecks);
    synchronized (suspects) {
      suspects.remove(entry);
    }
  }

  /** Puts it first in line. */
  void suspect(PooledTransaction entry) {
    synchronized (suspects) {
      suspects.add(entry);
    }
  }

  void suspectAllBefore(long step) {
    suspectBefore = step;
  }

  /**
   * A sender's first transaction stands for the rest, since checking it also reads the account's
   * nonce.
   *
   * @param routine how many to take that are due only by their turn
   */
  Set<PooledTransaction> due(long now, int routine) {
    Set<PooledTransaction> due = new LinkedHashSet<>();
    synchronized (suspects) {
      while (due.size() < MOST_URGENT && !suspects.isEmpty()) {
        due.add(suspects.removeFirst());
      }
    }
    // A builder may suspect one that has just left.
    due.removeIf(suspect -> !suspect.isPooled());
    due.addAll(takeTurns(reports, now, MOST_URGENT));
    due.addAll(takeTurns(others, now, routine));
    return due;
  }

  private List<PooledTransaction> takeTurns(Lineup<PooledTransaction> line, long now, int most) {
    List<PooledTransaction> due = new ArrayList<>();
    int looks = Math.min(line.size(), LOOKS_PER_CHECK * most);
    for (; looks > 0 && due.size() < most; looks--) {
      PooledTransaction next = requireNonNull(line.oldest());
      line.remove(next.inRechecks);
      add(next);
      if (next.checkedAt < suspectBefore
          || (now - next.checkedAt >= HEADS_BETWEEN_CHECKS
              && next.queue.entries.firstKey() == next.nonce)) {
        due.add(next);
      }
    }
    return due;
  }

  private Lineup<PooledTransaction> lineOf(PooledTransaction entry) {
    return Wants.isReport(entry.priority) ? reports : others;
  }
}
