package kestrel.node;

import static kestrel.node.LostDiskNonceTest.SENDER;
import static kestrel.node.LostDiskNonceTest.SUBMIT;
import static kestrel.node.LostDiskNonceTest.hexOf;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Hex;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.KeptPage;
import kestrel.sandbox.NonceProgram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** R5.6. A node that hears no Folded follows the chain, but cannot tell that a block is fresh. */
class EarlySubmissionTest {
  private TestNetwork network;
  private TestNode validator;
  private TestNode node;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, 1, LostDiskNonceTest.STATE);
    validator = network.start(0);
    node = network.start();
    network.runUntil(() -> node.durable().number() == 2);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void aPaymentReachesABlockBeforeItsNodeIsCaughtUpAndOnlyTheAnswerWaits() {
    restartUnechoed();
    var answer = node.rpc().begin("author_submitAndWatchExtrinsic", hexOf(0));
    network.runSlots(3);
    assertThat(fateOf(0)).isEqualTo("used");
    assertThat(answer).isNotDone();
    assertThat(node.rpc().wasToldAnything()).isFalse();

    node.wires().lose(_ -> false);
    assertThat(node.rpc().told(await(answer).get("result")))
        .flatMap(JsonNode::propertyNames)
        .containsExactly("inBlock", "finalized");
  }

  @Test
  void oneThatWasValidOnlyAtTheOldHeadIsNotAccepted() {
    node.kill();
    Transaction rival = Transaction.ofContent(NonceProgram.content(SENDER, 0, 1));
    validator.rpc().call(SUBMIT, Hex.encode(rival.encode()));
    network.runUntil(() -> fateOf(0).equals("used"));
    node.start();
    node.wires().lose(message -> message instanceof Blocks || message instanceof Announce);
    network.settle();
    var answer = node.rpc().begin(SUBMIT, hexOf(0));
    assertThat(node.rpc().errorOf(SUBMIT, hexOf(0))).isEqualTo(4006);

    node.wires().lose(_ -> false);
    assertThat(await(answer).at("/error/code").asInt(0)).isEqualTo(4006);
    assertThat(node.rpc().errorOf(SUBMIT, hexOf(0))).isEqualTo(1010);
  }

  @Test
  void aNodeThatIsNotCaughtUpInTimeSaysThatTheOutcomeIsOpen() {
    restartUnechoed();
    assertThat(node.rpc().errorOf(SUBMIT, hexOf(0))).isEqualTo(4006);
    assertThat(fateOf(0)).isEqualTo("used");
  }

  @Test
  void aNodeThatIsFarBehindTakesNothing() {
    node.kill();
    network.runSlots(4);
    node.start();
    node.wires().lose(Blocks.class::isInstance);
    network.settle();
    assertTakesNothing();
  }

  @Test
  void norDoesOneThatWaitsForItsKeeper() {
    node.rpc().call(SUBMIT, hexOf(1));
    node.transactions = new MemoryDisk();
    node.kill();
    node.start();
    node.wires().lose(KeptPage.class::isInstance);
    network.settle();
    assertTakesNothing();
  }

  private void assertTakesNothing() {
    assertThat(node.rpc().call("system_health").get("peers").asInt()).isEqualTo(1);
    assertThat(node.rpc().errorOf(SUBMIT, hexOf(0))).isEqualTo(4001);
    node.wires().lose(_ -> false);
    network.runSlots(10);
    assertThat(fateOf(0)).isEqualTo("unused");
  }

  private void restartUnechoed() {
    node.kill();
    node.start();
    node.wires().lose(Folded.class::isInstance);
    network.settle();
  }

  private JsonNode await(CompletableFuture<JsonNode> answer) {
    network.runUntil(answer::isDone);
    return answer.join();
  }

  private String fateOf(long nonce) {
    return validator
        .rpc()
        .call("tessera_nonceFate", Hex.encode(SENDER), nonce)
        .get("status")
        .asString();
  }
}
