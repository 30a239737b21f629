package kestrel.execution.speculation;

import java.util.Iterator;
import java.util.List;
import kestrel.protocol.block.Transaction;

/** What one block is built from (X5). */
public interface Candidates {
  /** The next to try, in order. Empty when there are no more. */
  List<Transaction> nextBatch();

  /** The same, when only so many are wanted for now. More may be given. */
  default List<Transaction> nextBatch(int wanted) {
    return nextBatch();
  }

  /** How many the block may take, if that is fewer than the chain allows (N13). */
  default int limit() {
    return Integer.MAX_VALUE;
  }

  /** About how many the block will take. */
  default int expected() {
    return 0;
  }

  /** Whether a block whose end fails keeps as many as fit, and not just half (X5). */
  default boolean keepsMost() {
    return false;
  }

  /** Hears that the builder has put one more in the block. */
  default void taken() {}

  /** Hears that the builder tried one and left it out. */
  default void leftOut(Transaction transaction) {}

  /** Whether one is no longer worth trying, given those left out. Any thread may ask. */
  default boolean isPassedOver(Transaction transaction) {
    return false;
  }

  /** Candidates that are each tried, whatever became of the others. */
  static Candidates of(List<Transaction> transactions) {
    return of(transactions, Integer.MAX_VALUE);
  }

  static Candidates of(List<Transaction> transactions, int limit) {
    Iterator<List<Transaction>> once = List.of(transactions).iterator();
    return new Candidates() {
      @Override
      public List<Transaction> nextBatch() {
        return once.hasNext() ? once.next() : List.of();
      }

      @Override
      public int limit() {
        return limit;
      }

      @Override
      public int expected() {
        return transactions.size();
      }
    };
  }
}
