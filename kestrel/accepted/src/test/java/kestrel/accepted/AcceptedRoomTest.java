package kestrel.accepted;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.KnownBug;
import kestrel.protocol.Shares;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.ToyChain;
import org.junit.jupiter.api.Test;

/** R5.1: transactions that never pay cannot take all the room. */
class AcceptedRoomTest extends RecordsFixture {
  private static final int WALLET = 127;
  private static final int PLACE_BYTES = 512;
  private static final PoolLimits LIMITS = new PoolLimits(512, 512 * PLACE_BYTES, 120);

  private int addresses;

  AcceptedRoomTest() {
    super(LIMITS);
  }

  @Test
  void aWalletsShortRunIsAcceptedWhenUnpayableTransactionsFillTheOrdinaryRoom() {
    fillOrdinaryRoom();
    assertThat(IntStream.range(0, 20).takeWhile(nonce -> isAccepted(sentBy(WALLET, nonce, 0))))
        .hasSize(16);
  }

  @Test
  void aWalletsNextIsAcceptedWhenUnpayableShortRunsFillTheirReserveToo() {
    fillOrdinaryRoom();
    for (int sender = 100; sender < 110; sender++) {
      for (int nonce = 1; nonce < 16; nonce++) {
        isAccepted(sentBy(sender, nonce, 0));
      }
    }
    assertThat(isAccepted(sentBy(WALLET, 0, 0))).isTrue();
    assertThat(isAccepted(sentBy(WALLET, 1, 0))).isFalse();
  }

  @Test
  void aLargeTransactionUsesAReserveOnlyIfItIsNextToRun() {
    fillOrdinaryRoom();
    assertThat(isAccepted(sentBy(WALLET, 0, 0, PLACE_BYTES))).isTrue();
    assertThat(isAccepted(sentBy(WALLET, 1, 0, PLACE_BYTES))).isFalse();
    assertThat(isAccepted(sentBy(WALLET, 0, 99, PLACE_BYTES))).isFalse();
  }

  @Test
  void aCopyMayUseAReserveThoughGossipBroughtItFirst() {
    fillOrdinaryRoom();
    Transaction payment = sentBy(WALLET, 0, 0);
    offer(payment);
    assertThat(accepted.accept(payment, "client", null)).isInstanceOf(SubmitResult.Full.class);
    assertThat(accepted.acceptCopy(payment, "node", CopyName.NOBODY))
        .isEqualTo(new SubmitResult.Known());
  }

  @Test
  void aReplacementUsesNoReserve() {
    fillOrdinaryRoom();
    assertThat(isAccepted(sentBy(WALLET, 0, 0))).isTrue();
    assertThat(isAccepted(sentBy(WALLET, 0, 99))).isFalse();
  }

  @Test
  void oneThatIsSignedAgainAfterAnUpgradeDoes() {
    fillOrdinaryRoom();
    assertThat(isAccepted(sentBy(WALLET, 0, 0))).isTrue();
    chain.malformed.add(sentBy(WALLET, 0, 0));
    pool.suspectAll();
    finalizeEmptyBlocks(1);
    assertThat(isAccepted(sentBy(WALLET, 0, 0, 4))).isTrue();
  }

  @Test
  void copiesOfUnfundedAccountsTakeNoRoomFromOthers() {
    offerUnfundedCopies();
    assertThat(isAccepted(sentBy(WALLET, 50, 0))).as("a wallet's payment behind a gap").isTrue();
  }

  @Test
  void norDoTheyAfterARestart() {
    offerUnfundedCopies();
    AcceptedTransactions restarted = newRecords(LIMITS, pool.head());
    restarted.restore(accepted.toSave());
    assertThat(IntStream.range(0, 100))
        .allMatch(nonce -> restarted.accept(sentBy(WALLET, nonce, 0), "wallet", null).isTaken());
  }

  @Test
  void thoseThatNeverExpireHaveABoundAndKeepNoneWithAnEraOut() {
    for (int round = 0; round < 2; round++) {
      offerUnfundedCopies();
      for (int i = 0; i < AcceptedRoom.LIFETIME_BLOCKS; i++) {
        pool.enact(chain.child(pool.head()));
        pool.finalized(pool.head());
      }
    }
    assertThat(accepted.toSave()).hasSize(5 * LIMITS.transactions());
    Transaction mortal = ToyChain.bornAt(pool.head().number(), 100, 0);
    assertThat(accepted.acceptCopy(mortal, "peer", CopyName.NOBODY).isTaken()).isTrue();
  }

  @Test
  @KnownBug(value = "unfunded-copies-fill-gap-room", failsWith = "an honest peer's copy")
  void norDoTheyKeepOutAPaymentThatWaitsForFunds() {
    offerUnfundedCopies();
    chain.broke.add(WALLET);
    assertThat(accepted.acceptCopy(sentBy(WALLET, 0, 0), "peer", CopyName.NOBODY).isTaken())
        .as("an honest peer's copy")
        .isTrue();
  }

  @Test
  void aPeerHasAsMuchRoomForCopiesThatWaitForFundsAsForOthers() {
    Shares ordinary = new Shares(4 * LIMITS.bytes());
    for (int i = 0; ordinary.tryTake("peer", PLACE_BYTES); i++) {
      chain.broke.add(1 + i / 100);
      assertThat(
              accepted
                  .acceptCopy(sentBy(1 + i / 100, i % 100, 0), "peer", CopyName.NOBODY)
                  .isTaken())
          .isTrue();
    }
  }

  @Test
  void aPayerMaySendSeveralWithNoEraThoughTheNodeKeepsTooManyOfThose() {
    restore(
        IntStream.range(0, 5 * 512)
            .mapToObj(i -> sentBy(1 + i / 100, 1 + i % 100, 0))
            .toArray(Transaction[]::new));
    assertThat(accepted.accept(sentBy(WALLET, 0, 0), "wallet", null).isTaken()).isTrue();
    assertThat(accepted.accept(sentBy(WALLET, 1, 0), "wallet", null).isTaken()).isFalse();
    pool.finalized(extend(sentBy(WALLET, 0, 0)).header());

    assertThat(
            IntStream.range(1, 9)
                .takeWhile(
                    nonce -> accepted.accept(sentBy(WALLET, nonce, 0), "wallet", null).isTaken()))
        .hasSize(1 + 2);
  }

  @Test
  void aReserveIsGivenBackWhenItsTransactionsAreFinal() {
    fillOrdinaryRoom();
    for (int nonce = 0; nonce < 100; nonce++) {
      assertThat(accepted.accept(sentBy(WALLET, nonce, 0), "wallet", null))
          .isEqualTo(new SubmitResult.Added());
      pool.finalized(extend(sentBy(WALLET, nonce, 0)).header());
    }
  }

  @Test
  void anAddressMayGoDeeperByTwoForEachOfItsTransactionsThatWasFinalized() {
    Transaction[] paid =
        IntStream.range(0, 10)
            .mapToObj(nonce -> sentBy(WALLET, nonce, 0))
            .toArray(Transaction[]::new);
    Stream.of(paid).forEach(each -> accepted.accept(each, "wallet", null));
    pool.finalized(extend(paid).header());
    Transaction another = sentBy(WALLET - 1, 0, 0);
    offer(another);
    accepted.accept(another, "wallet", null);
    pool.finalized(extend(another).header());
    fillOrdinaryRoom();

    assertThat(
            IntStream.range(10, 100)
                .mapToObj(nonce -> accepted.accept(sentBy(WALLET, nonce, 0), "wallet", null))
                .takeWhile(SubmitResult.Added.class::isInstance))
        .hasSize(16 + 20);
  }

  @Test
  void gapsThatOpenLaterLeaveOthersTheirRoomBehindGaps() {
    for (int sender = 1; sender <= 3; sender++) {
      for (int nonce = 0; nonce < 100; nonce++) {
        accepted.accept(sentBy(sender, nonce, 0), "one address", null);
      }
      goBroke(sender);
    }
    assertThat(isAccepted(sentBy(WALLET, 50, 0))).isTrue();
  }

  @Test
  @KnownBug(value = "many-addresses-fill-room", failsWith = "a wallet's long run")
  void aWalletsLongRunIsAcceptedThoughManyAddressesHaveSentWhatNeverPays() {
    fillOrdinaryRoom();
    assertThat(IntStream.range(0, 50).takeWhile(nonce -> isAccepted(sentBy(WALLET, nonce, 0))))
        .as("a wallet's long run")
        .hasSize(50);
  }

  /** Runs that are ready when they are accepted, each transaction from an address of its own. */
  private void fillOrdinaryRoom() {
    for (int sender = 1; sender <= 22; sender++) {
      for (int nonce = 0; nonce < 100; nonce++) {
        isAccepted(sentBy(sender, nonce, 0, nonce < 16 ? PLACE_BYTES : 3));
      }
      goBroke(sender);
    }
    // Large ones leave scraps of room.
    IntStream.range(50, 60).forEach(nonce -> isAccepted(sentBy(99, nonce, 0)));
    assertThat(isAccepted(sentBy(99, 60, 0))).isFalse();
  }

  private void offerUnfundedCopies() {
    for (int sender = 1; sender <= 100; sender++) {
      chain.broke.add(sender);
      for (int nonce = 0; nonce < 30; nonce++) {
        accepted.acceptCopy(sentBy(sender, nonce, 0), "peer " + addresses++, CopyName.NOBODY);
      }
    }
  }

  private void goBroke(int sender) {
    chain.broke.add(sender);
    IntStream.range(0, 4).forEach(_ -> extend());
    assertThat(candidates()).isEmpty();
  }

  private boolean isAccepted(Transaction transaction) {
    return accepted.accept(transaction, "address " + addresses++, null)
        instanceof SubmitResult.Added;
  }
}
