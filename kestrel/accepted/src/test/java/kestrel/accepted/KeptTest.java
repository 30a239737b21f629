package kestrel.accepted;

import static java.util.Objects.requireNonNull;
import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.execution.Validity;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.KeptPage;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.ToyChain;
import org.junit.jupiter.api.Test;

/** R1.1, R2 and R5: what a wallet is told while its transactions are kept outside the pool. */
class KeptTest extends RecordsFixture {
  private static final int PLACES = 32;

  private final Transaction first = sentBy(1, 0, 0);
  private final Transaction replacement = sentBy(1, 0, 1);
  private final Transaction second = sentBy(1, 1, 0);

  private final Transaction mortal = ToyChain.bornAt(1, 1, 0);
  private final Transaction secondMortal = ToyChain.bornAt(1, 1, 1);

  KeptTest() {
    super(new PoolLimits(PLACES, 1 << 20, 4));
  }

  @Test
  void theNextNonceCountsWhatWasImportedBeforeItIsOffered() {
    restore(second);
    restore(first);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void theNextNonceCountsWhatWasAcceptedInABlockThatHasJustLost() {
    Block lost = extend(first);
    chain.broke.add(1);
    watch(first);
    chain.broke.clear();
    pool.retract(lost, chain.genesis);
    assertThat(nextNonce()).isOne();
  }

  @Test
  void theNextNonceCountsARefusedTransactionAsSoonAsItCanRun() {
    extend(); // So F is too old to call it dead (R5).
    watch(first);
    chain.orphaned.add(first);
    IntStream.range(0, 4).forEach(_ -> extend());
    assertNonceIsHeld(1, 0);
    chain.orphaned.clear();
    assertThat(nextNonce()).isOne();
  }

  @Test
  void whatCannotPayForNowHoldsItsNonce() {
    watch(first);
    chain.broke.add(1);
    finalizeEmptyBlocks(4);
    assertThat(nextNonce()).isOne();
    chain.broke.clear();
    assertThat(accepted.accept(sentBy(1, 0, 0, 4), "client", null))
        .isInstanceOf(SubmitResult.Outbid.class);
  }

  @Test
  void theNonceOfAPaymentWhoseEraMayWinAfterAllIsNotGivenOut() {
    Block birth = extend();
    watch(first);
    pool.retract(birth, chain.genesis);
    chain.orphaned.add(first);
    Block rival = extend();
    assertNonceIsHeld(1, 0);
    assertThat(nextNonceOf(2)).isZero();

    pool.retract(rival, chain.genesis);
    chain.orphaned.clear();
    pool.enact(birth);
    assertThat(nextNonce()).isOne();
  }

  @Test
  void norIsItAfterARestartUntilItsEraIsOver() {
    restore(mortal);
    chain.orphaned.add(mortal);
    resubmitter.offerAll();
    assertNonceIsHeld(1, 0);
    finalizeEmptyBlocks(64);
    assertThat(accepted.toSave()).hasSize(1);
    assertNonceIsHeld(1, 0);
    finalizeEmptyBlocks(1);
    assertNoncesAreFreeAndNothingIsKept();
  }

  @Test
  void aRestoredRunThatExpiresWhileItWaitsForFundsFreesAllItsNonces() {
    chain.broke.add(1);
    restore(mortal, secondMortal);
    finalizeEmptyBlocks(63);
    assertThat(accepted.toSave()).hasSize(2);
    chain.broke.clear();
    chain.orphaned.addAll(List.of(mortal, secondMortal));
    finalizeEmptyBlocks(1);
    assertNoncesAreFreeAndNothingIsKept();
  }

  @Test
  void soDoesOneThatWasBornOnAForkThatLosesAfterTheRestart() {
    restore(mortal, secondMortal);
    Block birth = extend();
    pool.retract(birth, chain.genesis);
    chain.orphaned.addAll(List.of(mortal, secondMortal));
    finalizeEmptyBlocks(1);
    assertNoncesAreFreeAndNothingIsKept();
  }

  @Test
  void whatABadProgramRefusesIsNotCalledInvalidAndRunsUnderTheNext() {
    chain.lastBlock = 99;
    List<TransactionStatus> fates = watch(second);
    chain.orphaned.add(second);
    pool.suspectAll();
    finalizeEmptyBlocks(3);
    assertThat(fates).noneMatch(TransactionStatus::isLast);

    chain.orphaned.clear();
    pool.suspectAll();
    extend(first);
    assertThat(candidates()).containsExactly(second);
  }

  @Test
  void nothingIsSetAsideUntilTheHeadsProgramIsThatOfF() {
    List<TransactionStatus> fates = watch(first);
    Block before = extend();
    extend();
    pool.suspectAll();
    chain.malformed.add(first);
    finalize(before);
    assertThat(fates).noneMatch(TransactionStatus::isLast);
  }

  @Test
  void whatWasSignedAboveFIsNotJudgedThere() {
    Block before = extend();
    Block birth = extend();
    Transaction payment = ToyChain.bornAt(2, 1, 0);
    chain.lastBlock = 65;
    List<TransactionStatus> fates = watch(payment);
    pool.retract(birth, before.header());
    chain.orphaned.add(payment);
    Block rival = extend();
    finalize(before);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    finalize(rival);
    assertThat(fates).endsWith(new TransactionStatus.Invalid());
  }

  @Test
  void whatIsRestoredIsOfferedBehindAGapSinceOtherNodesMayHoldTheRest() {
    restore(second, sentBy(1, 3, 0));
    extend();
    assertThat(gossiped).containsExactly(second, sentBy(1, 3, 0));
    offer(first, sentBy(1, 2, 0));
    assertThat(candidates()).hasSize(4);
  }

  @Test
  void whatOverflowedItsSendersPlacesIsOfferedBehindAGapToo() {
    Transaction last = sentBy(1, 5, 0);
    watch(last);
    Transaction[] earlier =
        IntStream.range(0, 4).mapToObj(nonce -> sentBy(1, nonce, 0)).toArray(Transaction[]::new);
    offer(earlier);
    assertThat(gossiped).doesNotContain(last);
    extend(earlier);
    assertThat(gossiped).containsExactly(last);
  }

  @Test
  void aCopyOfAReplacedPaymentIsKeptBesideItsReplacementWhicheverNodeTookThat() {
    CopyName owner = new CopyName(7, 1);
    accepted.acceptCopy(replacement, "other", new CopyName(7, 2));
    assertThat(accepted.acceptCopy(first, "node", CopyName.NOBODY))
        .isInstanceOf(SubmitResult.Outbid.class);

    assertThat(accepted.acceptCopy(first, "node", owner).isTaken()).isTrue();
    assertThat(accepted.keptFor(owner))
        .extracting(SavedTransaction::transaction)
        .containsExactly(first);
    assertThat(pool.offered(PLACES, Set.of())).containsOnlyKeys(replacement);
  }

  @Test
  void onlyALeaderWhoseNodesHaveAllGoneIsAdoptedAndItKeepsItsName() {
    CopyName gone = new CopyName(7, 1);
    CopyName present = new CopyName(7, 2);
    accepted.acceptCopy(replacement, "node", gone);
    accepted.acceptCopy(first, "node", gone);
    accepted.acceptCopy(second, "node", gone);
    accepted.acceptCopy(second, "other", present);

    accepted.adoptAllBut(Set.of(present));

    assertThat(accepted.keptFor(CopyName.SELF))
        .extracting(SavedTransaction::transaction)
        .containsExactly(replacement);
    assertThat(accepted.keptFor(gone)).hasSize(3);
  }

  @Test
  void onlyAPageOfThoseThatNeverExpireIsAdopted() {
    int length = KeptPage.PAGE_BYTES / 4;
    List<CopyName> gone = List.of(new CopyName(7, 1));
    accepted.restore(
        IntStream.range(0, 6)
            .mapToObj(nonce ->
                new SavedTransaction(
                    sentBy(1, nonce, 0, length),
                    new SavedTransaction.SenderNonce(ToyChain.account(1), nonce),
                    nonce == 5 ? 100 : Validity.Valid.NO_EXPIRY,
                    0,
                    gone))
            .toList());

    accepted.adoptAllBut(Set.of());
    accepted.adoptAllBut(Set.of());

    assertThat(accepted.keptFor(CopyName.SELF))
        .extracting(each -> requireNonNull(each.senderNonce()).nonce())
        .containsExactly(0L, 1L, 2L, 3L, 5L);
  }

  @Test
  void aCopyWhoseTipIsHigherByTooLittleDoesNotTakeTheLeadAtARestart() {
    Transaction own = sentBy(1, 0, 100);
    SavedTransaction copy =
        new SavedTransaction(
            sentBy(1, 0, 101), senderNonceOf(0), 99, 0, List.of(new CopyName(7, 1)));
    accepted.restore(List.of(copy, SavedTransaction.unnamed(own)));
    extend();
    assertThat(candidates()).containsExactly(own);
  }

  @Test
  void norAfterAnImportWhichMakesBothTheNodesOwn() {
    restore(sentBy(1, 0, 100), sentBy(1, 0, 101));
    extend();
    assertThat(candidates()).containsExactly(sentBy(1, 0, 100));
  }

  @Test
  void aCopyIsTakenThoughItsSenderCannotPayAndIsKeptUnderEachName() {
    chain.broke.add(1);
    assertThat(accepted.accept(first, "client", null)).isEqualTo(new SubmitResult.Refused("fee"));
    assertThat(
            IntStream.range(0, 10)
                .filter(
                    node -> accepted.acceptCopy(first, "peer", new CopyName(7, node)).isTaken()))
        .hasSize(8);
    assertThat(accepted.keptFor(new CopyName(7, 3)))
        .extracting(SavedTransaction::transaction)
        .containsExactly(first);
    assertThat(accepted.keptFor(CopyName.SELF)).isEmpty();
    assertThat(nextNonce()).isOne();
  }

  @Test
  void aSenderThatIsLearnedAfterAnImportIsSaved() {
    restore(first);
    extend();
    assertThat(accepted.takeUnsaved())
        .extracting(SavedTransaction::senderNonce)
        .containsExactly(senderNonceOf(0));
  }

  @Test
  void whatIsImportedHoldsItsNonceThoughItsSenderCannotPay() {
    chain.broke.add(1);
    String line =
        new SavedTransaction(first, senderNonceOf(0), 99, 0, SavedTransaction.OWN).toLine();
    accepted.restore(List.of(SavedTransaction.parse(line)));
    assertThat(nextNonce()).isOne();
  }

  @Test
  void theNextNonceCountsNoneOfARunThatAReorgHasKilled() {
    loseTheEraOfTwo();
    assertThat(nextNonce()).isZero();
    watch(sentBy(1, 0, 0, 4));
    assertThat(nextNonce()).isOne();
  }

  @Test
  void theNextNonceCountsTheLiveOneOfTwoRestoredRivals() {
    chain.orphaned.add(first);
    restore(first);
    restore(replacement);
    assertThat(nextNonce()).isOne();
  }

  @Test
  void noneOfARunThatAReorgHasKilledKeepsARivalOut() {
    loseTheEraOfTwo();
    assertThat(accepted.accept(sentBy(1, 1, 0, 4), "client", null))
        .isEqualTo(new SubmitResult.Added());
  }

  @Test
  void theNextNonceCountsAKeptTransactionWhoseRivalHasExpired() {
    restore(first);
    accepted.restore(
        List.of(
            new SavedTransaction(sentBy(1, 0, 5), senderNonceOf(0), 1, 0, SavedTransaction.OWN)));
    fillThePool();
    finalizeEmptyBlocks(1);
    assertThat(nextNonce()).isOne();
  }

  @Test
  void theNextNonceCountsAnImportWithNoFieldsThoughItsSenderCannotPay() {
    restore(first);
    chain.broke.add(1);
    assertThat(nextNonce()).isOne();
  }

  @Test
  void whatWasReplacedCannotComeBackWhileAFloodKeepsItsReplacementOut() {
    watch(first);
    List<TransactionStatus> fates = watch(replacement);
    fillThePool();
    assertThat(candidates()).doesNotContain(replacement);
    chain.date = 50;
    assertThat(pool.offer(first)).isInstanceOf(SubmitResult.Outbid.class);
    extend();
    chain.date = 99;
    assertThat(pool.offer(first)).isInstanceOf(SubmitResult.Outbid.class);
    assertThat(candidates()).contains(replacement);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
  }

  @Test
  void aKeptTransactionThatThePoolLacksIsReplacedForGood() {
    List<TransactionStatus> fates = watch(first);
    fillThePool();
    chain.date = 50;
    watch(replacement);
    chain.date = 99;
    extend();
    assertThat(candidates()).contains(replacement);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    finalize(extend(replacement));
    assertThat(fates).endsWith(new TransactionStatus.Usurped(replacement.hash()));
  }

  @Test
  void aKeptTransactionThatThePoolLacksStillOutbidsAWorseRival() {
    watch(replacement);
    pool.retract(extend(replacement), chain.genesis);
    assertThat(accepted.accept(first, "client", null)).isInstanceOf(SubmitResult.Outbid.class);
  }

  @Test
  void aNonceThatARefusedTransactionLeftFreeCanBeUsedAtAnyPriority() {
    watch(replacement);
    chain.orphaned.add(replacement);
    finalizeEmptyBlocks(4);
    assertThat(accepted.accept(first, "client", null)).isEqualTo(new SubmitResult.Added());
  }

  @Test
  void anImportIsLetGoIfItIsDeadButNotIfItsSenderCannotPay() {
    Transaction dead = ToyChain.bornAt(1, 2, 0);
    restore(first);
    restore(dead);
    chain.broke.add(1);
    chain.orphaned.add(dead);
    finalizeEmptyBlocks(80);
    assertThat(accepted.toSave()).extracting(SavedTransaction::transaction).containsExactly(first);
  }

  @Test
  void aStallsBlocksUseUpNoLifetimeThoughTheyAreFinalizedOneByOne() {
    List<TransactionStatus> fates = watch(first);
    List<Block> stall = Stream.generate(() -> extend()).limit(8_400).toList();
    for (Block block : stall) {
      pool.finalized(block.header());
      resubmitter.run();
    }
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
  }

  @Test
  void neitherDoOldBlocksThatAreFetchedAfterACut() {
    List<TransactionStatus> fates = watch(first);
    finalizeEmptyBlocks(8_400);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
  }

  @Test
  void whatHasExpiredHoldsNoNonce() {
    chain.lastBlock = 1;
    List<TransactionStatus> fates = watch(first);
    watch(second);
    finalizeEmptyBlocks(1);
    assertThat(fates).endsWith(new TransactionStatus.Invalid());

    chain.lastBlock = 9;
    assertThat(nextNonce()).isZero();
    assertThat(watch(sentBy(1, 0, 0, 4))).containsExactly(new TransactionStatus.Ready());
    assertThat(nextNonce()).isOne();
  }

  @Test
  void theNonceOfAPaymentThatHasExpiredOnlyAtTheHeadWaitsForFinality() {
    chain.lastBlock = 2;
    watch(first);
    Block before = extend();
    Block last = extend();
    pool.finalized(before.header());
    assertNonceIsHeld(1, 0);
    assertThat(nextNonceOf(2)).isZero();

    finalize(last);
    assertThat(nextNonce()).isZero();
  }

  @Test
  void itsSenderMayStillSignARivalWithATipWhichThenCounts() {
    chain.lastBlock = 1;
    watch(first);
    extend();

    chain.lastBlock = 9;
    assertThat(accepted.accept(sentBy(1, 0, 0, 4), "client", null))
        .isInstanceOf(SubmitResult.Outbid.class);
    assertThat(watch(replacement)).containsExactly(new TransactionStatus.Ready());
    assertThat(nextNonce()).isOne();
  }

  @Test
  void sendingAgainIsNoErrorWhileThePoolHasNoRoom() {
    watch(first);
    fillThePool();
    assertThat(candidates()).doesNotContain(first);
    assertThat(watch(first)).containsExactly(new TransactionStatus.Ready());
    assertThat(refusals).isEmpty();
  }

  @Test
  void sendingAgainIsNoErrorWhileTheProgramRefusesIt() {
    watch(first);
    chain.broke.add(1);
    finalizeEmptyBlocks(4);
    assertThat(accepted.accept(first, "client", null)).isEqualTo(new SubmitResult.Known());
  }

  @Test
  void whatWasFinalizedBeforeARestartIsCalledSo() {
    Block block = extend(first);
    pool.finalized(block.header());
    AcceptedTransactions restarted = newRecords(PoolLimits.DEFAULT, block.header());
    restarted.restore(List.of(SavedTransaction.unnamed(first)));
    List<TransactionStatus> fates = new ArrayList<>();
    restarted.accept(first, "client", fates::add);
    new Resubmitter(restarted, this::use, ROUTINE).run();
    assertThat(fates)
        .containsExactly(
            new TransactionStatus.InBlock(block.hash()),
            new TransactionStatus.Finalized(block.hash()));
  }

  @Test
  void whatWaitsForAnotherNodesTransactionIsKeptWhileThereIsRoom() {
    List<TransactionStatus> fates = watch(second);
    finalizeEmptyBlocks(1_000);
    extend(first);
    assertThat(fates)
        .containsExactly(new TransactionStatus.Future(), new TransactionStatus.Ready());
  }

  @Test
  void whatWaitsForAnotherNodesTransactionIsKeptHoweverShortRoomIs() {
    List<TransactionStatus> fates = watch(second);
    for (int sender = 2; sender < 2 + PLACES; sender++) {
      accepted.accept(sentBy(sender, 0, 0), "stranger " + sender, null);
    }
    finalizeEmptyBlocks(1_000);
    assertThat(fates).doesNotContain(new TransactionStatus.Dropped());
  }

  @Test
  void whatNeverExpiresOutlastsAnOutageOfAnyLength() {
    List<TransactionStatus> fates = watch(second);
    finalizeEmptyBlocks(8_200);
    assertThat(fates).doesNotContain(new TransactionStatus.Dropped());
    extend(first);
    assertThat(candidates()).containsExactly(second);
  }

  @Test
  void whatWaitsForEverGivesUpItsPlaceAndCannotGrowWithoutEnd() {
    for (int i = 0; i < 5 * PLACES; i++) {
      restore(sentBy(2 + i / 4, 1 + i % 4, 0));
    }
    finalizeEmptyBlocks(8_193);
    assertThat(accepted.toSave().size()).isEqualTo(5 * PLACES);

    // It is too large for a reserve, and so needs one of the places that were given up.
    Transaction large = sentBy(1, 1, 0, 600);
    assertThat(accepted.accept(first, "client", null).isTaken()).isTrue();
    assertThat(accepted.accept(large, "client", null)).isInstanceOf(SubmitResult.Full.class);
    chain.lastBlock = pool.head().number() + 64;
    assertThat(accepted.accept(large, "client", null).isTaken()).isTrue();
  }

  @Test
  void whatCannotPayIsKeptWhileThereIsRoom() {
    watch(first);
    chain.broke.add(1);
    finalizeEmptyBlocks(1_000);
    chain.broke.clear();
    extend();
    assertThat(candidates()).containsExactly(first);
  }

  @Test
  void aClientCannotHaveOneTransactionSavedOverAndOver() {
    watch(first);
    assertThat(accepted.takeUnsaved()).hasSize(1);
    for (int round = 1; round <= 2; round++) {
      chain.lastBlock = round;
      offer(sentBy(1, 0, round));
      chain.lastBlock = Validity.Valid.NO_EXPIRY;
      extend();
      assertThat(accepted.accept(first, "client", null)).isEqualTo(new SubmitResult.Known());
    }
    assertThat(accepted.takeUnsaved()).isEmpty();
  }

  private void assertNoncesAreFreeAndNothingIsKept() {
    assertThat(accepted.toSave()).isEmpty();
    assertThat(nextNonce()).isZero();
    offer(sentBy(1, 0, 0, 4));
    assertThat(nextNonce()).isOne();
  }

  private void fillThePool() {
    IntStream.range(2, 2 + PLACES).forEach(sender -> offer(sentBy(sender, 0, 9)));
  }

  private void loseTheEraOfTwo() {
    Block birth = extend();
    watch(mortal);
    watch(secondMortal);
    pool.retract(birth, chain.genesis);
    chain.orphaned.addAll(List.of(mortal, secondMortal));
    finalizeEmptyBlocks(8);
  }

  private long nextNonce() {
    return nextNonceOf(1);
  }

  private static SenderNonce senderNonceOf(long nonce) {
    return new SenderNonce(ToyChain.account(1), nonce);
  }
}
