package kestrel.accepted;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.execution.Validity;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.ToyChain;
import org.junit.jupiter.api.Test;

/** R2 and R5: how long an accepted transaction is kept, and how its watch ends. */
class WatchTest extends RecordsFixture {
  private final Transaction own = sentBy(1, 0, 0);
  private final Transaction rival = sentBy(1, 0, 7);

  WatchTest() {
    super(new PoolLimits(8, 1 << 20, 4));
  }

  @Test
  void aWatchEndsThoughFinalityStallsJustAfterAnUnknownRivalIsFinal() {
    List<TransactionStatus> fates = watch(sentBy(1, 0, 0));
    finalize(extend(sentBy(1, 0, 1)));
    for (int i = 0; i < 8; i++) {
      extend();
    }
    assertThat(fates).endsWith(new TransactionStatus.Usurped(sentBy(1, 0, 1).hash()));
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
  void whatWasReplacedAndRunsAllTheSameIsCalledFinalizedAndItsReplacementNamesIt() {
    List<TransactionStatus> first = watch(own);
    List<TransactionStatus> second = watch(rival);
    Block block = extend(own);
    finalize(block);
    assertThat(first)
        .containsExactly(
            new TransactionStatus.Ready(),
            new TransactionStatus.InBlock(block.hash()),
            new TransactionStatus.Finalized(block.hash()));
    assertThat(second)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Usurped(own.hash()));
  }

  @Test
  void aReplacementThatExpiresIsNotCalledInvalidWhileWhatItReplacedCanRun() {
    watch(own);
    chain.lastBlock = 1;
    List<TransactionStatus> fates = watch(rival);
    chain.lastBlock = Validity.Valid.NO_EXPIRY;
    chain.orphaned.add(rival);
    finalizeEmptyBlocks(2);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    assertThat(candidates()).containsExactly(own);
    finalize(extend(own));
    assertThat(fates).endsWith(new TransactionStatus.Usurped(own.hash()));
  }

  @Test
  void whereNothingNamesTheRivalTheWatchDoesNotSayThatTheNonceIsUnused() {
    chain.hasNames = false;
    List<TransactionStatus> fates = watch(own);
    finalize(extend(rival));
    finalizeEmptyBlocks(4);
    assertThat(fates)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Dropped());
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
    accepted.dismissWatchers();
    assertThat(fates)
        .endsWith(new TransactionStatus.Retracted(block.hash()), new TransactionStatus.Dropped());
  }

  @Test
  void whatAPeersRivalReplacedIsKeptAndReturnsIfThatRivalLeaves() {
    watch(own);
    offer(rival);
    finalizeEmptyBlocks(4);
    assertThat(candidates()).containsExactly(rival);
    chain.orphaned.add(rival);
    finalizeEmptyBlocks(4);
    assertThat(candidates()).containsExactly(own);
  }

  @Test
  void usurpedWaitsUntilTheRivalIsFinalized() {
    List<TransactionStatus> fates = watch(own);
    Block before = extend();
    List<Block> since = List.of(extend(rival), extend(), extend(), extend());
    pool.finalized(before.header());
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    assertThat(candidates()).isEmpty();

    since.forEach(this::finalize);
    assertThat(fates)
        .containsExactly(
            new TransactionStatus.Ready(), new TransactionStatus.Usurped(rival.hash()));
  }

  @Test
  void usurpedComesAtOnceIfTheRivalIsNoticedOnlyWhenItIsFinal() {
    List<TransactionStatus> fates = watch(own);
    pool.finalized(extend(rival).header());
    pool.offer(sentBy(1, 1, 0));
    resubmitter.run();
    assertThat(fates)
        .containsExactly(
            new TransactionStatus.Ready(), new TransactionStatus.Usurped(rival.hash()));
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

    finalize(winner);
    assertThat(fates).endsWith(new TransactionStatus.Usurped(rival.hash()));
  }

  @Test
  void aWatchBegunInALostBlockNamesTheRivalThatWins() {
    Block lost = extend(own);
    // As when the block that holds it also funds it.
    chain.broke.add(1);
    List<TransactionStatus> fates = watch(own);
    chain.broke.clear();
    pool.retract(lost, chain.genesis);
    extend(rival);
    IntStream.range(0, 9).forEach(_ -> extend());
    assertThat(fates).last().isInstanceOf(TransactionStatus.Retracted.class);

    finalizeEmptyBlocks(1);
    assertThat(fates).endsWith(new TransactionStatus.Usurped(rival.hash()));
  }

  @Test
  void aWatchBegunInALostBlockSaysInvalidOnceTheTransactionHasExpired() {
    chain.lastBlock = 63;
    Transaction mortal = ToyChain.bornAt(0, 1, 0);
    finalizeEmptyBlocks(62);
    Block lost = extend(mortal);
    List<TransactionStatus> fates = watch(mortal);
    pool.retract(lost, pool.finalized());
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
  void onlyWhatNoUpgradeCouldMendIsCalledInvalidAndLetGo() {
    Block birth = extend();
    List<TransactionStatus> orphaned = watch(ToyChain.bornAt(1, 1, 0));
    pool.retract(birth, chain.genesis);
    List<TransactionStatus> malformed = watch(sentBy(4, 0, 0));
    List<TransactionStatus> ready = watch(sentBy(2, 0, 0));
    List<TransactionStatus> future = watch(sentBy(3, 5, 0));
    chain.orphaned.add(ToyChain.bornAt(1, 1, 0));
    chain.malformed.add(sentBy(4, 0, 0));
    finalizeEmptyBlocks(8_193);
    assertThat(orphaned)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Invalid());
    assertThat(malformed)
        .containsExactly(new TransactionStatus.Ready(), new TransactionStatus.Dropped());
    assertThat(ready).containsExactly(new TransactionStatus.Ready());
    assertThat(future).containsExactly(new TransactionStatus.Future());
    finalizeEmptyBlocks(AcceptedRoom.LIFETIME_BLOCKS);
    assertThat(accepted.toSave()).hasSize(3);
  }

  @Test
  void inAStallAnAddressIsRefusedOnceItHasItsShareAndOthersAreNot() {
    // Its share is 14 ordinary places, and one in each reserve that needs no credit.
    for (int sender = 1; sender <= 16; sender++) {
      watch(sentBy(sender, 0, 0));
      extend(sentBy(sender, 0, 0));
    }
    assertThat(accepted.accept(sentBy(17, 0, 0), "client", null))
        .isInstanceOf(SubmitResult.Full.class);
    assertThat(pool.size()).isZero();
    assertThat(accepted.accept(sentBy(17, 0, 0), "other", null))
        .isEqualTo(new SubmitResult.Added());
    assertThat(accepted.toSave()).hasSize(17);
  }

  @Test
  void pushingOutOnesOwnGapsMakesNoRoomForMore() {
    long taken =
        IntStream.range(0, 50)
            .mapToObj(back -> accepted.accept(sentBy(1, 100 - back, 0), "client", null))
            .filter(SubmitResult.Added.class::isInstance)
            .count();
    assertThat(taken).isEqualTo(2);
    assertThat(accepted.accept(own, "client", null)).isEqualTo(new SubmitResult.Added());
  }
}
