package kestrel.execution.pool;

import static kestrel.execution.pool.ToyChain.from;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import kestrel.codec.Block;
import kestrel.codec.Transaction;
import org.junit.jupiter.api.Test;

class PoolTest {
  private final ToyChain chain = new ToyChain();
  private final Set<Transaction> gossiped = new LinkedHashSet<>();
  private final Pool pool =
      new Pool(
          chain,
          new Limits(8, 1 << 20, 4),
          chain.genesis,
          new Pool.Listener() {
            @Override
            public void added(Transaction transaction, boolean local) {
              gossiped.add(transaction);
            }

            @Override
            public void gone(Transaction transaction) {
              gossiped.remove(transaction);
            }
          });

  @Test
  void offersTheHighestTipFirstThenTheOldestAndKeepsNoncesRising() {
    offer(from(1, 0, 0), from(1, 1, 9), from(2, 0, 0), from(3, 0, 5));
    assertThat(pool.best(9))
        .containsExactly(from(3, 0, 5), from(1, 0, 0), from(1, 1, 9), from(2, 0, 0));
  }

  @Test
  void holdsATransactionBehindAGapUntilTheGapIsFilled() {
    List<Fate> fates = watch(from(1, 1, 0));
    assertThat(pool.best(9)).isEmpty();
    offer(from(1, 0, 0));
    assertThat(fates).containsExactly(new Fate.Future(), new Fate.Ready());
    assertThat(pool.nextNonce(ToyChain.account(1))).isEqualTo(2);
  }

  @Test
  void aBlockCanFillAGapWithATransactionThatWasNeverPooled() {
    offer(from(1, 1, 0));
    extend(from(1, 0, 0));
    assertThat(pool.best(9)).containsExactly(from(1, 1, 0));
  }

  @Test
  void onlyAHigherTipReplacesATransaction() {
    List<Fate> fates = watch(from(1, 0, 5));
    assertThat(pool.offer(from(1, 0, 4))).isEqualTo(new Admission.Outbid());
    offer(from(1, 0, 6));
    assertThat(fates).endsWith(new Fate.Usurped(from(1, 0, 6).hash()));
    assertThat(pool.best(9)).containsExactly(from(1, 0, 6));
    assertThat(gossiped).containsExactly(from(1, 0, 6));
  }

  @Test
  void aRefusalCarriesTheProgramsReason() {
    chain.broke.add(1);
    assertThat(pool.offer(from(1, 0, 0))).isEqualTo(new Admission.Refused("fee"));
  }

  @Test
  void oneSenderAndGapsEachGetOnlyPartOfThePool() {
    offer(from(1, 0, 0), from(1, 1, 0), from(1, 2, 0), from(1, 3, 0), from(2, 5, 0), from(3, 5, 0));
    assertThat(pool.offer(from(1, 4, 0))).isInstanceOf(Admission.Full.class);
    assertThat(pool.offer(from(4, 5, 0))).isInstanceOf(Admission.Full.class);
  }

  @Test
  void aFullPoolDropsTheCheapestOnlyForABetterOffer() {
    for (int sender = 1; sender <= 7; sender++) {
      offer(from(sender, 0, 2));
    }
    List<Fate> cheapest = watch(from(8, 0, 1));
    assertThat(pool.offer(from(9, 0, 1))).isInstanceOf(Admission.Full.class);
    offer(from(9, 0, 2));
    assertThat(cheapest).endsWith(new Fate.Dropped());
    assertThat(pool.size()).isEqualTo(8);
  }

  @Test
  void aTransactionOfAnAbandonedBlockReturnsAndIsFinalizedElsewhere() {
    List<Fate> fates = watch(from(1, 0, 0));
    Block lost = extend(from(1, 0, 0));
    pool.retract(lost, chain.genesis);
    extend();
    assertThat(pool.best(9)).containsExactly(from(1, 0, 0));
    Block won = extend(from(1, 0, 0));
    pool.finalized(won.header());
    assertThat(fates)
        .containsExactly(
            new Fate.Ready(),
            new Fate.InBlock(lost.hash()),
            new Fate.Retracted(lost.hash()),
            new Fate.Ready(),
            new Fate.InBlock(won.hash()),
            new Fate.Finalized(won.hash()));
    assertThat(gossiped).isEmpty();
  }

  @Test
  void afterAReorgARefusedTransactionWaitsForWhatFundsIt() {
    pool.retract(extend(from(1, 0, 0)), chain.genesis);
    chain.broke.add(1);
    extend();
    chain.broke.clear();
    extend();
    assertThat(pool.best(9)).containsExactly(from(1, 0, 0));
  }

  @Test
  void anUpgradeHasEveryTransactionCheckedAgain() {
    offer(from(1, 0, 0));
    List<Fate> second = watch(from(1, 1, 0));
    chain.broke.add(1);
    pool.suspectAll();
    pool.check();
    assertThat(second).endsWith(new Fate.Invalid());
    assertThat(pool.size()).isZero();
  }

  @Test
  void aTransactionWhoseNonceARivalUsedIsInvalid() {
    List<Fate> fates = watch(from(1, 0, 0));
    extend(from(1, 0, 7));
    extend();
    extend();
    assertThat(fates).endsWith(new Fate.Invalid());
  }

  @Test
  void submittingAFinalizedTransactionAgainSaysWhereItIs() {
    Block block = extend(from(1, 0, 0));
    pool.finalized(block.header());
    assertThat(watch(from(1, 0, 0)))
        .containsExactly(new Fate.InBlock(block.hash()), new Fate.Finalized(block.hash()));
  }

  private void offer(Transaction... transactions) {
    for (Transaction transaction : transactions) {
      assertThat(pool.offer(transaction)).isEqualTo(new Admission.Added());
    }
  }

  private List<Fate> watch(Transaction transaction) {
    List<Fate> fates = new ArrayList<>();
    pool.submit(transaction, fates::add);
    return fates;
  }

  private Block extend(Transaction... transactions) {
    Block block = chain.child(pool.head(), transactions);
    pool.enact(block);
    pool.check();
    return block;
  }
}
