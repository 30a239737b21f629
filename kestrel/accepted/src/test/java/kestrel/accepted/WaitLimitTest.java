package kestrel.accepted;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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
  private static final int FEW = AcceptedRoom.SHORT_RUN;
  private static final int TAKEN = WaitLimit.BURST + FEW + WaitLimit.MOST_EARNED_SURPLUS;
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
            busy -> assertThat(busy.retryAfterMillis()).isBetween(3000L, 6000L));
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
  void whatRanksAheadOfTheBacklogIsNotRefusedForItHoweverManyAddressesFlood() {
    floodUntilRefused();
    IntStream.range(0, 64).forEach(i -> sendUntilRefused("bot " + i));
    chain.date++;
    // Until they are too many themselves.
    assertThat(sendUntilRefused(TILL)).isEqualTo(TAKEN);
  }

  @Test
  void whatCameWhileTheBacklogWasShortIsNotHeldAgainstItsAddress() {
    chain.date++;
    IntStream.range(0, 99).forEach(i -> submit(sentBy(WALLET, i, 0), TILL));
    chain.date--;
    floodUntilRefused();
    chain.date++;
    assertThat(IntStream.range(0, 99))
        .allMatch(i -> submit(sentBy(WALLET + 1, i, 0), TILL).isTaken());
  }

  @Test
  void overtakingBuysALittleRoomForWhatDoesNot() {
    floodUntilRefused();
    chain.date++;
    assertThat(IntStream.range(0, 99)).allMatch(i -> submit(sentBy(WALLET, i, 0), TILL).isTaken());
    chain.date--;
    assertThat(sendUntilRefused(TILL)).isEqualTo(FEW + 99 / 4);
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
  void aFloodIsHeldToFullBlocksAndAShortWaitWhileOthersHaveRoom() {
    for (int slot = 0; slot < 4; slot++) {
      floodUntilRefused();
      finalize(fill(2000));
    }
    // The room of the last block comes back over 4.8 s.
    wallMillis += 4000;
    floodUntilRefused();
    assertThat(accepted.backlog()).isEqualTo(FEW + 2500 - 334);
    wallMillis += 800;
    floodUntilRefused();
    // 2,000 in 6 s, for a slot, half of T, and a delay of T.
    assertThat(accepted.backlog()).isEqualTo(2500);
    assertThat(IntStream.range(0, 99)).allMatch(i -> submit(sentBy(WALLET, i, 0), TILL).isTaken());

    wallMillis += 12_000;
    floodUntilRefused();
    assertThat(accepted.backlog()).isEqualTo(TAKEN - FEW);
  }

  @Test
  void aNodeThatCannotKeepUpWithAClientRefusesItThoughTheBacklogIsShort() {
    assertThat(takenOfFifty(0, 5900)).isEqualTo(50);
    assertThat(takenOfFifty(1, 6251)).isZero();
    assertThat(takenOfFifty(1, 251)).as("it is held now").isZero();
    assertThat(takenOfFifty(1, 250)).isEqualTo(50);
  }

  @Test
  void aNodeThatNeverEmptiesTheSocketStillTakesSomeThoughManyWaitBehindGaps() {
    IntStream.range(0, 1000).forEach(i -> submit(sentBy(50 + i % 50, 1 + i / 50, 0), FLOOD));
    assertThat(takenOfFifty(0, 60_900)).isZero();
    assertThat(takenOfFifty(0, 61_100)).isEqualTo(50);
  }

  @Test
  void whatComesBackAfterARefusalMayJoinTheLongQueueButNoLongerOne() {
    floodUntilRefused();
    List<ClientTransaction> refused =
        IntStream.range(0, 3000)
            .mapToObj(i -> new ClientTransaction(ofFlood(flooded + i), null))
            .toList();
    assertThat(accepted.acceptAll(refused, FLOOD)).noneMatch(SubmitResult::isTaken);
    finalize(fill(2000));
    assertThat(submit(sentBy(WALLET + 1, 0, 0), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
    assertThat(accepted.acceptAll(refused, FLOOD)).anyMatch(SubmitResult::isTaken);
    assertThat(pool.size()).isEqualTo(WaitLimit.BURST);
  }

  @Test
  void whatIsRefusedAgainIsAskedToStayAwayForLonger() {
    floodUntilRefused();
    Transaction late = sentBy(WALLET, 0, 0);
    assertThat(((SubmitResult.Busy) submit(late, FLOOD)).retryAfterMillis())
        .isBetween(3000L, 6000L);
    assertThat(((SubmitResult.Busy) submit(late, FLOOD)).retryAfterMillis())
        .isBetween(12_000L, 24_000L);
  }

  @Test
  void anAddressIsHeldNoLongerOnceAllThatComeBackGetIn() {
    floodUntilRefused();
    finalize(fill(2000));
    for (int i = 0; i < 3; i++) {
      assertThat(submit(sentBy(WALLET, i, 0), FLOOD)).isInstanceOf(SubmitResult.Busy.class);
      wallMillis += 5000;
    }
    assertThat(submit(sentBy(WALLET, 0, 0), FLOOD).isTaken()).isTrue();
    assertThat(submit(sentBy(WALLET + 1, 0, 0), FLOOD).isTaken()).isTrue();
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
  void delaysThatAnOverloadCausesDoNotLengthenTheQueue() {
    for (int slot = 0; slot < 12; slot++) {
      Block block = fill(0);
      wallMillis += slot == 0 ? 0 : 4000;
      finalize(block);
    }
    for (int slot = 0; slot < 4; slot++) {
      floodUntilRefused();
      Block block = fill(2000);
      wallMillis += 4000;
      finalize(block);
    }
    wallMillis += 4800;
    floodUntilRefused();
    assertThat(accepted.backlog()).isEqualTo(FEW + 2500);
  }

  @Test
  void anAddressWhosePaymentsAreQuickIsNotRefusedForAnotherNodesBacklog() {
    List<Transaction> paid = new ArrayList<>();
    IntStream.range(0, 100).forEach(nonce -> paid.add(sentBy(WALLET, nonce, 0)));
    paid.forEach(each -> submit(each, TILL));
    IntStream.range(0, 9000).forEach(i -> offer(sentBy(i % FLOODERS, i / FLOODERS, 0)));
    finalize(extend(paid.toArray(Transaction[]::new)));
    submit(sentBy(WALLET + 2, 0, 0), TILL);
    // 100 in 4U, for 3U.
    assertThat(
            IntStream.range(0, 99).takeWhile(i -> submit(sentBy(WALLET + 1, i, 0), TILL).isTaken()))
        .hasSize(75 - 1);
  }

  @Test
  void aNodeThatIsToldNotToRefusesNothing() {
    AcceptedTransactions open =
        newRecords(new PoolLimits(65_536, 32 << 20, 8_192, false), pool.head());
    assertThat(IntStream.range(0, 9000))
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
