package kestrel.txpool;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.execution.Validity;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;

/** X11, in a pool of 64 places of 1 KiB, of which 16 may be behind gaps. */
class FairnessTest extends PoolFixture {
  FairnessTest() {
    super(new PoolLimits(64, 64 << 10, 32));
  }

  @Test
  void whatIsNotReadyGoesFirstWhateverItPromises() {
    Transaction squatter = sentBy(1, 9, 127, 15_000);
    offer(squatter);
    offerRun(2, 24, 0);
    offerRun(3, 25, 0);
    assertThat(gossiped).contains(squatter);

    offer(sentBy(4, 0, 0));
    assertThat(gossiped).doesNotContain(squatter);
    assertThat(candidates()).hasSize(50);
  }

  @Test
  void aWalletsGapDisplacesALargerOneAndThenAnyThatIsStuck() {
    offer(sentBy(1, 9, 127, 16_000), sentBy(2, 1, 0));
    assertThat(gossiped).containsExactly(sentBy(2, 1, 0));

    IntStream.range(10, 25).forEach(sender -> offer(sentBy(sender, 9, 127)));
    assertThat(reasonFor(sentBy(3, 1, 0))).endsWith("send nonce 0 first");
    IntStream.range(0, 3).forEach(_ -> extend());
    IntStream.range(0, 16).forEach(back -> offer(sentBy(3, 15 - back, 0)));
    assertThat(candidates()).hasSize(16);
  }

  @Test
  void anAdvancingWalletKeepsItsGapAgainstEverNewSendersUntilPeersCouldHaveFilledIt() {
    offer(sentBy(1, 0, 0));
    IntStream.range(2, 12).forEach(nonce -> offer(sentBy(1, nonce, 0)));
    extend(sentBy(1, 0, 0));
    for (int sender = 10; sender < 90; sender++) {
      pool.offer(sentBy(sender, 9, 127));
      if (sender % 10 == 0) {
        extend();
      }
    }
    offer(sentBy(1, 12, 0), sentBy(1, 1, 0));
    assertThat(candidates()).hasSize(12);
  }

  @Test
  void oneFeeDoesNotHoldAGapForEver() {
    offer(sentBy(1, 0, 0));
    IntStream.range(2, 18).forEach(nonce -> offer(sentBy(1, nonce, 0)));
    extend(sentBy(1, 0, 0));
    IntStream.range(0, 9).forEach(_ -> extend());
    IntStream.range(1, 17).forEach(nonce -> offer(sentBy(2, nonce, 0)));
    assertThat(gossiped).doesNotContain(sentBy(1, 2, 0));
  }

  @Test
  void aRunIsWorthItsLowestPriorityAndLosesItsEnd() {
    offer(sentBy(1, 0, 1));
    IntStream.range(1, 32).forEach(nonce -> offer(sentBy(1, nonce, 127)));
    offerRun(2, 32, 5);
    offer(sentBy(3, 0, 2));
    assertThat(candidates()).hasSize(64).doesNotContain(sentBy(1, 31, 127));
  }

  @Test
  void tipsThatMayNeverBePaidCannotShutOutOthers() {
    offerRun(1, 32, 127);
    offerRun(2, 32, 127);
    offerRun(3, 15, 0);
    IntStream.range(4, 10).forEach(sender -> offer(sentBy(sender, 0, 0)));
    offer(sentBy(10, 0, 0));
    assertThat(candidates()).hasSize(64).contains(sentBy(3, 0, 0), sentBy(4, 0, 0));
  }

  @Test
  void amongEqualsTheSenderThatHoldsMostGivesWay() {
    offerRun(1, 21, 3);
    offerRun(2, 23, 3);
    offerRun(3, 20, 3);
    offer(sentBy(3, 20, 3));
    assertThat(candidates()).hasSize(64).doesNotContain(sentBy(2, 22, 3));
  }

  @Test
  void aRefusalNamesAPriorityThatWouldDoAndIsReported() {
    IntStream.range(0, 64).forEach(sender -> offer(sentBy(sender, 0, 20)));
    assertThat(reasonFor(sentBy(99, 0, 20))).contains("at least 21");
    assertThat(refusals).hasSize(1);
    offer(sentBy(99, 0, 21));
  }

  @Test
  void aFarNonceDoesNotLiftTheSendersLimit() {
    offer(sentBy(1, 100, 0));
    offerRun(1, 32, 0);
    assertThat(reasonFor(sentBy(1, 32, 0))).contains("32 transactions waiting");
    assertThat(pool.size()).isEqualTo(32);
  }

  @Test
  void eachReplacementAddsASixteenthToTheTip() {
    offer(sentBy(1, 0, 50));
    for (int needed : List.of(54, 58, 62, 66)) {
      assertThat(pool.offer(sentBy(1, 0, needed - 1, 4))).isInstanceOf(SubmitResult.Outbid.class);
      offer(sentBy(1, 0, needed));
    }
  }

  @Test
  void inAFloodANewcomerGetsInThoughSendersOutnumberABlocksPlaces() {
    IntStream.range(0, 20).forEach(sender -> offerRun(sender, 3, 5));
    offer(sentBy(99, 0, 5));
    assertThat(pool.candidates(pool.head(), 4, Set.of()).nextBatch())
        .containsExactly(sentBy(0, 0, 5), sentBy(99, 0, 5), sentBy(0, 1, 5), sentBy(0, 2, 5));
  }

  @Test
  void theLastPlacesGoByThePrioritysLowHalfOnceTheOthersAreReallyTaken() {
    TransactionPool large = newPool(PoolLimits.DEFAULT, pool.head());
    chain.date = 9L << 32;
    IntStream.range(0, 127).forEach(nonce -> large.offer(sentBy(1, nonce, 1)));
    large.offer(sentBy(2, 0, 2));
    chain.date = 1L << 32;
    large.offer(sentBy(3, 0, 9));
    large.offer(sentBy(4, 0, 0));
    assertThat(large.offered(128, Set.of()).sequencedKeySet())
        .hasSize(128)
        .endsWith(sentBy(1, 124, 1), sentBy(3, 0, 9), sentBy(1, 125, 1));

    Candidates candidates = large.candidates(large.head(), 128, Set.of());
    assertThat(candidates.nextBatch()).hasSize(126).startsWith(sentBy(2, 0, 2));
    candidates.leftOut(sentBy(2, 0, 2));
    IntStream.range(0, 125).forEach(_ -> candidates.taken());
    assertThat(candidates.nextBatch()).containsExactly(sentBy(1, 125, 1));
    candidates.taken();
    assertThat(candidates.nextBatch()).containsExactly(sentBy(3, 0, 9), sentBy(1, 126, 1));
  }

  @Test
  void inAShortQueueTheNewestGiveWayUnlessTheyOutbidAndInAFloodRankDecides() {
    TransactionPool large = newPool(PoolLimits.DEFAULT, pool.head());
    large.offer(sentBy(1, 0, 0));
    IntStream.range(0, 10).forEach(nonce -> large.offer(sentBy(2, nonce, 5)));
    assertThat(large.offered(10, Set.of()))
        .containsKey(sentBy(1, 0, 0))
        .doesNotContainKey(sentBy(2, 9, 5));
    assertThat(large.offered(10, Set.of(sentBy(1, 0, 0).hash()))).hasSize(10);

    large.offer(sentBy(3, 0, 9));
    assertThat(large.offered(10, Set.of())).containsKeys(sentBy(3, 0, 9), sentBy(2, 8, 5));

    IntStream.range(10, 18).forEach(nonce -> large.offer(sentBy(2, nonce, 5)));
    assertThat(large.offered(12, Set.of())).containsKey(sentBy(1, 0, 0));
    IntStream.range(18, 20).forEach(nonce -> large.offer(sentBy(2, nonce, 5)));
    assertThat(large.offered(12, Set.of())).doesNotContainKey(sentBy(1, 0, 0));
  }

  @Test
  @KnownBug(value = "few-senders-take-half", failsWith = "the flood's places")
  void aSenderThatCameFirstGetsNoMorePlacesThanEachWallet() {
    offerRun(1, 20, 5);
    IntStream.range(2, 22).forEach(wallet -> offer(sentBy(wallet, 0, 5)));
    assertThat(pool.offered(10, Set.of()).values())
        .as("the flood's places")
        .doesNotHaveDuplicates();
  }

  @Test
  @KnownBug(value = "outranked-get-few-places", failsWith = "what the flood outranks")
  void aFloodLeavesATenthOfABlockToWhatItOutranks() {
    TransactionPool large = newPool(PoolLimits.DEFAULT, pool.head());
    chain.date = 9L << 32;
    IntStream.range(0, 300).forEach(i -> large.offer(sentBy(1 + i / 100, i % 100, 1)));
    chain.date = 1L << 32;
    List<Transaction> heavy =
        IntStream.range(10, 22).mapToObj(sender -> sentBy(sender, 0, 9)).toList();
    heavy.forEach(large::offer);
    assertThat(large.offered(128, Set.of()).keySet())
        .as("what the flood outranks")
        .containsAll(heavy);
  }

  @Test
  void aLateRetryThatOlderOnesWaitForIsNoLatecomer() {
    TransactionPool large = newPool(PoolLimits.DEFAULT, pool.head());
    large.offer(sentBy(1, 1, 5));
    IntStream.range(2, 14).forEach(sender -> large.offer(sentBy(sender, 0, 5)));
    large.offer(sentBy(1, 0, 5));
    assertThat(large.offered(10, Set.of())).containsKeys(sentBy(1, 0, 5), sentBy(1, 1, 5));
  }

  @Test
  void reportsLeadInTheLastPlacesToo() {
    TransactionPool large = newPool(PoolLimits.DEFAULT, pool.head());
    chain.date = Wants.REPORT_PRIORITY;
    IntStream.range(0, 64).forEach(nonce -> large.offer(sentBy(1, nonce, 0)));
    chain.date = 0;
    large.offer(sentBy(2, 0, 9));
    assertThat(large.offered(64, Set.of())).hasSize(64).doesNotContainKey(sentBy(2, 0, 9));
  }

  @Test
  void reportsArePassedOverOnceTwoThousandHaveBeenLeftOut() {
    TransactionPool large = newPool(PoolLimits.DEFAULT, pool.head());
    chain.date = Wants.REPORT_PRIORITY;
    large.offer(sentBy(1, 0, 1));
    large.offer(sentBy(2, 0, 0));
    chain.date = 0;
    large.offer(sentBy(3, 0, 0));
    Candidates candidates = large.candidates(large.head(), 8, Set.of());
    assertThat(candidates.nextBatch()).hasSize(3);

    IntStream.range(0, 1999).forEach(_ -> candidates.leftOut(sentBy(1, 0, 1)));
    assertThat(candidates.isPassedOver(sentBy(2, 0, 0))).isFalse();
    candidates.leftOut(sentBy(1, 0, 1));
    assertThat(candidates.isPassedOver(sentBy(2, 0, 0))).isTrue();
    assertThat(candidates.isPassedOver(sentBy(3, 0, 0))).isFalse();
  }

  @Test
  void aSenderThatCannotPayIsPassedOverAndThenLetGo() {
    offerRun(1, 30, 9);
    offerRun(2, 2, 0);
    Candidates candidates = pool.candidates(pool.head(), 3, Set.of());
    assertThat(candidates.nextBatch()).hasSize(3);
    candidates.leftOut(sentBy(1, 1, 9));
    assertThat(candidates.isPassedOver(sentBy(1, 2, 9))).isTrue();
    assertThat(candidates.nextBatch()).containsExactly(sentBy(2, 0, 0), sentBy(2, 1, 0));

    chain.broke.add(1);
    extend(sentBy(1, 0, 9));
    assertThat(gossiped).containsExactly(sentBy(2, 0, 0), sentBy(2, 1, 0));
    assertThat(pool.size()).isEqualTo(2);
  }

  @Test
  void aLargeBlockIsDrawnInPartsThatLoseNothingAndKeepTheOrder() {
    TransactionPool large = newPool(PoolLimits.DEFAULT, pool.head());
    List<Transaction> inTurn =
        IntStream.range(0, 5000).mapToObj(i -> sentBy(i % 100, i / 100, 0)).toList();
    inTurn.forEach(large::offer);
    Candidates candidates = large.candidates(large.head(), 65_535, Set.of());
    List<Transaction> drawn = new ArrayList<>(candidates.nextBatch());
    assertThat(drawn).hasSizeLessThan(inTurn.size());
    drawn.addAll(candidates.nextBatch());
    assertThat(drawn).isEqualTo(inTurn);
    assertThat(candidates.expected()).isEqualTo(inTurn.size());
  }

  @Test
  void aPoolThatLagsTheParentStillOffersTheRestOfARun() {
    offerRun(1, 3, 0);
    Block parent = chain.child(pool.head(), sentBy(1, 0, 0), sentBy(1, 1, 0));
    Candidates candidates = pool.candidates(parent.header(), 3, Set.of());
    assertThat(candidates.nextBatch()).hasSize(3);
    candidates.leftOut(sentBy(1, 0, 0));
    assertThat(candidates.isPassedOver(sentBy(1, 1, 0))).isTrue();
    assertThat(candidates.isPassedOver(sentBy(1, 2, 0))).isFalse();
  }

  private long nextNonceOf(int sender) {
    Key account = ToyChain.account(sender);
    return pool.queues().nextNonce(account, pool.nonceAt(pool.head(), account));
  }

  @Test
  void noMixOfOffersAndReorgsBreaksABoundOrARun() {
    RandomGenerator random = new SplittableRandom(1);
    for (int round = 0; round < 40; round++) {
      for (int i = 0; i < 500; i++) {
        int sender = random.nextInt(12);
        int nonce = (int) nextNonceOf(sender) + random.nextInt(-3, 4);
        int length = random.nextInt(20) == 0 ? random.nextInt(3, 20_000) : 3;
        pool.offer(sentBy(sender, nonce, random.nextInt(100), length));
        assertThat(gossiped).hasSize(pool.size()).hasSizeLessThanOrEqualTo(64);
        assertThat(gossiped.stream().mapToInt(Transaction::encodedLength).sum())
            .isLessThanOrEqualTo(64 << 10);
      }
      Header parent = pool.head();
      Block block = extend(candidates().stream().limit(5).toArray(Transaction[]::new));
      for (Transaction each : block.body().transactions()) {
        assertThat(chain.validate(block.header(), each)).isEqualTo(new Validity.Refused("stale"));
      }
      if (random.nextBoolean()) {
        pool.retract(block, parent);
        pool.check(ROUTINE);
      }
    }
  }

  private void offerRun(int sender, int count, int tip) {
    IntStream.range(0, count).forEach(nonce -> offer(sentBy(sender, nonce, tip)));
  }

  private String reasonFor(Transaction transaction) {
    return ((SubmitResult.Full) pool.offer(transaction)).reason();
  }
}
