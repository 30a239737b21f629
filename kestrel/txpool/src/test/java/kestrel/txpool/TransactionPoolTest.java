package kestrel.txpool;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import kestrel.protocol.block.Block;
import org.junit.jupiter.api.Test;

class TransactionPoolTest extends PoolFixture {
  TransactionPoolTest() {
    super(new PoolLimits(8, 1 << 20, 4));
  }

  @Test
  void anAuthorIsNotMadeToTellWallets() {
    AtomicInteger tellings = new AtomicInteger();
    pool.setFollower(
        new PoolFollower() {
          @Override
          public void unlocked() {
            tellings.incrementAndGet();
          }
        });
    offer(sentBy(1, 0, 0));
    assertThat(tellings.getAndSet(0)).isPositive();
    assertThat(candidates()).hasSize(1);
    assertThat(tellings).hasValue(0);
  }

  @Test
  void aSuspectThatHasLeftThePoolIsLetGo() {
    offer(sentBy(1, 0, 0), sentBy(1, 1, 0));
    var second = new WeakReference<>(pool.known().get(sentBy(1, 1, 0).hash()).pooled());
    pool.enact(chain.child(pool.head(), sentBy(1, 0, 0), sentBy(1, 1, 0)));
    System.gc();
    assertThat(second.get()).isNull();
  }

  @Test
  void aNonceThatABlockHasUsedIsNotCalledMissing() {
    offer(sentBy(1, 2, 0), sentBy(2, 1, 0));
    pool.enact(chain.child(pool.head(), sentBy(1, 0, 0), sentBy(2, 0, 0)));
    assertThat(new NonceGaps(pool).list(null, 1000))
        .containsExactly(new NonceGaps.Waiting(sentBy(1, 2, 0).hash(), ToyChain.account(1), 2, 1));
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
  void aBlockCanFillAGapWithATransactionThatWasNeverPooled() {
    offer(sentBy(1, 1, 0));
    extend(sentBy(1, 0, 0));
    assertThat(candidates()).containsExactly(sentBy(1, 1, 0));
  }

  @Test
  void transactionsAreTriedOnceEachInTheOrderInWhichTheyBecomeReady() {
    offer(sentBy(1, 2, 0), sentBy(1, 1, 0), sentBy(2, 0, 0));
    assertThat(pool.takeNewlyReady(9)).containsExactly(sentBy(2, 0, 0));

    offer(sentBy(1, 0, 0));

    assertThat(pool.takeNewlyReady(9))
        .containsExactly(sentBy(1, 0, 0), sentBy(1, 1, 0), sentBy(1, 2, 0));
    assertThat(pool.takeNewlyReady(9)).isEmpty();
  }

  @Test
  void onlyReadyOnesCountAsTheQueueBehindWhichNothingIsTried() {
    offer(sentBy(1, 5, 0), sentBy(1, 6, 0), sentBy(2, 0, 0));
    assertThat(pool.takeNewlyReady(1)).containsExactly(sentBy(2, 0, 0));

    offer(sentBy(3, 0, 0));

    assertThat(pool.takeNewlyReady(1)).isEmpty();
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
}
