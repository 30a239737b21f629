package kestrel.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Effect;
import kestrel.execution.Scribe;
import kestrel.execution.host.ProgramCache;
import kestrel.node.divergence.Divergence;
import kestrel.node.divergence.DivergenceService;
import kestrel.node.monitor.Condition;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.Witness;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Justification;
import kestrel.store.Store;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** F12, F13 and D3: a whole node that cannot take a quorum's word, and what it says. */
class TrustTest {
  private static final int LOCK_SLOTS = 30;
  private static final int CATCHING_UP = 4001;

  @TempDir Path folder;

  @Test
  void aNodeThatHasLostTheRejectedBlockJudgesItAgainByItsReport() throws IOException {
    assertResumesByReport(whole -> whole, true);
  }

  @Test
  void soDoesOneWhoseWitnessLacksWhatTheMendedExecutionReads() throws IOException {
    assertResumesByReport(TrustTest::emptied, false);
  }

  @Test
  void butItSignsNothingUntilItHasFinalizedThatBlock() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode validator = network.start(0);
      network.runUntil(() -> validator.durable().number() == 2);
      Header parent = validator.durable();
      Witness witness = emptied(witnessOfABadChild(validator));
      divergeAndLoseTheBlock(validator, witness);

      validator.start();
      network.runSlots(20);

      assertThat(validator.durable()).isEqualTo(parent);
      assertThat(validator.rpc().call("tessera_status").at("/progress/head/number").asLong())
          .isEqualTo(2);
      assertThat(validator.overview().condition()).isEqualTo(Condition.DIVERGED);
      assertThat(validator.rpc().call("tessera_status").at("/divergence/number").asLong())
          .isEqualTo(3);
    }
  }

  private static Witness witnessOfABadChild(TestNode validator) {
    Header parent = validator.durable();
    var fields =
        new UnsealedHeader(
            parent.hash(),
            parent.number() + 1,
            Hash.ZERO,
            Body.EMPTY.root(),
            parent.slot() + 1,
            0,
            null);
    Header bad = fields.seal(SigningKey.fromSeed(TestNetwork.seed(0)).sign(fields.sealMessage()));
    return validator.chain().importer().witness(new Block(bad, Body.EMPTY), TestNetwork.key(0));
  }

  static Witness emptied(Witness whole) {
    return new Witness(whole.genesis(), whole.parent(), whole.block(), whole.author(), List.of());
  }

  /** Leaves the node stopped, with the record and the report, but not the block. */
  static void divergeAndLoseTheBlock(TestNode node, Witness witness) throws IOException {
    Header lost = witness.block().header();
    Justification proof = new Justification(1, lost.id(), List.of(), List.of());
    node.chain()
        .store()
        .saveDivergence(new Divergence(lost, "state_root", null, proof, 0, null).encode());
    node.kill();
    Path evidence = Files.createDirectories(node.config.data().resolve("evidence"));
    Files.writeString(
        evidence.resolve("divergence-" + lost.hash().brief() + ".json"),
        "{\"witness\": \"%s\"}".formatted(Hex.encode(witness.encode())));
  }

  private void assertResumesByReport(UnaryOperator<Witness> asReported, boolean isAtOnce)
      throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode validator = network.start(0);
      network.runUntil(() -> validator.durable().number() == 2);
      Header lost = validator.durable();
      Block block = requireNonNull(validator.chain().blocks().block(lost.hash()));
      Witness witness =
          validator.chain().importer().witness(block, validator.chain().blocks().authorOf(lost));
      TestNode node = network.start();
      divergeAndLoseTheBlock(node, asReported.apply(witness));

      node.start();

      assertThat(node.overview().condition() != Condition.DIVERGED)
          .as("whether it has resumed at its start")
          .isEqualTo(isAtOnce);
      network.runUntil(() -> node.durable().number() > 2);
      assertThat(node.overview().condition()).as("its condition").isNotEqualTo(Condition.DIVERGED);
      assertThat(node.rpc().call("tessera_status").get("divergence").isNull()).isTrue();
      assertThat(node.chain().store().divergence()).isNull();
    }
  }

  @Test
  void aNodeThatWasCutOffForLongerThanTheLockStopsAnsweringAndSaysWhy() throws IOException {
    try (TestNetwork network = withLock()) {
      network.start(0);
      TestNode node = network.start();
      network.runUntil(() -> node.durable().number() == 2);

      node.wires().cut();
      network.runSlots(LOCK_SLOTS + 1);
      node.heal();
      network.runSlots(20);

      assertThat(node.durable().number()).isEqualTo(2);
      assertThat(node.overview().condition()).isEqualTo(Condition.EXPIRED);
      assertThat(node.rpc().call("tessera_status").get("expired").asBoolean()).isTrue();
      assertThat(node.rpc().errorOf("chain_getFinalizedHead")).isEqualTo(CATCHING_UP);
    }
  }

  @Test
  void anEmptyDiskOnAnOldChainCatchesUpOnlyWithACheckpoint() throws IOException {
    try (TestNetwork network = withLock()) {
      TestNode validator = network.start(0);
      network.runSlots(LOCK_SLOTS + 5);
      String checkpoint = validator.rpc().call("tessera_status").get("checkpoint").asString();

      TestNode unwary = network.start();
      TestNode told = network.start(Map.of("checkpoint", checkpoint));
      network.runUntil(() -> told.overview().condition() == Condition.HEALTHY);

      assertThat(unwary.durable()).isEqualTo(network.genesis);
      assertThat(unwary.overview().condition()).isEqualTo(Condition.EXPIRED);
    }
  }

  @Test
  void aDivergenceOnAHeaderIsReportedAndOutlastsARestart() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode validator = network.start(0);
      network.runUntil(() -> validator.durable().number() == 1);
      Header parent = validator.durable();
      network.runUntil(() -> validator.durable().number() == 2);
      Header failed = validator.durable().unsealed().seal(Signature.fromBytes(new byte[64]));
      TestNode node = network.add(Map.of());
      node.start();

      new DivergenceService(node.chain(), node.config.data(), node.threads())
          .record(
              new Effect.DivergedOnHeader(
                  failed,
                  parent,
                  List.of(),
                  new Justification(1, failed.id(), List.of(), List.of()),
                  0));
      node.threads().runAll();
      node.kill();
      node.start();
      network.runSlots(2);

      assertThat(node.overview().condition()).isEqualTo(Condition.DIVERGED);
      var divergence = node.rpc().call("tessera_status").get("divergence");
      assertThat(divergence.get("rule").asString()).isEqualTo("header");
      assertThat(Path.of(divergence.get("report").asString())).content().contains("parent");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"header", "root"})
  void aDivergenceOutlastsTheLossOfItsBlocks(String rule) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode validator = network.start(0);
      network.runUntil(() -> validator.durable().number() == 2);
      Header lost = validator.durable();
      Justification proof = new Justification(1, lost.id(), List.of(), List.of());
      TestNode node = network.add(Map.of());
      node.start();
      node.chain()
          .store()
          .saveDivergence(new Divergence(lost, rule, null, proof, 0, null).encode());
      node.kill();
      node.start();
      network.runSlots(2);

      assertThat(node.overview().condition()).isEqualTo(Condition.DIVERGED);
      assertThat(node.rpc().call("tessera_status").at("/divergence/number").asLong()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"header", "body"})
  void aDivergenceOnWhatDoesNotDecodeIsReportedAndOutlastsARestart(String rule) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      ScaleWriter out = new ScaleWriter().hash(network.genesis.hash()).compact(1);
      byte[] noDigest = out.hash(Hash.ZERO).hash(Hash.ZERO).compact(0).toBytes();
      Header header = ScaleReader.decode(noDigest, Header::readLoosely);
      Body padded = ScaleReader.decode(new byte[] {4, 5, 0, 7}, Body::readLoosely);
      Justification proof = new Justification(1, header.id(), List.of(), List.of());
      TestNode node = network.add(Map.of());
      node.start();

      var service = new DivergenceService(node.chain(), node.config.data(), node.threads());
      if (rule.equals("header")) {
        service.record(new Effect.DivergedOnHeader(header, network.genesis, List.of(), proof, 0));
      } else {
        service.record(new Effect.DivergedOnBody(new Block(header, padded), List.of(), proof, 0));
      }
      node.threads().runAll();
      node.kill();
      node.start();
      network.runSlots(2);

      var divergence = node.rpc().call("tessera_status").get("divergence");
      assertThat(divergence.get("rule").asString()).isEqualTo(rule);
      assertThat(Path.of(divergence.get("report").asString())).content().contains("FORM");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aValidUpgradeBecomesTheHeadWithOrWithoutTheMark(boolean isMarked) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode node = network.start();
      Store store = node.chain().store();
      Hash genesis = network.genesis.hash();
      KeyValue code = new KeyValue(ProgramCache.CODE, Scribe.program());
      State state = store.state(genesis).apply(Changes.setting(List.of(code)));
      UnsealedHeader fields =
          new UnsealedHeader(genesis, 1, state.root(), Body.EMPTY.root(), 1, 0, null)
              .upgrading(isMarked);
      Header block =
          fields.seal(SigningKey.fromSeed(TestNetwork.seed(0)).sign(fields.sealMessage()));
      store.blocks().put(new Block(block, Body.EMPTY));
      store.putState(block, state);
      node.kill();
      node.start();
      network.runSlots(4);

      long head = node.rpc().call("tessera_status").at("/progress/head/number").asLong();
      assertThat(head).isOne();
    }
  }

  private TestNetwork withLock() throws IOException {
    KeyValue rules = new KeyValue(StakeRules.KEY, new StakeRules(0, LOCK_SLOTS).encode());
    List<KeyValue> state = TestNetwork.scribesState();
    return new TestNetwork(folder, 1, List.of(state.getFirst(), rules, state.getLast()));
  }
}
