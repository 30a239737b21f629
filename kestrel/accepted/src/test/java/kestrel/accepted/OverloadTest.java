package kestrel.accepted;

import static java.util.Objects.requireNonNull;
import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.PoolLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * R5.1: whatever is offered, and whatever outranks it later, what was accepted runs well within an
 * era of 64 blocks. Blocks hold 64, and nodes hear of each other's payments four times a slot.
 */
class OverloadTest extends RecordsFixture {
  private static final int BLOCK = 64;
  private static final int SLOTS = 100;
  private static final int TURNS = 4;
  private static final int SENDERS = 127;
  private static final int HALF_AN_ERA = 32;

  private final ChainParams params =
      new ChainParams(0, 6000, 6, BLOCK, 2 << 20, 0, 0, 0, 2_000_000_000, null);
  private final List<AcceptedTransactions> nodes = new ArrayList<>();
  private final Queue<Transaction> untold = new ArrayDeque<>();
  private final Map<Transaction, Long> takenAt = new HashMap<>();
  private int offered;
  private int taken;
  private long longestWait;
  private int carried;

  OverloadTest() {
    super(PoolLimits.DEFAULT);
    chain.lastBlock = 10 * SLOTS;
  }

  @ParameterizedTest(name = "{0} nodes, {1} addresses")
  @CsvSource({"1, 1", "1, 100000", "8, 8", "8, 100000", "24, 100000"})
  void aRisingPriceLetsNothingStarve(int count, int addresses) {
    start(count);
    for (int slot = 0; slot < SLOTS; slot++) {
      chain.date = slot;
      runSlot(2 * BLOCK, addresses);
    }
    assertAllRanSoon();
    assertThat(carried).isGreaterThan(SLOTS * BLOCK * 8 / 10);
  }

  @Test
  void paymentsThatJustFillBlocksDoNotStarveAnotherNodesLowerKind() {
    start(2);
    assertThat(send(nodes.getLast(), "payouts")).isTrue();
    AcceptedTransactions other = nodes.getFirst();
    chain.date = 8;
    for (int slot = 0; slot < SLOTS; slot++) {
      IntStream.range(0, BLOCK).forEach(_ -> send(other, "exchange"));
      makeBlock();
    }
    assertAllRanSoon();
    assertThat(carried).isGreaterThan(SLOTS * BLOCK * 8 / 10);
  }

  @Test
  void aTillIsServedThroughoutAFlood() {
    start(1);
    for (int slot = 0; slot < SLOTS; slot++) {
      chain.date = slot;
      IntStream.range(0, 2 * BLOCK).forEach(_ -> send(nodes.getFirst(), "flood"));
      assertThat(send(nodes.getFirst(), "till")).as("in slot %d", slot).isTrue();
      makeBlock();
    }
    assertAllRanSoon();
  }

  @Test
  void nothingIsRefusedAtNineTenthsOfCapacityThoughSlotsAreLost() {
    start(4);
    for (int slot = 0; slot < SLOTS; slot++) {
      runSlot((slot % 25 == 10 ? 2 : 1) * 56, 4);
    }
    assertThat(taken).isEqualTo(offered);
  }

  private void start(int count) {
    Stream.generate(
            () -> beside(newPool(PoolLimits.DEFAULT, chain.genesis), PoolLimits.DEFAULT, params))
        .limit(count)
        .forEach(nodes::add);
  }

  private void runSlot(int payments, int addresses) {
    for (int turn = 0; turn < TURNS; turn++) {
      for (int i = 0; i < payments / TURNS; i++) {
        send(nodes.get(offered % nodes.size()), "address " + offered % addresses);
      }
      gossip();
    }
    makeBlock();
  }

  /** A refused one is given up. Only its length tells it from the next. */
  private boolean send(AcceptedTransactions node, String address) {
    Transaction payment = sentBy(taken % SENDERS, taken / SENDERS, 0, 3 + offered++ % 200);
    boolean isTaken = node.accept(payment, address, null).isTaken();
    if (isTaken) {
      taken++;
      untold.add(payment);
      takenAt.put(payment, node.pool().head().number());
    }
    return isTaken;
  }

  private void gossip() {
    nodes.forEach(node -> node.pool().offerAll(List.copyOf(untold)));
    untold.clear();
  }

  private void makeBlock() {
    gossip();
    var author = nodes.getFirst().pool();
    Block block =
        chain.child(
            author.head(), author.offered(BLOCK, Set.of()).keySet().toArray(Transaction[]::new));
    wallMillis = params.slotStartMillis(block.header().slot());
    for (AcceptedTransactions node : nodes) {
      node.pool().enact(block);
      node.pool().finalized(block.header());
    }
    for (Transaction each : block.body().transactions()) {
      longestWait =
          Math.max(longestWait, block.header().number() - requireNonNull(takenAt.remove(each)));
      carried++;
    }
  }

  private void assertAllRanSoon() {
    long head = nodes.getFirst().pool().head().number();
    assertThat(takenAt.values())
        .as("what still waits")
        .allMatch(since -> head - since < HALF_AN_ERA);
    assertThat(longestWait).isLessThan(HALF_AN_ERA);
  }
}
