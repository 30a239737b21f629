package kestrel.accepted;

import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.PoolLimits;
import org.junit.jupiter.api.Test;

/** The work for each head does not grow with what a full pool has dropped. */
class FullPoolTest extends RecordsFixture {
  FullPoolTest() {
    super(new PoolLimits(1024, 1 << 20, 64));
  }

  @Test
  void whatAFullPoolDroppedPushesFewOutAtEachHeadAndReturnsOnceThereIsRoom() {
    Resubmitter sparing = new Resubmitter(accepted, this::use, 5);
    IntStream.range(0, 40).forEach(sender -> restore(sentBy(sender, 0, 0)));
    IntStream.range(0, 1024).forEach(i -> offer(sentBy(100 + i / 64, i % 64, 0)));
    sparing.offerAll();
    assertThat(IntStream.range(0, 40).filter(sender -> gossiped.contains(sentBy(sender, 0, 0))))
        .hasSize(5);

    extendBy(IntStream.range(0, 50).mapToObj(nonce -> sentBy(100, nonce, 0)).toList());
    sparing.offerAll();
    assertThat(IntStream.range(0, 40)).allMatch(sender -> gossiped.contains(sentBy(sender, 0, 0)));
  }

  private void extendBy(List<Transaction> transactions) {
    pool.enact(chain.child(pool.head(), transactions.toArray(Transaction[]::new)));
  }
}
