package kestrel.txpool;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.KnownBug;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import org.junit.jupiter.api.Test;

/** R2 and R5: how long an accepted transaction is kept, and how its watch ends. */
class WatchTest extends PoolFixture {
  private final Transaction own = sentBy(1, 0, 0);
  private final Transaction rival = sentBy(1, 0, 7);

  WatchTest() {
    super(new PoolLimits(8, 1 << 20, 4));
  }

  @Test
  void aTransactionReturnsEvenIfItsRetractedBlockIsLost() {
    List<TransactionStatus> fates = watch(own);
    Block block = extend(own);
    pool.retract(new Block(block.header(), Body.EMPTY), chain.genesis);
    extend();
    assertThat(fates)
        .endsWith(new TransactionStatus.Retracted(block.hash()), new TransactionStatus.Ready());
    assertThat(candidates()).containsExactly(own);
  }

  @Test
  void aWatchWaitsUntilTheLastBlockThatCouldHoldTheTransactionIsFinalAndThenSaysInvalid() {
    chain.lastBlock = 3;
    List<TransactionStatus> fates = watch(own);
    finalizeEmptyBlocks(2);
    Block last = extend();
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    pool.finalized(last.header());
    resubmitter.run();
    assertThat(fates)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Invalid());
  }

  @Test
  @KnownBug("invalid-after-replacing-pays-twice")
  void aReplacementIsNotCalledInvalidIfWhatItReplacedHasRun() {
    watch(own);
    List<TransactionStatus> fates = watch(rival);
    pool.finalized(extend(own).header());
    finalizeEmptyBlocks(4);
    assertThat(fates).doesNotContain(new TransactionStatus.Invalid());
  }

  @Test
  void aTransactionInItsLastBlockHasNotExpired() {
    chain.lastBlock = 1;
    List<TransactionStatus> fates = watch(own);
    Block last = extend(own);
    pool.finalized(last.header());
    resubmitter.run();
    assertThat(fates).endsWith(new TransactionStatus.Finalized(last.hash()));
  }

  @Test
  void whatGossipPushesOutIsKeptAndReturnsWhenThereIsRoom() {
    List<TransactionStatus> fates = watch(own);
    Transaction[] flood =
        IntStream.range(2, 10).mapToObj(sender -> sentBy(sender, 0, 9)).toArray(Transaction[]::new);
    offer(flood);
    finalizeEmptyBlocks(300);
    assertThat(candidates()).doesNotContain(own);
    assertThat(nextNonceOf(1)).isOne();

    extend(flood);
    assertThat(candidates()).containsExactly(own);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
  }

  @Test
  void aWatchIsRetractedBeforeADivergenceEndsIt() {
    List<TransactionStatus> fates = watch(own);
    Block block = extend(own);
    pool.dismissWatchers();
    assertThat(fates)
        .endsWith(new TransactionStatus.Retracted(block.hash()), new TransactionStatus.Dropped());
  }

  @Test
  void aReplacedTransactionNeverReturnsButKeepsItsRoomForAWhile() {
    watch(own);
    offer(rival);
    chain.broke.add(1);
    finalizeEmptyBlocks(4);
    chain.broke.clear();
    finalizeEmptyBlocks(4);
    assertThat(candidates()).isEmpty();
    assertThat(pool.toSave()).isEmpty();
    assertThat(pool.acceptedBytes()).isPositive();
    finalizeEmptyBlocks(4);
    assertThat(pool.acceptedBytes()).isZero();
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
    // As when the block that holds it also funds it.
    chain.broke.add(1);
    List<TransactionStatus> fates = watch(own);
    chain.broke.clear();
    pool.retract(lost, chain.genesis);
    extend(rival);
    IntStream.range(0, 9).forEach(_ -> extend());
    assertThat(fates).last().isInstanceOf(TransactionStatus.Retracted.class);

    finalizeEmptyBlocks(66);
    assertThat(fates).endsWith(new TransactionStatus.Dropped());
  }

  @Test
  void aWatchBegunInALostBlockSaysInvalidOnceTheTransactionHasExpired() {
    chain.lastBlock = 1;
    Block lost = extend(own);
    List<TransactionStatus> fates = watch(own);
    pool.retract(lost, chain.genesis);
    finalizeEmptyBlocks(1);
    assertThat(fates).endsWith(new TransactionStatus.Invalid());
  }

  @Test
  void whatCannotPayIsKeptHoweverShortRoomIsAndHoweverLong() {
    List<TransactionStatus> fates = watch(own);
    IntStream.range(2, 9).forEach(sender -> watch(sentBy(sender, 0, 0)));
    chain.broke.add(1);
    finalizeEmptyBlocks(8_300);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
  }

  @Test
  void onlyWhatCanNeverRunIsDroppedInTheEndAndItIsNotCalledInvalid() {
    List<TransactionStatus> dead = watch(own);
    List<TransactionStatus> ready = watch(sentBy(2, 0, 0));
    List<TransactionStatus> future = watch(sentBy(3, 5, 0));
    chain.orphaned.add(own);
    finalizeEmptyBlocks(8_191);
    assertThat(dead).containsExactly(new TransactionStatus.Ready());

    finalizeEmptyBlocks(2);
    assertThat(dead).endsWith(new TransactionStatus.Dropped());
    assertThat(ready).containsExactly(new TransactionStatus.Ready());
    assertThat(future).containsExactly(new TransactionStatus.Future());
    assertThat(pool.toSave()).hasSize(2);
  }

  @Test
  void inAStallAnAddressIsRefusedOnceItHasItsShareAndOthersAreNot() {
    // Its share is 14 ordinary places, and one in each reserve that needs no credit.
    for (int sender = 1; sender <= 16; sender++) {
      watch(sentBy(sender, 0, 0));
      extend(sentBy(sender, 0, 0));
    }
    assertThat(pool.accept(sentBy(17, 0, 0), "client", null)).isInstanceOf(SubmitResult.Full.class);
    assertThat(pool.size()).isZero();
    assertThat(pool.accept(sentBy(17, 0, 0), "other", null)).isEqualTo(new SubmitResult.Added());
    assertThat(pool.toSave()).hasSize(17);
  }

  @Test
  void pushingOutOnesOwnGapsMakesNoRoomForMore() {
    long taken =
        IntStream.range(0, 50)
            .mapToObj(back -> pool.accept(sentBy(1, 100 - back, 0), "client", null))
            .filter(SubmitResult.Added.class::isInstance)
            .count();
    assertThat(taken).isEqualTo(2);
    assertThat(pool.accept(own, "client", null)).isEqualTo(new SubmitResult.Added());
  }
}
