package kestrel.accepted;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.Tips;
import org.junit.jupiter.api.Test;

/** What a client sees of the pool's moves. */
class PoolAndRecordsTest extends RecordsFixture {
  PoolAndRecordsTest() {
    super(new PoolLimits(8, 1 << 20, 4));
  }

  @Test
  void aGroupIsAnsweredAsItsMembersWouldBeInTurn() {
    chain.broke.add(2);
    List<Transaction> group =
        List.of(
            sentBy(1, 0, 1), sentBy(2, 0, 0), sentBy(1, 0, 1), sentBy(1, 0, 0), sentBy(1, 1, 0));
    assertThat(
            accepted.acceptAll(
                group.stream().map(each -> new ClientTransaction(each, null)).toList(), "client"))
        .containsExactly(
            new SubmitResult.Added(),
            new SubmitResult.Refused("fee"),
            new SubmitResult.Known(),
            new SubmitResult.Outbid(BigInteger.valueOf(2 * Tips.MIN_RAISE)),
            new SubmitResult.Added());
  }

  @Test
  void aWatcherThatIsSlowToHearOfABlockKeepsNobodyOutAndHearsAllInOrder() {
    Block block = chain.child(pool.head(), sentBy(1, 0, 0));
    List<TransactionStatus> fates = new ArrayList<>();
    accepted.accept(
        sentBy(1, 0, 0),
        "client",
        fate -> {
          if (fate instanceof TransactionStatus.InBlock) {
            assertThat(CompletableFuture.runAsync(() -> pool.finalized(block.header())))
                .succeedsWithin(Duration.ofSeconds(20));
          }
          fates.add(fate);
        });
    pool.enact(block);
    assertThat(fates)
        .containsExactly(
            new TransactionStatus.Ready(),
            new TransactionStatus.InBlock(block.hash()),
            new TransactionStatus.Finalized(block.hash()));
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
  void onlyAHigherTipReplacesATransaction() {
    List<TransactionStatus> fates = watch(sentBy(1, 0, 5));
    assertThat(pool.offer(sentBy(1, 0, 4)))
        .isEqualTo(new SubmitResult.Outbid(BigInteger.valueOf(6 * Tips.MIN_RAISE)));
    chain.date = 50;
    assertThat(accepted.accept(sentBy(1, 0, 5, 4), "client", null))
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
    assertThat(accepted.accept(sentBy(1, 0, 1), "stranger", null))
        .isInstanceOf(SubmitResult.Outbid.class);
    assertThat(fates).containsExactly(new TransactionStatus.Ready());
    assertThat(candidates()).containsExactly(sentBy(1, 0, 3));
  }

  @Test
  void nobodyIsLeftWatchingAPoolThatWillFinalizeNothingMore() {
    List<TransactionStatus> before = watch(sentBy(1, 0, 0));
    accepted.dismissWatchers();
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
  void submittingAFinalizedTransactionAgainSaysWhereItIs() {
    Block block = extend(sentBy(1, 0, 0));
    pool.finalized(block.header());
    assertThat(watch(sentBy(1, 0, 0)))
        .containsExactly(
            new TransactionStatus.InBlock(block.hash()),
            new TransactionStatus.Finalized(block.hash()));
  }
}
