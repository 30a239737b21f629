package kestrel.accepted;

import static java.util.Objects.requireNonNull;
import static kestrel.txpool.ToyChain.bornAt;
import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import kestrel.execution.Validity;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import org.junit.jupiter.api.Test;

/** R5.1: a busy network refuses at once what would wait too long. Slots last 6 s. */
class WaitLimitTest extends RecordsFixture {
  private static final String FLOOD = "flood";
  private static final String TILL = "till";
  private static final int BLOCK = 2000;

  /** 3U and two slots. */
  private static final int TAKEN = 5 * BLOCK;

  private static final int FLOODERS = 120;

  /** It sends no part of the flood. */
  private static final int WALLET = 125;

  private int flooded;

  WaitLimitTest() {
    super(PoolLimits.DEFAULT);
  }

  @Test
  void aBurstIsTakenAndThenTheRestIsRefusedUnread() {
    assertThat(floodUntilRefused()).isEqualTo(TAKEN);
    Transaction unsound = sentBy(WALLET, 0, 0);
    chain.malformed.add(unsound);
    assertThat(submit(unsound, FLOOD))
        .isInstanceOfSatisfying(
            SubmitResult.Busy.class,
            busy -> assertThat(busy.retryAfterMillis()).isBetween(3000L, 12_000L));
    assertThat(pool.size()).isEqualTo(TAKEN);
    assertThat(accepted.toSave()).hasSize(TAKEN);
    assertThat(refusals).hasSize(2);
  }

  @Test
  void whatIsKnownOutbidsOrIsWaitedForPasses() {
    offer(sentBy(WALLET, 2, 0), sentBy(WALLET + 1, 0, 0));
    floodUntilRefused();
    assertThat(submit(sentBy(0, 0, 0), FLOOD)).isEqualTo(new SubmitResult.Known());
    assertThat(submit(sentBy(WALLET + 1, 0, 0), FLOOD)).isEqualTo(new SubmitResult.Known());
    assertThat(submit(sentBy(WALLET, 0, 0), FLOOD)).isEqualTo(new SubmitResult.Added());
    assertThat(submit(sentBy(WALLET, 3, 0), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submit(sentBy(WALLET, 3, 1), FLOOD)).isEqualTo(new SubmitResult.Added());
  }

  @Test
  void aGapOfAnyLengthCanBeFilledAndAReportAlwaysPasses() {
    offer(sentBy(WALLET, 120, 0));
    floodUntilRefused();
    assertThat(IntStream.range(0, 120))
        .allMatch(i -> submit(sentBy(WALLET, i, 0), FLOOD).isTaken());
    assertThat(submit(sentBy(WALLET, 121, 0), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
    chain.hasNames = false;
    assertThat(submit(sentBy(WALLET + 1, 0, 0), FLOOD)).isEqualTo(new SubmitResult.Added());
  }

  @Test
  void aGapCanBeFilledThoughWhatWaitsForItHasLeftThePool() {
    Transaction later = sentBy(WALLET, 1, 0);
    submit(later, FLOOD);
    pool.runLocked(
        () -> pool.queues().remove(requireNonNull(pool.known().get(later.hash()).pooled())));
    floodUntilRefused();
    assertThat(submit(sentBy(WALLET, 0, 0), FLOOD)).isEqualTo(new SubmitResult.Added());
  }

  @Test
  void aNonceIsTakenBehindAGapOnlyIfThereIsRoomForTheGap() {
    chain.lastBlock = 64;
    assertThat(submitPayout(WALLET, 120, TILL)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submitPayout(WALLET, 30, TILL).isTaken()).isTrue();
    assertThat(submitPayout(WALLET + 1, 30, TILL)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submitPayout(WALLET + 1, 30, "another")).isInstanceOf(SubmitResult.Busy.class);
    assertThat(floodUntilRefused()).as("that a claim narrows only claims").isEqualTo(TAKEN);
    assertThat(IntStream.range(0, 30)).allMatch(i -> submitPayout(WALLET, i, TILL).isTaken());
  }

  @Test
  void onlyAShortGapIsWaitedBehindAtTheEndOfAnEra() {
    chain.lastBlock = 20;
    assertThat(submitPayout(WALLET, 1, TILL)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submit(sentBy(WALLET + 1, 14, 0), TILL).isTaken()).isTrue();
  }

  @Test
  void aClaimEndsOnceWhatWasRefusedHasHadTimeToComeBack() {
    chain.lastBlock = 64;
    submitPayout(WALLET, 30, TILL);
    wallMillis += 12_000;
    assertThat(submitPayout(WALLET + 1, 30, TILL).isTaken()).isTrue();
  }

  @Test
  void aLightNonceFarAheadLetsInOnlyAsManyHeavyOnesAsRunInTime() {
    chain.lastBlock = 64;
    assertThat(submit(sentBy(WALLET, 127, 0), TILL).isTaken()).isTrue();
    // Thirteen blocks hold 104.
    assertThat(IntStream.range(0, 127).takeWhile(i -> submitPayout(WALLET, i, TILL).isTaken()))
        .hasSize(104);
  }

  /** It takes 250 places. */
  private SubmitResult submitPayout(int sender, int nonce, String address) {
    chain.weights.put(sentBy(sender, nonce, 0), 500_000_000L);
    return submit(sentBy(sender, nonce, 0), address);
  }

  @Test
  void whatHasRunIsNeverRefusedAsBusyThoughTheNodeHasForgottenIt() {
    Transaction paid = sentBy(WALLET, 0, 0);
    submit(paid, FLOOD);
    finalize(fill(1));
    finalizeEmptyBlocks(300);
    floodUntilRefused();
    // The caller then looks for it in the store.
    assertThat(submit(paid, FLOOD)).isEqualTo(new SubmitResult.Refused("stale"));
    assertThat(submit(sentBy(WALLET, 1, 0), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
  }

  @Test
  void aBatchThatRepeatsWhatTookTheLastPlaceIsNotToldThatItWasRefused() {
    IntStream.range(0, TAKEN - 1).forEach(i -> submit(ofFlood(i), FLOOD));
    ClientTransaction last = new ClientTransaction(sentBy(WALLET, 0, 0), null);
    assertThat(accepted.acceptAll(List.of(last, last), FLOOD))
        .containsExactly(new SubmitResult.Added(), new SubmitResult.Known());
  }

  @Test
  void heavyTransactionsCountByTheirWeight() {
    // As a batch of 100 transfers, which takes 40 places.
    IntStream.range(0, TAKEN).forEach(i -> chain.weights.put(ofFlood(i), 80_100_000L));
    assertThat(floodUntilRefused()).isEqualTo(TAKEN / 40);
  }

  @Test
  void aLongBatchOfHeavyOnesIsWeighedAsItPasses() {
    var all =
        IntStream.range(0, 1000).mapToObj(i -> new ClientTransaction(ofFlood(i), null)).toList();
    all.forEach(each -> chain.weights.put(each.transaction(), 80_100_000L));
    assertThat(accepted.acceptAll(all, FLOOD)).filteredOn(SubmitResult::isTaken).hasSize(4 * 64);
  }

  @Test
  void longTransactionsCountByTheirBytes() {
    // Each takes 50 places.
    assertThat(
            IntStream.range(0, TAKEN)
                .takeWhile(
                    i -> submit(sentBy(i % FLOODERS, i / FLOODERS, 0, 52_500), FLOOD).isTaken()))
        .hasSize(TAKEN / 50);
  }

  @Test
  void whatHasLittleOfItsEraLeftIsTakenOnlyWhileThereIsNoQueue() {
    finalizeEmptyBlocks(70);
    assertThat(submit(bornAt(70 - 60, WALLET, 0), TILL).isTaken()).isTrue();
    IntStream.range(0, 2 * BLOCK).forEach(_ -> submit(ofFlood(flooded++), FLOOD));
    assertThat(submit(bornAt(70 - 60, WALLET, 1), TILL)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submit(bornAt(70 - 50, WALLET, 1), TILL).isTaken()).isTrue();
    floodUntilRefused();
    assertThat(submit(bornAt(70 - 50, WALLET, 2), TILL)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submit(bornAt(70 - 40, WALLET, 2), TILL).isTaken()).isTrue();
  }

  @Test
  void aTipLetsInNeitherAHeavyTransactionNorOneWhoseEraIsEnding() {
    finalizeEmptyBlocks(70);
    floodUntilRefused();
    Transaction heavy = sentBy(WALLET, 0, 1);
    chain.weights.put(heavy, 80_100_000L);
    assertThat(submit(heavy, FLOOD)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submit(bornAt(70 - 60, WALLET, 0, 1), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submit(bornAt(70, WALLET, 0, 1), FLOOD)).isEqualTo(new SubmitResult.Added());
  }

  @Test
  void aTipThatMostOfferPassesNoLonger() {
    floodUntilRefused();
    assertThat(
            IntStream.range(0, 100).takeWhile(i -> submit(sentBy(WALLET, i, 1), FLOOD).isTaken()))
        .hasSize(32);
  }

  @Test
  void aKeptPaymentThatIsOutOfThePoolIsKnownAndItsNonceIsJudged() {
    restore(sentBy(WALLET, 0, 0));
    floodUntilRefused();
    assertThat(submit(sentBy(WALLET, 0, 0), FLOOD)).isEqualTo(new SubmitResult.Known());
    assertThat(submit(sentBy(WALLET, 0, 0, 4), FLOOD)).isInstanceOf(SubmitResult.Outbid.class);
  }

  @Test
  void aLightUserPeersAndCopiesAreServedInAStall() {
    floodUntilRefused();
    assertThat(submit(sentBy(WALLET, 0, 0), TILL).isTaken()).isTrue();
    assertThat(IntStream.range(1, 99).takeWhile(i -> submit(sentBy(WALLET, i, 0), TILL).isTaken()))
        .hasSize(AcceptedRoom.SHORT_RUN - 1);
    offer(sentBy(WALLET + 1, 0, 0));
    assertThat(accepted.acceptCopy(sentBy(WALLET + 2, 0, 0), FLOOD, CopyName.NOBODY).isTaken())
        .isTrue();
  }

  @Test
  void whatWaitsBehindGapsIsNoBacklog() {
    IntStream.range(0, 9000).forEach(i -> offer(sentBy(i % FLOODERS, 1 + i / FLOODERS, 0)));
    assertThat(accepted.backlog()).isZero();
    offer(sentBy(0, 0, 0));
    assertThat(accepted.backlog()).isEqualTo(1 + 9000 / FLOODERS);
  }

  @Test
  void aBlockCountsUntilItIsFinalOrLost() {
    floodUntilRefused();
    Block lost = fill(2000);
    assertThat(accepted.backlog()).isEqualTo(TAKEN);
    pool.retract(lost, chain.genesis);
    pool.check(ROUTINE);
    assertThat(accepted.backlog()).isEqualTo(TAKEN);
    finalize(fill(2000));
    assertThat(accepted.backlog()).isEqualTo(TAKEN - 2000);
  }

  @Test
  void theRoomShrinksByABlockForEachThatPassesSomethingOver() {
    floodUntilRefused();
    finalize(fill(BLOCK));
    assertThat(floodUntilRefused()).isZero();
    finalize(fill(BLOCK));
    finalize(fill(BLOCK));
    finalize(fill(BLOCK));
    assertThat(submit(sentBy(FLOODERS - 1, TAKEN / FLOODERS, 0), FLOOD))
        .as("beside a block's worth that is four blocks old")
        .isInstanceOf(SubmitResult.Busy.class);
    finalize(fill(BLOCK));
    assertThat(IntStream.range(0, 2 * BLOCK))
        .allMatch(_ -> submit(ofFlood(flooded++), FLOOD).isTaken());
  }

  @Test
  void lightAddressesAreRefusedOnceHeavyOnesWouldExpireButNotForARunThatMayNeverPay() {
    chain.lastBlock = 64;
    IntStream.range(0, 100).forEach(nonce -> offerHeavy(sentBy(WALLET, nonce, 0)));
    IntStream.range(0, 2 * FLOODERS)
        .forEach(i -> assertThat(submit(ofFlood(i), "wallet " + i).isTaken()).isTrue());
    finalize(fill(BLOCK));

    IntStream.range(0, FLOODERS).forEach(sender -> offerHeavy(sentBy(sender, 2, 0)));
    assertThat(
            IntStream.range(0, 2 * FLOODERS)
                .takeWhile(i -> submit(ofFlood(3 * FLOODERS + i), "wallet " + i).isTaken()))
        .isEmpty();
  }

  @Test
  void whatOutranksTheExpiringHasAQuarterOfABlockWhicheverNodesTookIt() {
    floodWithWhatWouldExpire();
    chain.date++;
    IntStream.range(0, 100).forEach(nonce -> offer(sentBy(WALLET, nonce, 0)));
    assertThat(takenFromManyAddresses()).isEqualTo(BLOCK / 4 - 100);
  }

  @Test
  void whatNeverExpiresHasASixteenthThoughTheExpiringOutrankIt() {
    floodWithWhatWouldExpire();
    chain.lastBlock = Validity.Valid.NO_EXPIRY;
    assertThat(takenFromManyAddresses()).isEqualTo(BLOCK / 16);
  }

  @Test
  void aRunThatMayNeverPayKeepsOutOnlyOtherRuns() {
    floodWithWhatWouldExpire();
    chain.date++;
    offer(sentBy(WALLET, 0, 0));
    IntStream.range(1, 9).forEach(nonce -> offerHeavy(sentBy(WALLET, nonce, 0)));
    assertThat(takenFrom(WALLET + 1, TILL)).isOne();
  }

  @Test
  void anAddressWhosePaymentsKeepFailingToLeadIsRefusedUnreadUntilTheNextBlock() {
    floodWithWhatWouldExpire();
    for (int i = 0; i < AcceptedRoom.SHORT_RUN; i++) {
      assertThat(submit(sentBy(WALLET, 0, 0), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
    }
    chain.date++;
    assertThat(submit(sentBy(WALLET, 0, 0), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(submit(sentBy(WALLET + 1, 0, 0), TILL).isTaken()).isTrue();
    finalize(extend());
    assertThat(submit(sentBy(WALLET, 0, 0), FLOOD).isTaken()).isTrue();
  }

  @Test
  void aCallThatWaitsBehindAFloodDoesNotKeepOutItsAddresssPayments() {
    submit(sentBy(WALLET + 2, 0, 0), TILL);
    finalizeEmptyBlocks(5);
    chain.date++;
    takenFrom(WALLET, TILL);
    finalize(fill(Byte.MAX_VALUE));
    floodUntilRefused();
    chain.date++;
    assertThat(takenFrom(WALLET + 1, TILL)).isEqualTo(Byte.MAX_VALUE);
  }

  /** It comes through a node that refuses nothing. */
  private void floodWithWhatWouldExpire() {
    chain.lastBlock = 64;
    IntStream.range(0, FLOODERS).forEach(sender -> offerHeavy(sentBy(sender, 0, 0)));
  }

  private long takenFromManyAddresses() {
    return IntStream.range(0, BLOCK)
        .takeWhile(i -> submit(sentBy(i % FLOODERS, 1 + i / FLOODERS, 0), "wallet " + i).isTaken())
        .count();
  }

  private void offerHeavy(Transaction transaction) {
    chain.weights.put(transaction, 1_000_000_000L);
    offer(transaction);
  }

  @Test
  void whatNoBlockTakesKeepsNobodyOutForGood() {
    IntStream.range(0, BLOCK / 16).forEach(nonce -> offer(sentBy(WALLET, nonce, 0)));
    finalizeEmptyBlocks(10);
    assertThat(floodUntilRefused())
        .as("while authors seem to be shedding load")
        .isEqualTo(AcceptedRoom.SHORT_RUN);
    finalizeEmptyBlocks(65);
    assertThat(floodUntilRefused()).isEqualTo(TAKEN - BLOCK / 16 - AcceptedRoom.SHORT_RUN);
  }

  @Test
  void aPaymentThatMissesBlocksWithSpaceKeepsNobodyOut() {
    chain.lastBlock = 64;
    offer(sentBy(WALLET, 0, 0));
    finalizeEmptyBlocks(20);
    assertThat(floodUntilRefused()).isEqualTo(TAKEN - 1);
  }

  @Test
  void aNodeThatCannotKeepUpWithAClientRefusesItThoughTheBacklogIsShort() {
    assertThat(takenOfFifty(0, 5900)).isEqualTo(50);
    assertThat(takenOfFifty(1, 6251)).isZero();
    assertThat(takenOfFifty(1, 251)).isEqualTo(50);
    flooded = 2 * FLOODERS;
    IntStream.range(0, 140).forEach(i -> offer(sentBy(50 + i % 70, i / 70, 0)));
    floodUntilRefused();
    finalize(fill(TAKEN));
    submit(sentBy(WALLET, 0, 0, 20_000), FLOOD);
    assertThat(takenOfFifty(100, 251)).as("while it is crowded").isZero();
    assertThat(takenOfFifty(100, 250)).isEqualTo(50);
  }

  @Test
  void aNodeThatNeverEmptiesTheSocketStillTakesSomeThoughManyWaitBehindGaps() {
    IntStream.range(0, 1000).forEach(i -> submit(sentBy(50 + i % 50, 1 + i / 50, 0), FLOOD));
    assertThat(takenOfFifty(0, 60_900)).isZero();
    assertThat(takenOfFifty(0, 61_100)).isEqualTo(50);
  }

  private long takenOfFifty(int nonce, long behindMillis) {
    var all =
        IntStream.range(0, 50)
            .mapToObj(i -> new ClientTransaction(sentBy(i, nonce, 0), null))
            .toList();
    return accepted.acceptAll(all, FLOOD, behindMillis).stream()
        .filter(SubmitResult::isTaken)
        .count();
  }

  @Test
  void anAddressWhosePaymentsAreQuickIsNotRefusedForAnotherNodesBacklog() {
    List<Transaction> paid = new ArrayList<>();
    IntStream.range(0, 20).forEach(nonce -> paid.add(sentBy(WALLET, nonce, 0)));
    paid.forEach(each -> submit(each, TILL));
    IntStream.range(0, TAKEN).forEach(i -> offer(sentBy(i % FLOODERS, i / FLOODERS, 0)));
    finalize(extend(paid.toArray(Transaction[]::new)));
    // 20 in a slot, for 3U and two slots.
    assertThat(takenFrom(WALLET + 1, TILL)).isBetween(100L, 101L);
  }

  @Test
  void aNewAddressThatOutranksTheBacklogSoonHasRoomHoweverManyAddressesFlood() {
    floodUntilRefused();
    IntStream.range(0, 64).forEach(i -> sendUntilRefused("bot " + i));
    chain.date++;
    assertThat(takenFrom(WALLET, TILL)).isEqualTo(AcceptedRoom.SHORT_RUN);
    finalize(fill(BLOCK));
    assertThat(takenFrom(WALLET + 1, TILL)).isEqualTo(80);
    finalize(fill(BLOCK));
    assertThat(takenFrom(WALLET + 2, TILL)).as("all that it sends").isEqualTo(Byte.MAX_VALUE);
  }

  @Test
  void whatLeavesAFloodMostOfEachBlockIsNotRefusedForIt() {
    chain.lastBlock = 64;
    takenFrom(WALLET, TILL);
    finalize(fill(BLOCK));
    floodWithWhatWouldExpire();
    chain.date++;
    assertThat(takenFrom(WALLET + 1, TILL))
        .as("taken of what outranks the flood")
        .isEqualTo(Byte.MAX_VALUE);
  }

  @Test
  void oneOldGapDoesNotCostAnAddressItsRoom() {
    submit(sentBy(WALLET + 2, 1, 0), TILL);
    finalizeEmptyBlocks(4);
    takenFrom(WALLET, TILL);
    finalize(fill(BLOCK));
    floodUntilRefused();
    chain.date++;
    assertThat(takenFrom(WALLET + 1, TILL))
        .as("taken of what outranks the flood")
        .isEqualTo(Byte.MAX_VALUE);
  }

  private long takenFrom(int sender, String address) {
    return IntStream.range(0, Byte.MAX_VALUE)
        .takeWhile(nonce -> submit(sentBy(sender, nonce, 0), address).isTaken())
        .count();
  }

  @Test
  void aNodeThatIsToldNotToRefusesNothing() {
    AcceptedTransactions open =
        newRecords(new PoolLimits(65_536, 32 << 20, 8_192, false), pool.head());
    assertThat(IntStream.range(0, TAKEN + BLOCK))
        .allMatch(i -> open.accept(sentBy(i % FLOODERS, i / FLOODERS, 0), FLOOD, null).isTaken());
  }

  private SubmitResult submit(Transaction transaction, String address) {
    return accepted.accept(transaction, address, null);
  }

  /** The flood gives a refused one up, and signs another for its nonce. */
  private Transaction ofFlood(int number) {
    return sentBy(number % FLOODERS, number / FLOODERS, 0, 3 + refusals.size());
  }

  private int floodUntilRefused() {
    return sendUntilRefused(FLOOD);
  }

  private int sendUntilRefused(String address) {
    int before = flooded;
    while (submit(ofFlood(flooded), address).isTaken()) {
      flooded++;
    }
    assertThat(refusals.getLast()).isInstanceOf(SubmitResult.Busy.class);
    return flooded - before;
  }

  /** The next slot's block, a second into that slot. */
  private Block fill(int count) {
    Block block = extend(pool.offered(count, Set.of()).keySet().toArray(Transaction[]::new));
    wallMillis = chain.genesis.params().slotStartMillis(block.header().slot()) + 1000;
    return block;
  }
}
