package kestrel.txpool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;

/** A pool on a {@link ToyChain}, and the moves that tests make with it. */
public abstract class PoolFixture implements TransactionPool.Listener {
  /** As on the fast preset. */
  protected static final int ROUTINE = 500;

  protected final ToyChain chain = new ToyChain();
  protected final Set<Transaction> gossiped = new LinkedHashSet<>();
  protected final List<SubmitResult> refusals = new ArrayList<>();
  protected final TransactionPool pool;

  @SuppressWarnings("this-escape") // The pool only stores its listener.
  protected PoolFixture(PoolLimits limits) {
    pool = newPool(limits, chain.genesis);
  }

  protected final TransactionPool newPool(PoolLimits limits, Header finalized) {
    return new TransactionPool(chain, limits, finalized, this);
  }

  @Override
  public void ranked(RankedTransaction ranked, boolean local) {
    gossiped.add(ranked.transaction());
  }

  @Override
  public void gone(Transaction transaction) {
    gossiped.remove(transaction);
  }

  @Override
  public void refused(SubmitResult admission) {
    refusals.add(admission);
  }

  @Override
  public void headLost() {}

  protected List<Transaction> candidates() {
    return pool.candidates(pool.head(), 999, Set.of()).nextBatch();
  }

  protected void offer(Transaction... transactions) {
    for (Transaction transaction : transactions) {
      assertThat(pool.offer(transaction)).isEqualTo(new SubmitResult.Added());
    }
  }

  protected Block extend(Transaction... transactions) {
    Block block = chain.child(pool.head(), transactions);
    pool.enact(block);
    pool.check(ROUTINE);
    return block;
  }
}
