package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Hex;
import kestrel.crypto.KnownBug;
import kestrel.execution.Scribe;
import kestrel.files.MemoryDisk;
import kestrel.node.loop.NodeThread;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.Transactions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** R5.3: a client is told that a transaction is accepted only once two disks hold it. */
class TwoCopiesTest {
  private static final String SUBMIT = "author_submitExtrinsic";
  private static final String WATCH = "author_submitAndWatchExtrinsic";
  private static final Transaction PAYMENT = Scribe.transaction(1);
  private static final String HEX = Hex.encode(PAYMENT.encode());
  private static final long PATIENCE_MILLIS = 3 * TestNetwork.SLOT_MILLIS + 5000;

  private TestNetwork network;
  private TestNode validator;
  private TestNode full;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, 1);
    validator = network.start(0);
    full = network.start();
    network.runUntil(() -> full.durable().number() == 2);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void anAcceptedTransactionOutlivesItsNodeAndAPowerCutAtItsKeeper() {
    full.rpc().call(SUBMIT, HEX);
    full.kill();
    validator.kill();
    validator.start();
    network.runUntil(() -> validator.durable().number() == 6);
    assertThat(validator.rpc().call("state_getStorage", Hex.encode(Scribe.COPY)).isNull())
        .isFalse();
  }

  @Test
  void theAnswerWaitsForTheKeepersDisk() {
    assertTheAnswerWaitsForTheDiskOf(validator, full);
  }

  @Test
  void theAnswerWaitsForTheNodesOwnDisk() {
    assertTheAnswerWaitsForTheDiskOf(full, full);
  }

  @Test
  void soDoesThatOfANodeThatNeedsNoCopy() {
    full.kill();
    network.settle();
    assertTheAnswerWaitsForTheDiskOf(validator, validator);
  }

  @Test
  void aNodeWithNoPeerRefusesAndKeepsNothing() {
    full.wires().cut();
    network.settle();
    assertThat(full.rpc().errorOf(SUBMIT, HEX)).isEqualTo(1016);
    assertThat(full.pool().size()).isZero();
    assertThat(full.accepted().toSave()).isEmpty();
  }

  @Test
  void aNodeThatSignsForAQuorumNeedsNoPeer() {
    full.kill();
    network.settle();
    assertThat(validator.rpc().call(SUBMIT, HEX).asString()).isEqualTo(PAYMENT.hash().toString());
  }

  @Test
  @KnownBug(value = "sufficient-node-one-copy", failsWith = "accepted and lost")
  void whatSuchANodeAcceptsWhileItIsCutOffOutlivesItsDisk() {
    validator.wires().cut();
    network.settle();
    boolean isAccepted = validator.rpc().send(SUBMIT, HEX).has("result");

    validator.kill();
    validator.transactions = new MemoryDisk();
    validator.start();
    validator.wires().heal();
    network.runUntil(() -> full.durable().number() >= 8);

    boolean hasRun = !full.rpc().call("state_getStorage", Hex.encode(Scribe.COPY)).isNull();
    assertThat(isAccepted && !hasRun).as("accepted and lost").isFalse();
  }

  @Test
  void aNodeThatSignsForAQuorumIsNotContentWithOneCopyWhileItCountsAPeer() {
    validator.wires().pull();
    JsonNode answer = validator.rpc().send(SUBMIT, HEX);
    boolean isInABlock = validator.durable().number() > full.durable().number();
    assertThat(answer.has("error") || isInABlock).isTrue();
  }

  @Test
  void anUnconfirmedTransactionIsKeptAndNeverRefusedButHasNoWatch() {
    full.wires().pull();
    long sentMillis = network.nowMillis();
    JsonNode error = full.rpc().send(WATCH, HEX).get("error");
    assertThat(error.get("code").asInt()).isEqualTo(4006);
    assertThat(error.get("data").asString()).contains("may still be finalized", "same bytes");
    assertThat(network.nowMillis() - sentMillis).isEqualTo(PATIENCE_MILLIS);

    full.wires().cut();
    network.settle();
    assertThat(full.rpc().errorOf(SUBMIT, HEX)).isEqualTo(4006);
    full.wires().heal();
    network.runUntil(() -> full.accepted().toSave().isEmpty());
    assertThat(full.rpc().call("state_getStorage", Hex.encode(Scribe.COPY)).isNull()).isFalse();
    assertThat(full.rpc().wasToldAnything()).isFalse();
  }

  @Test
  void timeForWhichTheNodeWasFrozenDoesNotUseUpItsPatience() {
    full.wires().pull();
    var answer = full.rpc().begin(SUBMIT, HEX);
    network.runSlots(1);
    network.freezeFor(PATIENCE_MILLIS);
    network.settle();
    full.wires().cut();
    full.wires().heal();

    network.runUntil(answer::isDone);
    assertThat(answer.join().get("error")).isNull();
  }

  @Test
  void finalityAnswersAClientWhoseKeepersAreSilent() {
    validator.wires().lose(KeepFor.class::isInstance);
    var fates = full.rpc().subscribe(WATCH, HEX);
    assertThat(fates.get().getLast().has("finalized")).isTrue();
    network.settle();
    int asks = full.wires().sent(KeepFor.class).size();
    network.runSlots(2);
    assertThat(full.wires().sent(KeepFor.class)).hasSize(asks);
  }

  @Test
  void aKeeperNamesNothingThatItRefuses() {
    validator.wires().lose(Transactions.class::isInstance);
    // It has room for no more names.
    for (int other = 0; other < 8; other++) {
      validator.accepted().acceptCopy(PAYMENT, "other", new CopyName(7, other));
    }
    validator.threads().stick(NodeThread.POOL_NEWS);
    CompletableFuture<JsonNode> answer = full.rpc().begin(SUBMIT, HEX);
    network.settle();
    assertThat(full.wires().sent(KeepFor.class))
        .extracting(KeepFor::transactions)
        .containsExactly(List.of(PAYMENT));
    assertThat(validator.wires().sent(Kept.class)).isEmpty();
    assertThat(answer).isNotDone();
  }

  private void assertTheAnswerWaitsForTheDiskOf(TestNode node, TestNode asked) {
    node.threads().stick(NodeThread.SAVER);
    CompletableFuture<JsonNode> answer = asked.rpc().begin(SUBMIT, HEX);
    network.settle();
    assertThat(answer).isNotDone();
    node.heal();
    network.settle();
    assertThat(answer).isCompletedWithValueMatching(reply -> reply.has("result"));
  }
}
