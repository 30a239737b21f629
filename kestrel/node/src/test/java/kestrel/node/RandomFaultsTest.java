package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.execution.Scribe;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The simulator's idea on the real services and store: a seed chooses which threads lag, who is cut
 * off and who is killed. A task that throws, as one does that loses a race it did not expect, fails
 * the test. {@code -Dseeds=N} tries more.
 */
class RandomFaultsTest {
  private static final int VALIDATORS = 4;
  private static final int FAULTY_SLOTS = 40;

  private final Map<Long, Hash> finalized = new HashMap<>();
  private int submitted;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nodesAgreeAndRecover(int seed, @TempDir Path folder) throws IOException {
    Random random = new Random(seed);
    try (TestNetwork network = new TestNetwork(folder, VALIDATORS)) {
      List<TestNode> nodes = IntStream.range(0, VALIDATORS).mapToObj(network::start).toList();
      for (int slot = 0; slot < FAULTY_SLOTS; slot++) {
        disturb(nodes.get(random.nextInt(VALIDATORS)), random);
        network.runSlots(1);
        nodes.forEach(this::checkFinality);
      }

      nodes.forEach(TestNode::heal);
      // A round from before the healing may finalize old blocks, which shows no recovery.
      long highest = nodes.stream().mapToLong(node -> node.pool().head().number()).max().orElse(0);
      long target = Math.max(highest, finalized.size()) + 8;
      network.runUntil(() -> nodes.stream().allMatch(node -> node.durable().number() > target));
      for (TestNode node : nodes) {
        checkFinality(node);
        assertThat(node.config.data().resolve("evidence")).doesNotExist();
        assertThat(node.pool().head()).isEqualTo(node.durable());
      }
    }
  }

  private void disturb(TestNode node, Random random) {
    switch (random.nextInt(10)) {
      case 0 -> {
        Header before = node.durable();
        node.kill();
        node.start();
        assertThat(node.durable()).isEqualTo(before);
      }
      case 1 -> node.wires().cut();
      case 2, 3, 4 -> node.stickSomeThreads(random);
      default -> node.heal();
    }
    if (random.nextBoolean()) {
      node.pool().submit(Scribe.transaction(submitted++));
    }
  }

  private void checkFinality(TestNode node) {
    for (long number = 0; number <= node.durable().number(); number++) {
      Hash hash = node.chain().store().blocks().finalizedHash(number);
      assertThat(finalized.computeIfAbsent(number, _ -> hash)).isEqualTo(hash);
    }
  }
}
