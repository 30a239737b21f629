package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.execution.host.ProgramCache;
import kestrel.node.loop.NodeThread;
import kestrel.rpc.json.DirectClient;
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * What clients are promised (R2, R3, R5), on real nodes with tiny pools. A seed chooses what is
 * submitted, what peers flood the pools with, which threads lag, and who is cut off or loses power.
 * {@code -Dseeds=N} tries more, from {@code -DfirstSeed}.
 */
class RandomClientsTest {
  private static final int VALIDATORS = 4;
  private static final int WALLETS = 8;
  private static final int STRANGERS = 16;
  private static final int FAULTY_SLOTS = 50;
  private static final int CATCHING_UP = 4001;
  private static final long PATIENCE_MILLIS = 3 * TestNetwork.SLOT_MILLIS + 5000;

  private final List<TestWallet> wallets = new ArrayList<>();
  private final List<TestWallet> strangers = new ArrayList<>();
  private final Set<DirectClient> started = new HashSet<>();

  static IntStream seeds() {
    int first = Integer.getInteger("firstSeed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatWasAcceptedIsFinalizedAndNoAnswerIsWrong(int seed, @TempDir Path folder)
      throws IOException {
    Random random = new Random(seed);
    Map<String, String> settings = Map.of("pool.transactions", "" + (16 << random.nextInt(4)));
    boolean isFlooded = random.nextBoolean();
    try (TestNetwork network = new TestNetwork(folder, VALIDATORS, genesisState())) {
      List<TestNode> nodes = new ArrayList<>();
      IntStream.range(0, VALIDATORS).forEach(key -> nodes.add(network.start(settings, key)));
      // What a node with no key accepts can reach a block only through gossip.
      nodes.add(network.start(settings));
      nodes.forEach(node -> follow(network, node));
      for (int slot = 0; slot < FAULTY_SLOTS; slot++) {
        disturb(network, any(nodes, random), random);
        for (int count = random.nextInt(24); count > 0; count--) {
          any(wallets, random).submitNext(any(nodes, random), random.nextBoolean());
        }
        any(wallets, random).submitRival(any(nodes, random));
        if (isFlooded && random.nextInt(4) == 0) {
          TestNode victim = any(nodes, random);
          strangers.forEach(stranger -> stranger.flood(victim, random.nextInt(16)));
        }
        network.runSlots(1);
        nodes.forEach(node -> node.rpc().call("tessera_status"));
      }

      nodes.forEach(TestNode::heal);
      awaitQuiet(network, nodes.getFirst());
      wallets.getFirst().checkNonces();
      wallets.forEach(wallet -> wallet.checkAgainst(nodes.getFirst()));
    }
  }

  private List<KeyValue> genesisState() {
    IntStream.range(0, WALLETS).forEach(index -> wallets.add(new TestWallet(index)));
    IntStream.range(0, STRANGERS).forEach(index -> strangers.add(new TestWallet(WALLETS + index)));
    return Stream.concat(
            Stream.concat(wallets.stream(), strangers.stream()).map(TestWallet::genesisRow),
            Stream.of(new KeyValue(ProgramCache.CODE, NonceProgram.program())))
        .toList();
  }

  private void disturb(TestNetwork network, TestNode node, Random random) {
    switch (random.nextInt(10)) {
      case 0, 1 -> {
        node.kill();
        node.start();
        follow(network, node);
      }
      case 2 -> node.wires().cut();
      case 3 -> node.wires().pull();
      case 4, 5 -> node.stickSomeThreads(random);
      default -> node.heal();
    }
  }

  /** Runs until no wallet's transaction has been finalized for a long while. */
  private void awaitQuiet(TestNetwork network, TestNode node) {
    long before;
    do {
      before = finalizedCount(node);
      long target = node.durable().number() + 30;
      network.runUntil(() -> node.durable().number() >= target - 15);
      network.runUntil(() -> node.durable().number() >= target);
    } while (finalizedCount(node) > before);
  }

  private long finalizedCount(TestNode node) {
    return wallets.stream().mapToLong(wallet -> wallet.finalizedNonce(node)).sum();
  }

  /** The store changes first and clients are told last, so questions are asked in between. */
  private void follow(TestNetwork network, TestNode node) {
    node.rpc().subscribe("chain_subscribeFinalizedHeads");
    node.rpc().subscribe("state_subscribeStorage", List.of("0x00"));
    node.threads()
        .observe(thread -> {
          if (thread == NodeThread.DISK || thread == NodeThread.SUBSCRIBERS) {
            checkAnswers(network, node);
          }
        });
  }

  private void checkAnswers(TestNetwork network, TestNode node) {
    DirectClient rpc = node.rpc();
    assertThat(rpc.isDisconnected()).isFalse();
    JsonNode finalized = rpc.send("chain_getFinalizedHead");
    if (finalized.at("/error/code").asInt(0) == CATCHING_UP) {
      return;
    }
    String hash = finalized.get("result").asString();
    assertThat(rpc.call("chain_getBlock").has("block")).isTrue();
    assertThat(rpc.call("chain_getHeader", hash).isNull()).isFalse();
    JsonNode justification = rpc.send("tessera_justification", hash);
    boolean isGenesis = hash.equals(node.chain().store().genesis().hash().toString());
    assertThat(justification.path("result").isNull()).isEqualTo(isGenesis);
    CompletableFuture<?> nonce = wallets.getFirst().askNonce(node, hash);
    // Wallets take a held submission for an accepted one, so a start's inquiries must end (R5.7).
    if (started.add(rpc)) {
      long endMillis = network.nowMillis() + PATIENCE_MILLIS;
      while (!nonce.isDone() && network.nowMillis() < endMillis) {
        network.step();
      }
    }
  }

  private static <T> T any(List<T> all, Random random) {
    return all.get(random.nextInt(all.size()));
  }
}
