package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.chain.Blockchain;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.execution.Scribe;
import kestrel.node.config.Config;
import kestrel.node.loop.NodeThread;
import kestrel.node.monitor.Condition;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.store.Store;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What whole nodes do about one another: forks, gossip, wrong clocks and disagreements. */
class NetworkedNodesTest {
  private static final String TRANSACTION = Hex.encode(Scribe.transaction(1).encode());
  private static final String EVENTS =
      "0x26aa394eea5630e07c48ae0c9558cef780d41e5e16056765bc8461851072c9d7";

  private TestNetwork network;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, 4);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void aTransactionSentToAFullNodeIsFinalizedByValidators() {
    network.start(0, 1);
    network.start(2, 3);
    TestNode full = network.start();
    network.runUntil(() -> full.durable().number() == 2);
    var fates = full.rpc().subscribe("author_submitAndWatchExtrinsic", TRANSACTION);
    network.runUntil(() -> fates.get().getLast().has("finalized"));
    assertThat(full.rpc().call("state_getStorage", Hex.encode(Scribe.COPY)).isNull()).isFalse();
    assertThat(full.overview().peersByClient()).containsEntry("kestrel", 2L);
  }

  @Test
  void anAcceptedTransactionThatNoPeerHasSeenOutlastsTwoPowerCuts() {
    TestNode validators = network.start(0, 1, 2, 3);
    TestNode full = network.start();
    network.runUntil(() -> full.durable().number() == 2);
    validators.wires().confirmFalsely(true);
    full.rpc().call("author_submitExtrinsic", TRANSACTION);
    full.wires().cut();
    validators.wires().confirmFalsely(false);
    for (int cuts = 0; cuts < 2; cuts++) {
      full.kill();
      full.start();
    }
    network.runUntil(
        () -> !validators.rpc().call("state_getStorage", Hex.encode(Scribe.COPY)).isNull());
  }

  @Test
  void aRestartedNodeNeitherAcceptsNorRefusesUntilItIsCaughtUp() {
    String refused = Hex.encode(Scribe.REFUSED.encode());
    network.start(0, 1, 2, 3);
    TestNode full = network.start();
    network.runUntil(() -> full.durable().number() == 2);
    full.kill();
    network.runSlots(2);
    full.start();
    assertThat(full.rpc().errorOf("author_submitExtrinsic", TRANSACTION)).isEqualTo(4001);

    network.runUntil(() -> full.pool().head().number() == 4);
    assertThat(full.rpc().errorOf("author_submitExtrinsic", refused)).isEqualTo(4001);
    var answer = full.newConnection().begin("author_submitExtrinsic", TRANSACTION);
    var healthWhenAnswered = answer.thenApply(_ -> full.rpc().call("system_health"));

    network.runUntil(healthWhenAnswered::isDone);
    assertThat(answer.join().get("error")).isNull();
    assertThat(healthWhenAnswered.join().get("isSyncing").asBoolean()).isFalse();
    var fates = full.rpc().subscribe("author_submitAndWatchExtrinsic", TRANSACTION);
    network.runUntil(() -> fates.get().getLast().has("finalized"));
    network.runSlots(2);
    assertThat(full.rpc().errorOf("author_submitExtrinsic", refused)).isEqualTo(1010);
  }

  @Test
  void aNodeThatHasFallenBehindSaysSoInPlaceOfARefusal() {
    network.start(0, 1, 2, 3);
    TestNode full = network.start();
    network.runUntil(() -> full.durable().number() == 2);
    full.wires().cut();
    network.runSlots(8);
    String refused = Hex.encode(Scribe.REFUSED.encode());
    assertThat(full.rpc().errorOf("author_submitExtrinsic", refused)).isEqualTo(4005);
  }

  /** The node cannot tell this one from a payment that the blocks it lacks have made valid. */
  @Test
  void aNodeThatIsOnlyAFewSlotsBehindSaysSoToo() {
    network.start(0, 1, 2, 3);
    TestNode full = network.start();
    network.runUntil(() -> full.durable().number() == 2);
    full.wires().cut();
    network.runSlots(5);
    String refused = Hex.encode(Scribe.REFUSED.encode());
    assertThat(full.rpc().errorOf("author_submitExtrinsic", refused)).isEqualTo(4005);
  }

  @Test
  void aNodeOnAForkOfItsOwnSaysSoThoughItsHeadIsOfThisSlot() {
    TestNode minority = network.start(3);
    network.start(0, 1, 2);
    network.runUntil(() -> minority.durable().number() == 2);
    minority.wires().cut();
    network.runUntil(() -> minority.pool().head().number() == 4);
    String refused = Hex.encode(Scribe.REFUSED.encode());
    assertThat(minority.rpc().errorOf("author_submitExtrinsic", refused)).isEqualTo(4005);
  }

  @Test
  void aPoolThatIsBehindFinalityCatchesUpBeforeItJudgesAClientsTransaction() {
    network.start(0, 1, 2, 3);
    TestNode full = network.start();
    full.threads().stick(NodeThread.POOL_FOLLOW);
    network.runUntil(() -> full.durable().number() == 2);
    full.rpc().call("author_submitExtrinsic", TRANSACTION);
    assertThat(full.pool().head()).isEqualTo(full.durable());
  }

  @Test
  void aFinalTransactionIsNotPendingThoughThePoolIsBehind() {
    network.start(0, 1, 2, 3).pool().offer(Scribe.transaction(1));
    TestNode full = network.start();
    full.threads().stick(NodeThread.POOL_FOLLOW, NodeThread.POOL_CHECK);
    full.pool().offer(Scribe.transaction(1));
    network.runUntil(() -> full.durable().number() == 2);
    assertThat(full.pool().size()).isOne();
    assertThat(full.rpc().call("author_pendingExtrinsics").size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 40})
  void aWalletCanStillAskAboutTheBlockThatHeldItsTransactionOnceFinalityHasDeletedIt(
      int slotsApart) {
    TestNode minority = network.start(3);
    TestNode majority = network.start(0, 1, 2);
    network.runUntil(() -> minority.durable().number() == 2);
    var fates = submitAndCutOff(minority, majority);
    network.runUntil(() -> fates.get().getLast().has("inBlock"));
    String lost = fates.get().getLast().get("inBlock").asString();
    Supplier<List<JsonNode>> answers =
        () ->
            List.of(
                minority.rpc().call("chain_getHeader", lost),
                minority.rpc().call("chain_getBlock", lost),
                minority.rpc().call("state_getRuntimeVersion", lost),
                minority.rpc().call("state_getStorage", EVENTS, lost),
                minority.rpc().call("state_queryStorageAt", List.of(EVENTS), lost));
    List<JsonNode> before = answers.get();

    network.runSlots(slotsApart);
    minority.wires().heal();
    network.runUntil(() -> !minority.chain().store().hasState(Hash.fromHex(lost)));
    assertThat(answers.get()).isEqualTo(before);
  }

  @Test
  void aWatchWhoseAnswerWaitedDoesNotNameABlockThatLostMeanwhile() {
    TestNode minority = network.start(3);
    network.start(0, 1, 2);
    network.runUntil(() -> minority.durable().number() == 2);
    minority.threads().stick(NodeThread.SAVER);
    minority.wires().pull();
    var answer = minority.rpc().begin("author_submitAndWatchExtrinsic", TRANSACTION);
    network.runUntil(() -> minority.pool().size() == 0);
    Hash lost = minority.pool().head().hash();
    minority.wires().heal();
    network.runUntil(() -> !minority.chain().store().hasState(lost));
    network.settle();
    assertThat(answer).isNotDone();

    minority.threads().stick();
    network.runUntil(answer::isDone);
    JsonNode watch = answer.join().required("result");
    network.runUntil(() -> minority.rpc().told(watch).getLast().has("finalized"));
    assertThat(minority.rpc().told(watch).toString()).doesNotContain(lost.toString());
  }

  @Test
  void aPoolThatFinalityLeftOnADeletedForkStillTakesItsTransactionsBack() {
    TestNode minority = network.start(3);
    TestNode majority = network.start(0, 1, 2);
    network.runUntil(() -> minority.durable().number() == 2);
    var fates = submitAndCutOff(minority, majority);
    network.runUntil(() -> fates.get().getLast().has("inBlock"));
    Hash lost = Hash.fromHex(fates.get().getLast().get("inBlock").asString());
    network.runSlots(5);

    minority.threads().stick(NodeThread.POOL_FOLLOW);
    minority.wires().heal();
    network.runUntil(() -> minority.chain().store().blocks().header(lost) == null);
    assertThat(fates.get()).hasSize(2);
    assertThat(minority.rpc().call("system_accountNextIndex", Hash.ZERO.toString()).asInt())
        .as("the nonce after that of the kept transaction")
        .isEqualTo(6);
    assertThat(fates.get().getLast().get("retracted").asString()).isEqualTo(lost.toString());

    minority.threads().stick();
    network.runUntil(() -> fates.get().getLast().has("finalized"));
    assertThat(majority.rpc().call("state_getStorage", Hex.encode(Scribe.COPY)).isNull()).isFalse();
  }

  /** Leaves the node with the only copy, and returns what its watch has been told. */
  private static Supplier<List<JsonNode>> submitAndCutOff(TestNode node, TestNode peer) {
    peer.wires().confirmFalsely(true);
    var fates = node.rpc().subscribe("author_submitAndWatchExtrinsic", TRANSACTION);
    node.wires().cut();
    peer.wires().confirmFalsely(false);
    return fates;
  }

  @Test
  void aNodeSaysWhyItVotesAndWhatItDrops() {
    TestNode node = network.start(0, 1, 2);
    TestNode other = network.start(3);
    network.runUntil(() -> node.durable().number() == 3);
    assertThat(node.count("kestrel_vote_causes", "prevote", "new_block")).isEqualTo(3);
    assertThat(node.count("kestrel_vote_causes", "precommit", "prevotes_settled")).isEqualTo(3);

    Header head = node.durable();
    UnsealedHeader next =
        new UnsealedHeader(
            head.hash(), 4, head.stateRoot(), Body.EMPTY.root(), head.slot() + 1, 0, null);
    other.engineHears(next.seal(Signature.fromBytes(new byte[Signature.BYTES])));
    assertThat(other.count("kestrel_dropped", "header_bad_seal")).isEqualTo(1);
  }

  @Test
  void aShadowAgreesWithTheValidatorThatItFollowsAndRemembersSo() throws IOException {
    TestNode shadow = network.start(Map.of("shadow.keys", "['" + TestNetwork.key(0) + "']"));
    network.start(0, 1);
    network.start(2, 3);
    network.runUntil(() -> shadow.durable().number() == 8);
    JsonNode totals = shadow.rpc().call("tessera_shadow").get("totals");
    assertThat(totals.get("roots_matched").asInt()).isEqualTo(8);
    assertThat(totals.path("votes_same").asInt(0)).as(totals.toString()).isPositive();
    assertThat(totals.has("votes_other_fork")).isFalse();
    assertThat(Files.readString(shadow.config.data().resolve("shadow.jsonl")))
        .contains("votes_same");

    shadow.kill();
    shadow.start();
    assertThat(shadow.rpc().call("tessera_shadow").get("totals")).isEqualTo(totals);
  }

  @Test
  void aClockThatIsSetWrongIsReported() {
    network.start(0, 1, 2, 3);
    TestNode node = network.start();
    network.runUntil(() -> node.durable().number() == 2);
    node.threads().setWallClockBy(60_000);
    network.runUntil(() -> node.overview().condition() == Condition.WRONG_CLOCK);
    assertThat(node.overview().clock().jumps()).isEqualTo(1);
    assertThat(node.overview().clock().offsetMillis()).isEqualTo(60_000);
  }

  @Test
  void aKeyThatIsAlreadyAtWorkElsewhereIsNotUsed() {
    TestNode first = network.start(0, 1, 2, 3);
    network.runUntil(() -> first.durable().number() == 2);
    TestNode second = network.start(0);
    network.runUntil(() -> second.overview().condition() == Condition.CONTESTED);
    assertThat(second.count("kestrel_votes_cast")).isZero();
  }

  @Test
  void aValidatorThatSignsTwoBlocksForASlotLeavesOneProof() throws IOException {
    TestNode node = network.start();
    Header genesis = network.genesis;
    Key author =
        AuthorSchedule.authors(genesis, node.chain().checkpoint().set(), genesis, 1).getFirst();
    SigningKey key = keys().get(node.chain().checkpoint().set().indexOf(author));
    List<Header> rivals =
        Stream.of(Hash.ZERO, genesis.hash())
            .map(root -> new UnsealedHeader(genesis.hash(), 1, root, Body.EMPTY.root(), 1, 0, null))
            .map(fields -> fields.seal(key.sign(fields.sealMessage())))
            .toList();
    rivals.forEach(node::engineHears);
    network.runSlots(1);
    assertThat(Files.readString(node.config.data().resolve("evidence/" + author + ".json")))
        .contains(rivals.stream().map(header -> Hex.encode(header.encode())).toList());
  }

  @Test
  void aNodeThatRejectsAFinalizedBlockStopsAndReportsItEvenAfterARestart() {
    TestNode liar = network.add(Map.of());
    Header wrong = finalizeAWrongRoot(network, liar.config);
    liar.start();
    TestNode node = network.start();
    network.runUntil(() -> node.overview().divergence() != null);

    for (int life = 0; life < 2; life++) {
      assertThat(node.overview().condition()).isEqualTo(Condition.DIVERGED);
      assertThat(node.durable()).isEqualTo(network.genesis);
      assertThat(node.rpc().errorOf("author_submitExtrinsic", TRANSACTION)).isEqualTo(4004);
      assertThat(node.rpc().call("tessera_status").get("divergence").toString())
          .contains(wrong.hash().toString(), "state_root");
      assertThat(node.config.data().resolve("evidence")).isNotEmptyDirectory();
      node.kill();
      node.start();
      network.runSlots(2);
    }
  }

  @Test
  void aRejectionCountsOnlyOnceConfirmedAndTheImportThreadDoesNotWaitForThat() {
    TestNode liar = network.add(Map.of());
    finalizeAWrongRoot(network, liar.config);
    liar.start();
    TestNode node = network.start();
    node.threads().stick(NodeThread.CONFIRM);
    network.runUntil(() -> node.threads().isDue(NodeThread.CONFIRM));
    network.runSlots(3);
    assertThat(node.threads().isDue(NodeThread.IMPORT)).isFalse();
    assertThat(node.overview().divergence()).isNull();

    node.threads().stick();
    network.runUntil(() -> node.overview().divergence() != null);
  }

  /** In the order of the set. */
  private static List<SigningKey> keys() {
    return IntStream.range(0, 4)
        .mapToObj(TestNetwork::seed)
        .map(SigningKey::fromSeed)
        .sorted(Comparator.comparing(SigningKey::key))
        .toList();
  }

  /** Writes into a node's store what a quorum with a bug would have finalized. */
  static Header finalizeAWrongRoot(TestNetwork network, Config config) {
    Header genesis = network.genesis;
    List<SigningKey> keys = keys();
    try (Blockchain chain = config.openChain()) {
      Store store = chain.store();
      Key author = AuthorSchedule.authors(genesis, chain.checkpoint().set(), genesis, 1).getFirst();
      State state =
          store.state(genesis.hash()).apply(Changes.builder().clear(Scribe.SOURCE).build());
      UnsealedHeader fields =
          new UnsealedHeader(genesis.hash(), 1, state.root(), Body.EMPTY.root(), 1, 0, null);
      Header header =
          fields.seal(
              keys.get(chain.checkpoint().set().indexOf(author)).sign(fields.sealMessage()));
      byte[] ballot =
          new Ballot(Position.first(genesis.hash()), VoteKind.PRECOMMIT, header.id()).encode();
      var precommits =
          keys.stream()
              .map(key -> new Justification.Precommit(header.id(), key.sign(ballot), key.key()))
              .toList();
      store.blocks().put(new Block(header, Body.EMPTY));
      store.putState(header, state);
      store.finalize(header.hash(), new Justification(1, header.id(), precommits, List.of()));
      return header;
    }
  }
}
