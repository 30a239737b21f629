package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.host.ProgramCache;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Transactions;
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a wallet that has lost an answer is told, when a block has used its nonce (R2, R3.1). */
class SendingAgainTest {
  private static final byte[] SENDER = new byte[Key.BYTES];
  private static final Transaction PAYMENT = payment(0);
  private static final String RIVAL = Hex.encode(payment(1).encode());

  private TestNetwork network;
  private TestNode node;
  private TestNode other;
  private TestNode rest;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    List<KeyValue> state =
        List.of(
            new KeyValue(SENDER, new byte[Long.BYTES]),
            new KeyValue(ProgramCache.CODE, NonceProgram.program()));
    network = new TestNetwork(folder, 4, state);
    node = network.start(0);
    other = network.start(1);
    rest = network.start(2, 3);
    network.runUntil(() -> node.durable().number() == 2);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  /** A wallet that is told 1010 looks its payment up, and only finalized blocks are searched. */
  @Test
  void aNonceIsStaleForGoodOnlyOnceAFinalizedBlockHasUsedIt() {
    rest.kill();
    node.pool().offer(PAYMENT);
    network.runSlots(4);
    assertThat(node.rpc().errorOf("author_submitExtrinsic", RIVAL)).isEqualTo(4005);

    rest.start();
    network.runUntil(this::isFinalized);
    assertThat(node.rpc().errorOf("author_submitExtrinsic", RIVAL)).isEqualTo(1010);
  }

  @Test
  void aFinalizedPaymentIsStillKnownAfterARestart() {
    node.pool().offer(PAYMENT);
    network.runUntil(this::isFinalized);
    network.runSlots(2);
    node.kill();
    node.start();
    network.runSlots(4);

    String again = Hex.encode(PAYMENT.encode());
    assertThat(node.rpc().call("author_submitExtrinsic", again).asString())
        .isEqualTo(PAYMENT.hash().toString());
    assertThat(node.newConnection().subscribe("author_submitAndWatchExtrinsic", again).get())
        .map(fate -> fate.propertyNames().iterator().next())
        .containsExactly("inBlock", "finalized");
  }

  @Test
  void nothingIsRefusedForGoodOrDeniedWhileTheSearchLagsBehindFinality() {
    // The thread that indexes blocks asks this first, and so is held.
    CompletableFuture<Long> held = new CompletableFuture<>();
    node.chain().store().spareBlocksFrom(held::join);
    try {
      network.runSlots(20);
      node.pool().offer(PAYMENT);
      network.runSlots(4);
      assertThat(node.rpc().errorOf("author_submitExtrinsic", RIVAL)).isEqualTo(4005);
      assertThat(node.rpc().errorOf("tessera_findTransaction", PAYMENT.hash().toString()))
          .isEqualTo(4005);
    } finally {
      held.complete(Long.MAX_VALUE);
    }
  }

  @Test
  void theSameBytesGet1013OnTheirOwnConnectionAndSucceedOnAnyOther() {
    var first = node.rpc().begin("author_submitAndWatchExtrinsic", RIVAL);
    assertThat(first).isNotDone();
    assertThat(node.rpc().errorOf("author_submitAndWatchExtrinsic", RIVAL)).isEqualTo(1013);
    network.runUntil(first::isDone);
    assertThat(node.rpc().errorOf("author_submitExtrinsic", RIVAL)).isEqualTo(1013);
    assertThat(node.newConnection().call("author_submitExtrinsic", RIVAL).asString())
        .isEqualTo(payment(1).hash().toString());
    network.runUntil(() -> node.rpc().told(first.join().get("result")).getLast().has("finalized"));
  }

  @Test
  void whatWasNotConfirmedMayBeSentAgainOnTheSameConnection() {
    node.wires().pull();
    var first = node.rpc().begin("author_submitExtrinsic", RIVAL);
    network.runUntil(first::isDone);
    assertThat(first.join().at("/error/code").asInt()).isEqualTo(4006);
    node.wires().heal();
    network.runSlots(8);
    assertThat(node.rpc().send("author_submitExtrinsic", RIVAL).has("result")).isTrue();
  }

  @Test
  void aReplacedPaymentThatRunsIsCalledFinalizedWellBeforeItsReplacementIsCalledUsurped() {
    TestNode full = network.start();
    network.runSlots(4);
    var first =
        full.rpc().subscribe("author_submitAndWatchExtrinsic", Hex.encode(PAYMENT.encode()));
    network.settle();
    // No author hears of the replacement.
    for (TestNode author : List.of(node, other, rest)) {
      author.wires().lose(each -> each instanceof Transactions || each instanceof HaveTransactions);
      author.wires().confirmFalsely(true);
    }
    var second = full.rpc().begin("author_submitAndWatchExtrinsic", RIVAL);
    network.runUntil(() -> second.isDone() && first.get().getLast().has("finalized"));
    JsonNode watch = second.join().required("result");
    assertThat(full.rpc().told(watch)).map(JsonNode::toString).containsExactly("\"ready\"");

    network.runUntil(() -> full.rpc().told(watch).size() > 1);
    assertThat(full.rpc().told(watch).getLast().path("usurped").asString())
        .isEqualTo(PAYMENT.hash().toString());
  }

  @Test
  void oneCallSaysWhatUsedANonceThoughTheNodeHasRestartedSince() {
    assertThat(fate(0).get("status").asString()).isEqualTo("unused");
    rest.pool().offer(PAYMENT);
    network.runUntil(this::isFinalized);
    node.kill();
    node.start();
    assertThat(node.rpc().errorOf("tessera_nonceFate", Hex.encode(SENDER), 0)).isEqualTo(4001);
    network.runSlots(4);

    JsonNode found =
        node.rpc().call("tessera_findTransaction", PAYMENT.hash().toString()).get("found");
    assertThat(fate(0).get("status").asString()).isEqualTo("used");
    assertThat(fate(0).get("transaction").asString()).isEqualTo(PAYMENT.hash().toString());
    assertThat(fate(0).at("/block/hash")).isEqualTo(found.get("block"));
    assertThat(fate(0).get("index")).isEqualTo(found.get("index"));
    assertThat(fate(1).get("status").asString()).isEqualTo("unused");
    assertThat(fate(1).at("/finalized/number").asLong()).isEqualTo(node.durable().number());
  }

  private JsonNode fate(long nonce) {
    return node.rpc().call("tessera_nonceFate", Hex.encode(SENDER), nonce);
  }

  @Test
  void callsThatAreTakenTogetherAreAnsweredAsEachWouldBeAlone() {
    String first = Hex.encode(PAYMENT.encode());
    String second = Hex.encode(Transaction.ofContent(NonceProgram.content(SENDER, 1, 0)).encode());
    JsonNode answers =
        node.rpc()
            .sendBatch(
                List.of(
                    List.of("author_submitAndWatchExtrinsic", first),
                    List.of("author_submitExtrinsic", first),
                    List.of("system_accountNextIndex", Hex.encode(SENDER)),
                    List.of("author_submitExtrinsic", "0xz"),
                    List.of("author_submitAndWatchExtrinsic", second)));
    assertThat(answers.at("/1/error/code").intValue()).isEqualTo(1013);
    assertThat(answers.at("/2/result").intValue()).isEqualTo(1);
    assertThat(answers.at("/3/error/code").intValue()).isEqualTo(-32602);

    network.runSlots(3);
    for (int watch : List.of(0, 4)) {
      assertThat(node.rpc().told(answers.get(watch).get("result")))
          .map(update -> update.toString().replaceAll("0x\\w+|\\W", ""))
          .containsExactly("ready", "inBlock", "finalized");
    }
  }

  private boolean isFinalized() {
    return node.rpc()
        .send("tessera_findTransaction", PAYMENT.hash().toString())
        .at("/result/found")
        .isObject();
  }

  private static Transaction payment(long priority) {
    return Transaction.ofContent(NonceProgram.content(SENDER, 0, priority));
  }
}
