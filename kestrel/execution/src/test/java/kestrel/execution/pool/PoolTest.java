package kestrel.execution.pool;

import static kestrel.execution.pool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.codec.Block;
import org.junit.jupiter.api.Test;

class PoolTest extends PoolFixture {
  PoolTest() {
    super(new Limits(8, 1 << 20, 4));
  }

  @Test
  void offersTheHighestTipFirstThenSendersInTurnAndKeepsNoncesRising() {
    offer(
        sentBy(1, 0, 0),
        sentBy(1, 1, 9),
        sentBy(1, 2, 0),
        sentBy(2, 0, 0),
        sentBy(2, 1, 0),
        sentBy(3, 0, 5));
    assertThat(candidates())
        .containsExactly(
            sentBy(3, 0, 5),
            sentBy(1, 0, 0),
            sentBy(1, 1, 9),
            sentBy(2, 0, 0),
            sentBy(2, 1, 0),
            sentBy(1, 2, 0));
  }

  @Test
  void holdsATransactionBehindAGapUntilTheGapIsFilled() {
    List<Fate> fates = watch(sentBy(1, 1, 0));
    assertThat(candidates()).isEmpty();
    offer(sentBy(1, 0, 0));
    assertThat(fates).containsExactly(new Fate.Future(), new Fate.Ready());
    assertThat(pool.nextNonce(ToyChain.account(1))).isEqualTo(2);
  }

  @Test
  void aBlockCanFillAGapWithATransactionThatWasNeverPooled() {
    offer(sentBy(1, 1, 0));
    extend(sentBy(1, 0, 0));
    assertThat(candidates()).containsExactly(sentBy(1, 1, 0));
  }

  @Test
  void onlyAHigherTipReplacesATransaction() {
    List<Fate> fates = watch(sentBy(1, 0, 5));
    assertThat(pool.offer(sentBy(1, 0, 4))).isEqualTo(new Admission.Outbid(BigInteger.valueOf(6)));
    offer(sentBy(1, 0, 6));
    assertThat(fates).endsWith(new Fate.Usurped(sentBy(1, 0, 6).hash()));
    assertThat(candidates()).containsExactly(sentBy(1, 0, 6));
    assertThat(gossiped).containsExactly(sentBy(1, 0, 6));
  }

  @Test
  void aRefusalCarriesTheProgramsReason() {
    chain.broke.add(1);
    assertThat(pool.offer(sentBy(1, 0, 0))).isEqualTo(new Admission.Refused("fee"));
  }

  @Test
  void oneSenderAndGapsEachGetOnlyPartOfThePool() {
    offer(
        sentBy(1, 0, 0),
        sentBy(1, 1, 0),
        sentBy(1, 2, 0),
        sentBy(1, 3, 0),
        sentBy(2, 5, 0),
        sentBy(3, 5, 0));
    assertThat(pool.offer(sentBy(1, 4, 0))).isInstanceOf(Admission.Full.class);
    assertThat(pool.offer(sentBy(4, 5, 0))).isInstanceOf(Admission.Full.class);
  }

  @Test
  void aFullPoolDropsTheCheapestOnlyForABetterOffer() {
    for (int sender = 1; sender <= 7; sender++) {
      offer(sentBy(sender, 0, 2));
    }
    List<Fate> cheapest = watch(sentBy(8, 0, 1));
    assertThat(pool.offer(sentBy(9, 0, 1))).isInstanceOf(Admission.Full.class);
    offer(sentBy(9, 0, 2));
    assertThat(cheapest).endsWith(new Fate.Dropped());
    assertThat(pool.size()).isEqualTo(8);
  }

  @Test
  void nobodyIsLeftWatchingAPoolThatWillFinalizeNothingMore() {
    List<Fate> before = watch(sentBy(1, 0, 0));
    pool.dismissWatchers();
    assertThat(before).containsExactly(new Fate.Ready(), new Fate.Dropped());
    assertThat(watch(sentBy(2, 0, 0))).containsExactly(new Fate.Dropped());
  }

  @Test
  void aTransactionOfAnAbandonedBlockReturnsAndIsFinalizedElsewhere() {
    List<Fate> fates = watch(sentBy(1, 0, 0));
    Block lost = extend(sentBy(1, 0, 0));
    pool.retract(lost, chain.genesis);
    extend();
    assertThat(candidates()).containsExactly(sentBy(1, 0, 0));
    Block won = extend(sentBy(1, 0, 0));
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
    pool.retract(extend(sentBy(1, 0, 0)), chain.genesis);
    chain.broke.add(1);
    extend();
    chain.broke.clear();
    extend();
    assertThat(candidates()).containsExactly(sentBy(1, 0, 0));
  }

  @Test
  void afterADeepReorgARefusedTransactionWaitsOnlyWhileOthersAreComingBack() {
    List<Fate> fates = watch(sentBy(2, 0, 0));
    List<Block> lost = new ArrayList<>(List.of(extend(sentBy(1, 0, 0), sentBy(2, 0, 0))));
    while (lost.size() < 50) {
      lost.add(extend());
    }
    while (!lost.isEmpty()) {
      pool.retract(lost.removeLast(), lost.isEmpty() ? chain.genesis : lost.getLast().header());
    }
    chain.broke.add(2);
    IntStream.range(0, 20).forEach(_ -> extend());
    assertThat(fates).last().isInstanceOf(Fate.Retracted.class);

    extend(sentBy(1, 0, 0));
    IntStream.range(0, 6).forEach(_ -> extend());
    assertThat(fates).endsWith(new Fate.Dropped());
  }

  @Test
  void anUpgradeHasEveryTransactionCheckedAgain() {
    offer(sentBy(1, 0, 0));
    List<Fate> second = watch(sentBy(1, 1, 0));
    chain.broke.add(1);
    pool.suspectAll();
    pool.check();
    assertThat(second).endsWith(new Fate.Dropped());
    assertThat(pool.size()).isZero();
  }

  @Test
  void submittingAFinalizedTransactionAgainSaysWhereItIs() {
    Block block = extend(sentBy(1, 0, 0));
    pool.finalized(block.header());
    assertThat(watch(sentBy(1, 0, 0)))
        .containsExactly(new Fate.InBlock(block.hash()), new Fate.Finalized(block.hash()));
  }
}
