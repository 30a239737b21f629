package kestrel.execution.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import kestrel.codec.Block;
import kestrel.codec.Transaction;

/** A pool on a {@link ToyChain}, and the moves that tests make with it. */
abstract class PoolFixture implements Pool.Listener {
  final ToyChain chain = new ToyChain();
  final Set<Transaction> gossiped = new LinkedHashSet<>();
  final List<Admission> refusals = new ArrayList<>();
  final Pool pool;

  PoolFixture(Limits limits) {
    pool = new Pool(chain, limits, chain.genesis, this);
  }

  @Override
  public void added(Transaction transaction, boolean local) {
    gossiped.add(transaction);
  }

  @Override
  public void gone(Transaction transaction) {
    gossiped.remove(transaction);
  }

  @Override
  public void refused(Admission admission) {
    refusals.add(admission);
  }

  List<Transaction> candidates() {
    return pool.candidates(pool.head(), 999).nextBatch();
  }

  void offer(Transaction... transactions) {
    for (Transaction transaction : transactions) {
      assertThat(pool.offer(transaction)).isEqualTo(new Admission.Added());
    }
  }

  List<Fate> watch(Transaction transaction) {
    List<Fate> fates = new ArrayList<>();
    pool.submit(transaction, fates::add);
    return fates;
  }

  Block extend(Transaction... transactions) {
    Block block = chain.child(pool.head(), transactions);
    pool.enact(block);
    pool.check();
    return block;
  }
}
