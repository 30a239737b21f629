package kestrel.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.KnownBug;
import kestrel.execution.Scribe;
import kestrel.execution.host.ProgramCache;
import kestrel.node.loop.NodeThread;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.vote.Justification;
import kestrel.rpc.json.DirectClient;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a wallet sees of a running node (R1 to R3). */
class RpcMethodsTest {
  private static final String SOURCE = Hex.encode(Scribe.SOURCE);
  private static final String COPY = Hex.encode(Scribe.COPY);
  private static final String VALUE = Hex.encode(TestNetwork.SOURCE_VALUE);
  private static final String TRANSACTION = Hex.encode(Scribe.transaction(1).encode());
  private static final int BAD_PARAMETERS = -32602;

  private TestNetwork network;
  private TestNode node;
  private DirectClient rpc;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, 1);
    node = network.start(0);
    rpc = node.rpc();
    network.runUntil(() -> node.durable().number() == 2);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void blocksAreFoundByNumberAndHash() {
    Header last = node.durable();
    String hash = last.hash().toString();
    assertThat(rpc.call("chain_getBlockHash").asString()).isEqualTo(hash);
    assertThat(rpc.call("chain_getBlockHash", 1).asString())
        .isEqualTo(last.parentHash().toString());
    assertThat(rpc.call("chain_getBlockHash", 3).isNull()).isTrue();
    assertThat(rpc.call("chain_getHeader", hash).get("number").asString()).isEqualTo("0x2");
    assertThat(rpc.call("chain_getBlock").at("/block/header"))
        .isEqualTo(rpc.call("chain_getHeader"));
    for (String method : List.of("chain_getBlock", "chain_getHeader", "tessera_justification")) {
      assertThat(rpc.errorOf(method, Hash.ZERO.toString())).isEqualTo(4002);
    }
    byte[] proof = Hex.decode(rpc.call("tessera_justification", hash).asString());
    assertThat(ScaleReader.decode(proof, Justification::read).target()).isEqualTo(last.id());
  }

  @Test
  void aNodeThatIsCutOffDoesNotSayThatALaterBlockIsYetToBeMade() {
    TestNode full = network.start();
    network.runUntil(() -> full.durable().number() == 5);
    full.wires().pull();
    network.runSlots(5);
    assertThat(full.rpc().errorOf("chain_getBlockHash", 7)).isEqualTo(4005);
  }

  @Test
  void aQuestionAboutABlockThatMayBeOnItsWayWaits() {
    TestNode full = network.start();
    network.runUntil(() -> full.durable().number() == 5);
    full.wires().pull();
    network.runUntil(() -> node.durable().number() == 6);
    for (String method : List.of("chain_getHeader", "chain_getBlock", "state_getRuntimeVersion")) {
      assertThat(full.rpc().wouldWait(method, node.durable().hash().toString())).isTrue();
      assertThat(full.rpc().wouldWait(method, full.durable().hash().toString())).isFalse();
    }
    assertThat(full.rpc().wouldWait("chain_getBlockHash", 6)).isTrue();
    assertThat(full.rpc().wouldWait("chain_getBlockHash", 9)).isFalse();
  }

  @Test
  void aNodeThatIsCatchingUpSaysSoInWordsOnWhichSubsquidTriesAgain() {
    node.kill();
    JsonNode error = network.start().rpc().send("chain_getFinalizedHead").get("error");
    assertThat(error.get("message").asString()).containsPattern("request.*timed out");
  }

  @Test
  void aProgramThatGivesNoNonceDoesNotMakeOneLookUnused(@TempDir Path folder) throws IOException {
    var state = List.of(new KeyValue(ProgramCache.CODE, Scribe.programWithout("Tessera_nonce")));
    try (TestNetwork other = new TestNetwork(folder, 1, state)) {
      TestNode bad = other.start(0);
      other.runUntil(() -> bad.durable().number() == 2);
      assertThat(bad.rpc().errorOf("tessera_nonceFate", Hash.ZERO.toString(), 0)).isEqualTo(-32603);
      assertThat(bad.rpc().errorOf("system_accountNextIndex", Hash.ZERO.toString()))
          .isEqualTo(-32603);
    }
  }

  @Test
  @KnownBug(value = "substitute-changes-final-answer", failsWith = "a final block's metadata")
  void aSubstituteChangesNoAnswerAboutTheFinalBlockOnWhichItBegins() throws IOException {
    byte[] stored = Scribe.program(TestNetwork.VALIDITY);
    Files.writeString(
        network.folder.resolve("fixed.wasm"),
        new String(stored, ISO_8859_1).replace("meta1", "meta9"),
        ISO_8859_1);
    String block = node.durable().hash().toString();
    String setting =
        "[{ from = 2, replaces = '%s', code = 'fixed.wasm' }]".formatted(Hash.of(stored));
    TestNode mended = network.start(Map.of("substitutes", setting));
    network.runUntil(() -> mended.durable().number() == 5);
    assertThat(mended.rpc().call("state_getMetadata", block).asString())
        .as("a final block's metadata")
        .isEqualTo(rpc.call("state_getMetadata", block).asString());
  }

  @Test
  void aTransactionIsPendingUntilABlockHoldsIt() {
    node.threads().stick(NodeThread.BUILD);
    rpc.call("author_submitExtrinsic", TRANSACTION);
    assertThat(rpc.call("author_pendingExtrinsics").valueStream().map(JsonNode::asString))
        .containsExactly(TRANSACTION);

    node.threads().stick();
    network.runUntil(() -> node.durable().number() == 5);
    assertThat(rpc.call("author_pendingExtrinsics").size()).isZero();
  }

  @Test
  void aTransactionIsFoundByItsHashOnceItIsFinal() {
    String hash = rpc.call("author_submitExtrinsic", TRANSACTION).asString();
    assertThat(rpc.call("tessera_findTransaction", hash).get("found").isNull()).isTrue();
    network.runUntil(() -> node.durable().number() == 5);

    JsonNode search = rpc.call("tessera_findTransaction", hash);
    JsonNode block = rpc.call("chain_getBlock", search.at("/found/block").asString());
    assertThat(block.at("/block/extrinsics").get(search.at("/found/index").asInt()).asString())
        .isEqualTo(TRANSACTION);
    assertThat(search.get("searchedFrom").asInt()).isEqualTo(1);
  }

  @Test
  void anAddressHasAsManySubscriptionsAsTheSettingsSay() {
    for (int i = 0; i < 8_000; i++) {
      assertThat(rpc.send("state_subscribeStorage", List.of(SOURCE)).has("result")).isTrue();
    }
  }

  @Test
  void stateIsReadListedAndProved() {
    assertThat(rpc.call("state_getStorage", SOURCE).asString()).isEqualTo(VALUE);
    assertThat(rpc.call("state_getStorage", COPY).isNull()).isTrue();
    assertThat(rpc.call("state_getStorageHash", SOURCE).asString())
        .isEqualTo(Hash.of(TestNetwork.SOURCE_VALUE).toString());
    assertThat(rpc.call("state_getKeysPaged", "0x73", 10))
        .map(JsonNode::asString)
        .containsExactly(SOURCE);
    assertThat(rpc.call("state_getKeysPaged", "0x73", 10, SOURCE)).isEmpty();
    assertThat(rpc.call("state_queryStorageAt", List.of(SOURCE)).at("/0/changes/0/1").asString())
        .isEqualTo(VALUE);
    List<byte[]> proof =
        rpc.call("state_getReadProof", List.of(SOURCE))
            .get("proof")
            .valueStream()
            .map(each -> Hex.decode(each.asString()))
            .toList();
    assertThat(State.ofProof(node.durable().stateRoot(), proof).get(Scribe.SOURCE))
        .isEqualTo(TestNetwork.SOURCE_VALUE);
    assertThat(rpc.errorOf("state_getStorage", SOURCE, Hash.ZERO.toString())).isEqualTo(4003);
    assertThat(rpc.errorOf("state_getStorage", "no hex")).isEqualTo(BAD_PARAMETERS);
  }

  @Test
  void theProgramAndTheNodeDescribeThemselves() {
    assertThat(rpc.call("state_getRuntimeVersion").get("specName").asString()).isEqualTo("scribe");
    assertThat(Hex.decode(rpc.call("state_getMetadata").asString())).asString().isEqualTo("meta1");
    assertThat(rpc.call("system_properties").get("ss58Format").asInt()).isEqualTo(42);
    assertThat(rpc.call("system_health").get("isSyncing").asBoolean()).isFalse();
    assertThat(rpc.call("rpc_methods").get("methods"))
        .map(JsonNode::asString)
        .contains("tessera_status")
        .noneMatch(name -> name.startsWith("test_"));
  }

  @Test
  void theOperatorsMethodsDoNotExistWhereAProxyMayBePointed() {
    for (String method : List.of("tessera_signingHistory", "tessera_rehearse")) {
      assertThat(rpc.errorOf(method)).isEqualTo(-32601);
      assertThat(rpc.call("rpc_methods").toString()).doesNotContain(method);
      assertThat(node.operatorsRpc().call("rpc_methods").toString()).contains(method);
    }
  }

  @Test
  void aQueryRunsOnAChildsContextAndItsWritesAreDiscarded() {
    String parent = node.durable().parentHash().toString();
    String genesis = rpc.call("chain_getBlockHash", 0).asString();
    assertThat(rpc.call("state_call", "Scribe_copy", "0xabcd", parent).asString())
        .isEqualTo(genesis + parent.substring(2) + "02000000abcd");
    assertThat(rpc.call("state_getStorageAt", COPY, parent).isNull()).isTrue();
    assertThat(rpc.errorOf("state_call", "Scribe_copy", "0x" + "00".repeat(11)))
        .isEqualTo(BAD_PARAMETERS);
    assertThat(rpc.errorOf("state_call", "Scribe_absent", "0x")).isEqualTo(BAD_PARAMETERS);
    assertThat(rpc.errorOf("state_call", "Tessera_nonce", "0x")).isEqualTo(BAD_PARAMETERS);
  }

  @Test
  void metadataIsServedInEachFormatThatHasASection() {
    assertThat(rpc.call("state_call", "Metadata_metadata_versions", "").asString())
        .isEqualTo("0x080e0000000f000000");
    assertThat(Hex.decode(rpc.call("state_call", "Metadata_metadata", "0x").asString()))
        .asString()
        .endsWith("meta1");
    String atVersion = "Metadata_metadata_at_version";
    assertThat(Hex.decode(rpc.call("state_call", atVersion, "0x0f000000").asString()))
        .asString()
        .endsWith("later");
    assertThat(rpc.call("state_call", atVersion, "0x10000000").asString()).isEqualTo("0x00");
    assertThat(rpc.errorOf("state_call", atVersion, "0x0f")).isEqualTo(BAD_PARAMETERS);
  }

  @Test
  void aWatchedTransactionIsReadyThenInABlockThenFinalAndChangesState() {
    var values = rpc.subscribe("state_subscribeStorage", List.of(COPY));
    var fates = rpc.subscribe("author_submitAndWatchExtrinsic", TRANSACTION);
    network.runUntil(() -> node.durable().number() == 3);

    String block = node.durable().hash().toString();
    assertThat(fates.get())
        .map(JsonNode::toString)
        .containsExactly(
            "\"ready\"", "{\"inBlock\":\"" + block + "\"}", "{\"finalized\":\"" + block + "\"}");
    assertThat(rpc.call("chain_getBlock", block).at("/block/extrinsics/0").asString())
        .isEqualTo(TRANSACTION);
    assertThat(values.get())
        .map(each -> each.at("/changes/0/1").isNull())
        .containsExactly(true, false);
    assertThat(rpc.call("state_getStorage", COPY, node.durable().parentHash().toString()).isNull())
        .isTrue();
  }

  @Test
  void thePoolCountsNoncesAndRefusesWithR3sCodes() {
    String sender = TestNetwork.VALIDITY.sender().toString();
    assertThat(rpc.call("system_accountNextIndex", sender).asInt()).isEqualTo(5);
    assertThat(rpc.call("author_submitExtrinsic", TRANSACTION).asString())
        .isEqualTo(Scribe.transaction(1).hash().toString());
    assertThat(rpc.call("system_accountNextIndex", sender).asInt()).isEqualTo(6);
    assertThat(rpc.errorOf("author_submitExtrinsic", Hex.encode(Scribe.transaction(2).encode())))
        .isEqualTo(1014);
    assertThat(rpc.errorOf("author_submitExtrinsic", Hex.encode(Scribe.REFUSED.encode())))
        .isEqualTo(1010);
    assertThat(node.count("kestrel_pool_refusals")).isEqualTo(2);
  }

  @Test
  void theQueryThatAWalletAsksForItsNextNonceCountsWhatWasAccepted() {
    String sender = TestNetwork.VALIDITY.sender().toString();
    rpc.call("author_submitExtrinsic", TRANSACTION);
    assertThat(rpc.call("state_call", "AccountNonceApi_account_nonce", sender).asString())
        .isEqualTo("0x06000000");
  }

  @Test
  void anAddressMustHaveItsChecksum() {
    String address = "5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQY";
    assertThat(rpc.call("system_accountNextIndex", address).asInt()).isEqualTo(5);
    assertThat(rpc.errorOf("system_accountNextIndex", address.replace("QY", "QZ")))
        .isEqualTo(BAD_PARAMETERS);
    assertThat(rpc.errorOf("system_accountNextIndex", "0OIl")).isEqualTo(BAD_PARAMETERS);
  }

  @Test
  void aSlowFeedSkipsHeadsButNoFinalizedBlock() {
    var heads = rpc.subscribe("chain_subscribeNewHeads");
    var finalized = rpc.subscribe("chain_subscribeFinalizedHeads");
    var justifications = rpc.subscribe("grandpa_subscribeJustifications");
    var versions = rpc.subscribe("state_subscribeRuntimeVersion");
    node.threads().stick(NodeThread.SUBSCRIBERS);
    network.runUntil(() -> node.durable().number() == 5);
    node.threads().step(NodeThread.SUBSCRIBERS);

    assertThat(heads.get())
        .map(each -> each.get("number").asString())
        .containsExactly("0x2", "0x5");
    assertThat(finalized.get())
        .map(each -> each.get("number").asString())
        .containsExactly("0x2", "0x3", "0x4", "0x5");
    assertThat(justifications.get().getLast())
        .isEqualTo(rpc.call("tessera_justification", node.durable().hash().toString()));
    assertThat(versions.get()).hasSize(1);
    assertThat(rpc.isDisconnected()).isFalse();
  }

  @Test
  void anOperatorSeesTheNodesKeysHistoryAndTimes() {
    String key = TestNetwork.key(0).toString();
    JsonNode status = rpc.call("tessera_status");
    assertThat(status.at("/keys/0/key").asString()).isEqualTo(key);
    assertThat(status.at("/keys/0/voting").asBoolean()).isTrue();
    assertThat(status.get("checkpoint").asString()).endsWith(network.genesis.hash() + ":never");
    assertThat(rpc.call("tessera_finality").at("/finalized/number").asLong()).isEqualTo(2);
    assertThat(node.operatorsRpc().call("tessera_signingHistory").toString()).contains(key);
    JsonNode times = rpc.call("tessera_blockTimes", node.durable().hash().toString());
    assertThat(times.get("finalized").asLong()).isEqualTo(network.nowMillis());
  }
}
