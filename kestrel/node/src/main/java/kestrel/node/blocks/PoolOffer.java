package kestrel.node.blocks;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.chain.RecentBlockCache;
import kestrel.engine.api.Effect;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.Selection;
import kestrel.txpool.TransactionPool;

/**
 * The pool's candidates, without those in a parent that the pool has yet to follow. A parent that
 * comes late is built on at once, and each of its transactions would be run only to be refused.
 */
record PoolOffer(Candidates pooled, Set<Transaction> inParent) implements Candidates {
  static Candidates of(
      TransactionPool pool, RecentBlockCache blocks, Effect.Build order, Selection pooled) {
    boolean isFollowed = pool.head().equals(order.parent());
    return !isFollowed && blocks.block(order.parent().hash()) instanceof Block parent
        ? new PoolOffer(pooled, new HashSet<>(parent.body().transactions()))
        : pooled;
  }

  @Override
  public List<Transaction> nextBatch() {
    return nextBatch(Integer.MAX_VALUE);
  }

  @Override
  public List<Transaction> nextBatch(int wanted) {
    while (true) {
      List<Transaction> batch = pooled.nextBatch(wanted);
      List<Transaction> open = batch.stream().filter(each -> !inParent.contains(each)).toList();
      if (batch.isEmpty() || !open.isEmpty()) {
        return open;
      }
    }
  }

  @Override
  public int limit() {
    return pooled.limit();
  }

  @Override
  public int expected() {
    return pooled.expected();
  }

  @Override
  public boolean keepsMost() {
    return pooled.keepsMost();
  }

  @Override
  public void taken() {
    pooled.taken();
  }

  @Override
  public void leftOut(Transaction transaction) {
    pooled.leftOut(transaction);
  }

  @Override
  public boolean isPassedOver(Transaction transaction) {
    return pooled.isPassedOver(transaction);
  }
}
