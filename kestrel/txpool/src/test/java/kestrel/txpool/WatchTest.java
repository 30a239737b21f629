package kestrel.txpool;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import org.junit.jupiter.api.Test;

/** R2: how a watch ends. */
class WatchTest extends PoolFixture {
  private final Transaction own = sentBy(1, 0, 0);
  private final Transaction rival = sentBy(1, 0, 7);

  WatchTest() {
    super(new PoolLimits(8, 1 << 20, 4));
  }

  @Test
  void aTransactionWhoseRetractedBlockIsLostIsDropped() {
    List<TransactionStatus> fates = watch(own);
    Block block = extend(own);
    pool.retractLost(block.header(), chain.genesis);
    assertThat(fates)
        .endsWith(new TransactionStatus.Retracted(block.hash()), new TransactionStatus.Dropped());
  }

  @Test
  void invalidWaitsUntilTheRivalIsFinalized() {
    List<TransactionStatus> fates = watch(own);
    Block before = extend();
    List<Block> since = List.of(extend(rival), extend(), extend(), extend());
    pool.finalized(before.header());
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    assertThat(candidates()).isEmpty();

    since.forEach(block -> pool.finalized(block.header()));
    assertThat(fates)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Invalid());
  }

  @Test
  void invalidComesAtOnceIfTheRivalIsNoticedOnlyWhenItIsFinal() {
    List<TransactionStatus> fates = watch(own);
    pool.finalized(extend(rival).header());
    pool.offer(sentBy(1, 1, 0));
    assertThat(fates)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Invalid());
  }

  @Test
  void aTransactionComesBackWhenItsRivalIsRetracted() {
    List<TransactionStatus> fates = watch(own);
    Block lost = extend(sentBy(1, 0, 0, 4));
    pool.offer(sentBy(1, 1, 0));
    pool.retract(lost, chain.genesis);
    Block won = extend(own);
    pool.finalized(won.header());
    assertThat(fates)
        .containsExactly(
            new TransactionStatus.Ready(),
            new TransactionStatus.InBlock(won.hash()),
            new TransactionStatus.Finalized(won.hash()));
  }

  @Test
  void aTransactionIsOnOfferAgainWhenItsRivalIsRetracted() {
    Transaction dearer = sentBy(1, 0, 9);
    watch(dearer);
    Block lost = extend(rival);
    pool.offer(sentBy(1, 1, 0));
    assertThat(candidates()).doesNotContain(dearer);

    pool.retract(lost, chain.genesis);
    extend();
    assertThat(candidates()).hasSize(2).startsWith(dearer);
  }

  @Test
  void theWatchOutlastsAnyWaitForTheForkOfARival() {
    List<TransactionStatus> fates = watch(own);
    pool.retract(extend(own), chain.genesis);
    Block winner = extend(rival);
    IntStream.range(0, 2_000).forEach(_ -> extend());
    assertThat(fates).last().isInstanceOf(TransactionStatus.Retracted.class);

    pool.finalized(winner.header());
    assertThat(fates).endsWith(new TransactionStatus.Invalid());
  }

  @Test
  void aWatchBegunInALostBlockEndsWithoutClaimingMoreThanIsKnown() {
    Block lost = extend(own);
    List<TransactionStatus> fates = watch(own);
    pool.retract(lost, chain.genesis);
    extend(rival);
    IntStream.range(0, 9).forEach(_ -> extend());
    assertThat(fates).last().isInstanceOf(TransactionStatus.Retracted.class);

    pool.finalized(pool.head());
    assertThat(fates).endsWith(new TransactionStatus.Dropped());
  }

  @Test
  void whatCannotPayIsDroppedAndNotInvalid() {
    List<TransactionStatus> fates = watch(own);
    chain.broke.add(1);
    IntStream.range(0, 3).forEach(_ -> pool.finalized(extend().header()));
    assertThat(fates)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Dropped());
  }

  @Test
  void whatNoBlockTakesIsDroppedInTheEnd() {
    List<TransactionStatus> ready = watch(own);
    List<TransactionStatus> future = watch(sentBy(1, 5, 0));
    IntStream.range(0, 257).forEach(_ -> extend());
    assertThat(future).endsWith(new TransactionStatus.Dropped());
    assertThat(ready).containsExactly(new TransactionStatus.Ready());

    IntStream.range(0, 768).forEach(_ -> extend());
    assertThat(ready).endsWith(new TransactionStatus.Dropped());
    assertThat(gossiped).isEmpty();
  }

  @Test
  void onlySoManyWatchesWaitOutAStall() {
    List<TransactionStatus> lastWords = new ArrayList<>();
    for (int sender = 1; sender <= 9; sender++) {
      List<TransactionStatus> fates = watch(sentBy(sender, 0, 0));
      extend(sentBy(sender, 0, 7));
      extend();
      extend();
      lastWords.add(fates.getLast());
    }
    assertThat(lastWords.subList(0, 8)).containsOnly(new TransactionStatus.Ready());
    assertThat(lastWords).endsWith(new TransactionStatus.Dropped());
  }
}
