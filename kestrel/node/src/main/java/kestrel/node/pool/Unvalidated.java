package kestrel.node.pool;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import kestrel.chain.BlockImporter;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.store.api.StateGone;

/** The peers' transactions that a lazy node holds (N9). Any thread may call. */
final class Unvalidated {
  /** What it does with each meanwhile. */
  private enum Preparation {
    NOTHING,
    SIGNATURE,
    TRIAL
  }

  private static final Preparation PREPARATION =
      Preparation.valueOf(System.getProperty("kestrel.lazy", "TRIAL"));

  private final BlockImporter importer;
  private final long mostSlots;
  private final int most;

  /** With the slot of the head when each came. */
  private final SequencedMap<Transaction, Long> held = new LinkedHashMap<>();

  Unvalidated(BlockImporter importer, long mostSlots, int most) {
    this.importer = importer;
    this.mostSlots = mostSlots;
    this.most = most;
  }

  /**
   * @param isHeadLatest false if a block is on its way, after which a trial would be made again
   */
  void hold(List<Transaction> transactions, Header head, boolean isHeadLatest) {
    synchronized (this) {
      transactions.forEach(each -> held.put(each, head.slot()));
    }
    try {
      if (PREPARATION == Preparation.SIGNATURE) {
        importer.validateForLater(head, transactions);
      } else if (PREPARATION == Preparation.TRIAL && isHeadLatest) {
        importer.tryAhead(head, transactions);
      }
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
    }
  }

  synchronized void remove(Transaction transaction) {
    held.remove(transaction);
  }

  void tryAgain(Header head) {
    List<Transaction> all;
    synchronized (this) {
      all = List.copyOf(held.keySet());
    }
    try {
      if (PREPARATION == Preparation.TRIAL && !all.isEmpty()) {
        importer.tryAhead(head, all);
      }
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
    }
  }

  /** Those that must now be validated, in the order of their arrival. */
  synchronized List<Transaction> takeDue(boolean isLazy, Header head) {
    List<Transaction> due = new ArrayList<>();
    while (!held.isEmpty()
        && (!isLazy
            || held.size() > most
            || held.firstEntry().getValue() < head.slot() - mostSlots)) {
      due.add(held.pollFirstEntry().getKey());
    }
    return due;
  }
}
