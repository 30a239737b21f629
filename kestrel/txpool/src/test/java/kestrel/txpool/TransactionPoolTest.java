package kestrel.txpool;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.block.Block;
import org.junit.jupiter.api.Test;

class TransactionPoolTest extends PoolFixture {
  TransactionPoolTest() {
    super(new PoolLimits(8, 1 << 20, 4));
  }

  @Test
  void offersTheHighestTipFirstAndKeepsNoncesRising() {
    offer(sentBy(1, 0, 1), sentBy(1, 1, 9), sentBy(1, 2, 1), sentBy(2, 0, 0), sentBy(3, 0, 5));
    assertThat(candidates())
        .containsExactly(
            sentBy(3, 0, 5), sentBy(1, 0, 1), sentBy(1, 1, 9), sentBy(1, 2, 1), sentBy(2, 0, 0));
  }

  @Test
  void equalsGoInTurnToTheOldestAndToTheSenderThatHoldsFewest() {
    offer(sentBy(1, 0, 0), sentBy(1, 1, 0), sentBy(1, 2, 0), sentBy(1, 3, 0));
    offer(sentBy(2, 0, 0), sentBy(2, 1, 0), sentBy(3, 0, 0));
    assertThat(candidates())
        .containsExactly(
            sentBy(1, 0, 0),
            sentBy(3, 0, 0),
            sentBy(1, 1, 0),
            sentBy(2, 0, 0),
            sentBy(1, 2, 0),
            sentBy(2, 1, 0),
            sentBy(1, 3, 0));
  }

  @Test
  void whatWasExpectedIsAskedAboutAgainOnlyAtAnotherHead() {
    pool.expect(List.of(sentBy(1, 0, 0), sentBy(2, 0, 0)));
    chain.broke.addAll(List.of(1, 2));
    offer(sentBy(1, 0, 0));
    extend();
    assertThat(pool.offer(sentBy(2, 0, 0))).isEqualTo(new SubmitResult.Refused("fee"));
  }

  @Test
  void holdsATransactionBehindAGapUntilTheGapIsFilled() {
    List<TransactionStatus> fates = watch(sentBy(1, 1, 0));
    assertThat(candidates()).isEmpty();
    offer(sentBy(1, 0, 0));
    assertThat(fates)
        .containsExactly(new TransactionStatus.Future(), new TransactionStatus.Ready());
    assertThat(nextNonceOf(1)).isEqualTo(2);
  }

  @Test
  void aBlockCanFillAGapWithATransactionThatWasNeverPooled() {
    offer(sentBy(1, 1, 0));
    extend(sentBy(1, 0, 0));
    assertThat(candidates()).containsExactly(sentBy(1, 1, 0));
  }

  @Test
  void onlyAHigherTipReplacesATransaction() {
    List<TransactionStatus> fates = watch(sentBy(1, 0, 5));
    assertThat(pool.offer(sentBy(1, 0, 4)))
        .isEqualTo(new SubmitResult.Outbid(BigInteger.valueOf(6 * Tips.MIN_RAISE)));
    chain.date = 50;
    assertThat(pool.accept(sentBy(1, 0, 5, 4), "client", null))
        .isInstanceOf(SubmitResult.Outbid.class);
    chain.date = 0;
    offer(sentBy(1, 0, 6));
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    assertThat(candidates()).containsExactly(sentBy(1, 0, 6));
    assertThat(gossiped).containsExactly(sentBy(1, 0, 6));
  }

  @Test
  void nobodyCanUndoAReplacementBySendingAnEarlierOneAgain() {
    offer(sentBy(1, 0, 0), sentBy(1, 0, 1));
    List<TransactionStatus> fates = watch(sentBy(1, 0, 3));
    chain.date = 50;
    assertThat(pool.offer(sentBy(1, 0, 0))).isInstanceOf(SubmitResult.Outbid.class);
    assertThat(pool.accept(sentBy(1, 0, 1), "stranger", null))
        .isInstanceOf(SubmitResult.Outbid.class);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    assertThat(candidates()).containsExactly(sentBy(1, 0, 3));
  }

  @Test
  void aRefusalCarriesTheProgramsReason() {
    chain.broke.add(1);
    assertThat(pool.offer(sentBy(1, 0, 0))).isEqualTo(new SubmitResult.Refused("fee"));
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
    assertThat(pool.offer(sentBy(1, 4, 0))).isInstanceOf(SubmitResult.Full.class);
    assertThat(pool.offer(sentBy(4, 5, 0))).isInstanceOf(SubmitResult.Full.class);
  }

  @Test
  void aFullPoolDropsTheCheapestOnlyForABetterOffer() {
    for (int sender = 1; sender <= 7; sender++) {
      offer(sentBy(sender, 0, 2));
    }
    offer(sentBy(8, 0, 1));
    assertThat(pool.offer(sentBy(9, 0, 1))).isInstanceOf(SubmitResult.Full.class);
    offer(sentBy(9, 0, 2));
    assertThat(gossiped).doesNotContain(sentBy(8, 0, 1));
    assertThat(pool.size()).isEqualTo(8);
  }

  @Test
  void nobodyIsLeftWatchingAPoolThatWillFinalizeNothingMore() {
    List<TransactionStatus> before = watch(sentBy(1, 0, 0));
    pool.dismissWatchers();
    assertThat(before)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Dropped());
    assertThat(watch(sentBy(2, 0, 0))).containsExactly(new TransactionStatus.Dropped());
  }

  @Test
  void aTransactionOfAnAbandonedBlockReturnsAndIsFinalizedElsewhere() {
    List<TransactionStatus> fates = watch(sentBy(1, 0, 0));
    Block lost = extend(sentBy(1, 0, 0));
    pool.retract(lost, chain.genesis);
    extend();
    assertThat(candidates()).containsExactly(sentBy(1, 0, 0));
    Block won = extend(sentBy(1, 0, 0));
    pool.finalized(won.header());
    assertThat(fates)
        .containsExactly(
            new TransactionStatus.Ready(),
            new TransactionStatus.InBlock(lost.hash()),
            new TransactionStatus.Retracted(lost.hash()),
            new TransactionStatus.Ready(),
            new TransactionStatus.InBlock(won.hash()),
            new TransactionStatus.Finalized(won.hash()));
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
    List<Block> lost =
        new ArrayList<>(List.of(extend(sentBy(1, 0, 0), sentBy(2, 0, 0), sentBy(3, 0, 0))));
    while (lost.size() < 50) {
      lost.add(extend());
    }
    while (!lost.isEmpty()) {
      pool.retract(lost.removeLast(), lost.isEmpty() ? chain.genesis : lost.getLast().header());
    }
    chain.broke.addAll(List.of(2, 3));
    IntStream.range(0, 20).forEach(_ -> extend());
    chain.broke.remove(2);
    extend();
    assertThat(candidates()).contains(sentBy(2, 0, 0));

    extend(sentBy(1, 0, 0), sentBy(2, 0, 0));
    IntStream.range(0, 6).forEach(_ -> extend());
    chain.broke.remove(3);
    extend();
    assertThat(candidates()).isEmpty();
  }

  @Test
  void anUpgradeHasEveryTransactionCheckedAgain() {
    offer(sentBy(1, 0, 0));
    offer(sentBy(1, 1, 0));
    chain.broke.add(1);
    pool.suspectAll();
    pool.check(ROUTINE);
    assertThat(gossiped).isEmpty();
    assertThat(pool.size()).isZero();
  }

  @Test
  void submittingAFinalizedTransactionAgainSaysWhereItIs() {
    Block block = extend(sentBy(1, 0, 0));
    pool.finalized(block.header());
    assertThat(watch(sentBy(1, 0, 0)))
        .containsExactly(
            new TransactionStatus.InBlock(block.hash()),
            new TransactionStatus.Finalized(block.hash()));
  }
}
