package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Scribe;
import kestrel.execution.Validity;
import kestrel.execution.host.ProgramCache;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.ChainParams.Timings;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Address;
import kestrel.signer.Signer;
import kestrel.store.GenesisFile;
import kestrel.trie.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * A chain's genesis and its {@link TestNode}s, which share a clock and are joined by wires that
 * take no time. Nothing happens between a test's calls.
 */
final class TestNetwork implements AutoCloseable {
  static final long SLOT_MILLIS = 600;
  static final byte[] SOURCE_VALUE = {1, 2, 3};

  /** The program finds this of every transaction, so they all compete for one nonce. */
  static final Validity.Valid VALIDITY =
      new Validity.Valid(Key.fromBytes(new byte[32]), 5, 5, 9, Validity.Valid.NO_EXPIRY);

  private static final long STEP_MILLIS = 25;
  private static final int LAST_SLOT = 1_000;
  private static final int PATIENCE_SLOTS = 60;

  final Path folder;
  final Header genesis;
  private final List<TestNode> nodes = new ArrayList<>();
  private long nowMillis;

  /** A new network, one slot before its genesis, whose validators have the first few seeds. */
  TestNetwork(Path folder, int validators) throws IOException {
    this(folder, validators, scribesState());
  }

  TestNetwork(Path folder, int validators, List<KeyValue> state) throws IOException {
    this(folder, validators, state, null);
  }

  TestNetwork(Path folder, int validators, List<KeyValue> state, @Nullable Timings timings)
      throws IOException {
    this.folder = folder;
    this.nowMillis = 1_000_000;
    this.genesis = writeGenesis(folder, validators, nowMillis + SLOT_MILLIS, state, timings);
  }

  static Header writeGenesis(Path folder, int validators, long startMillis) throws IOException {
    return writeGenesis(folder, validators, startMillis, scribesState(), null);
  }

  private static Header writeGenesis(
      Path folder,
      int validators,
      long startMillis,
      List<KeyValue> state,
      @Nullable Timings timings)
      throws IOException {
    List<Key> keys = IntStream.range(0, validators).mapToObj(TestNetwork::key).sorted().toList();
    new Launch(folder.resolve("genesis.bin")).declare();
    return GenesisFile.write(
        folder.resolve("genesis.bin"),
        ChainParams.preset(startMillis, SLOT_MILLIS).with(timings),
        new ValidatorSet(keys),
        state);
  }

  static List<KeyValue> scribesState() {
    return List.of(
        new KeyValue(ProgramCache.CODE, Scribe.program(VALIDITY)),
        new KeyValue(Scribe.SOURCE, SOURCE_VALUE));
  }

  static byte[] seed(int index) {
    return Hash.of(new byte[index]).toBytes();
  }

  static Key key(int index) {
    return Signer.keyOf(seed(index));
  }

  /** Starts a node with these validators' keys, which dials those made before it. */
  TestNode start(int... validators) {
    return start(Map.of(), validators);
  }

  TestNode start(Map<String, String> settings, int... validators) {
    TestNode node = add(settings, validators);
    node.start();
    return node;
  }

  /** The same, but it is not started yet. */
  TestNode add(Map<String, String> settings, int... validators) {
    Map<String, String> all = new HashMap<>(settings);
    all.put(
        "network.boot_nodes",
        nodes.stream().map(node -> "'" + node.address() + "'").toList().toString());
    List<byte[]> seeds = IntStream.of(validators).mapToObj(TestNetwork::seed).toList();
    nodes.add(new TestNode(this, nodes.size(), all, seeds));
    return nodes.getLast();
  }

  long nowMillis() {
    return nowMillis;
  }

  Optional<TestNode> reachableAt(Address address) {
    return running()
        .filter(node -> node.address().equals(address) && !node.wires().isCut())
        .findAny();
  }

  /** Runs all that is due now, on every thread that is not stuck. Older nodes go first. */
  void settle() {
    boolean ranAny;
    do {
      ranAny = running().anyMatch(node -> node.threads().runAll());
    } while (ranAny);
  }

  /**
   * Runs one node's due tasks, or else lets a moment pass. Says whether there is reason to go on.
   */
  boolean step() {
    if (running().noneMatch(node -> node.threads().runAll())) {
      passAMoment();
    }
    return nowMillis < genesis.params().slotStartMillis(LAST_SLOT);
  }

  private void passAMoment() {
    nowMillis += STEP_MILLIS;
    running().forEach(node -> node.threads().advance(STEP_MILLIS));
  }

  /** Time passes, and no node runs. */
  void freezeFor(long millis) {
    nowMillis += millis;
    running().forEach(node -> node.threads().advance(millis));
  }

  void runSlots(int slots) {
    long endMillis = nowMillis + slots * SLOT_MILLIS;
    runUntil(() -> nowMillis >= endMillis);
  }

  /** Lets time pass until the condition holds, and fails if it does not within many slots. */
  void runUntil(BooleanSupplier condition) {
    long endMillis = nowMillis + PATIENCE_SLOTS * SLOT_MILLIS;
    for (settle(); !condition.getAsBoolean(); settle()) {
      assertThat(nowMillis).as("the time spent waiting").isLessThan(endMillis);
      passAMoment();
    }
  }

  @Override
  public void close() {
    running().forEach(TestNode::kill);
  }

  private Stream<TestNode> running() {
    return nodes.stream().filter(TestNode::isRunning);
  }
}
