package kestrel.txpool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;

/** A pool on a {@link ToyChain}, and the moves that tests make with it. */
abstract class PoolFixture implements TransactionPool.Listener {
  /** As on the fast preset. */
  static final int ROUTINE = 500;

  final ToyChain chain = new ToyChain();
  final Set<Transaction> gossiped = new LinkedHashSet<>();
  final List<SubmitResult> refusals = new ArrayList<>();
  final TransactionPool pool;
  final Resubmitter resubmitter;

  long wallMillis;

  PoolFixture(PoolLimits limits) {
    pool = newPool(limits, chain.genesis);
    resubmitter = new Resubmitter(pool, chain::use, ROUTINE);
  }

  final TransactionPool newPool(PoolLimits limits, Header finalized) {
    WaitLimit waitLimit =
        new WaitLimit(chain.genesis.params(), () -> wallMillis, limits.boundsWait());
    return new TransactionPool(chain, limits, waitLimit, finalized, this);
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

  List<Transaction> candidates() {
    return pool.candidates(pool.head(), 999, Set.of()).nextBatch();
  }

  long nextNonceOf(int sender) {
    NextNonce next = pool.nextNonce(ToyChain.account(sender), 0);
    assertThat(next.isFree()).as("that a nonce is given").isTrue();
    return next.nonce();
  }

  void assertNonceIsHeld(int sender, long nonce) {
    assertThat(pool.nextNonce(ToyChain.account(sender), 0)).isEqualTo(new NextNonce(nonce, false));
  }

  void offer(Transaction... transactions) {
    for (Transaction transaction : transactions) {
      assertThat(pool.offer(transaction)).isEqualTo(new SubmitResult.Added());
    }
  }

  List<TransactionStatus> watch(Transaction transaction) {
    List<TransactionStatus> fates = new ArrayList<>();
    pool.accept(transaction, "client", fates::add);
    return fates;
  }

  Block extend(Transaction... transactions) {
    Block block = chain.child(pool.head(), transactions);
    pool.enact(block);
    pool.check(ROUTINE);
    resubmitter.run();
    return block;
  }

  void finalize(Block block) {
    pool.finalized(block.header());
    resubmitter.run();
  }

  void restore(Transaction... transactions) {
    pool.restore(Stream.of(transactions).map(SavedTransaction::unclaimed).toList());
  }

  void finalizeEmptyBlocks(int count) {
    for (int i = 0; i < count; i++) {
      finalize(extend());
    }
  }
}
