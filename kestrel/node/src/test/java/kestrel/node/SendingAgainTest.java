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
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a wallet that has lost an answer is told, when a block has used its nonce (R2, R3.1). */
class SendingAgainTest {
  private static final byte[] SENDER = new byte[Key.BYTES];
  private static final Transaction PAYMENT = payment(0);
  private static final String RIVAL = Hex.encode(payment(1).encode());

  private TestNetwork network;
  private TestNode node;
  private TestNode rest;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    List<KeyValue> state =
        List.of(
            new KeyValue(SENDER, new byte[Long.BYTES]),
            new KeyValue(ProgramCache.CODE, NonceProgram.program()));
    network = new TestNetwork(folder, 4, state);
    node = network.start(0);
    network.start(1);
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
    assertThat(node.rpc().subscribe("author_submitAndWatchExtrinsic", again).get())
        .map(fate -> fate.propertyNames().iterator().next())
        .containsExactly("inBlock", "finalized");
  }

  @Test
  void nothingIsRefusedForGoodWhileTheSearchLagsBehindFinality() {
    // The thread that indexes blocks asks this first, and so is held.
    CompletableFuture<Long> held = new CompletableFuture<>();
    node.chain().store().spareBlocksFrom(held::join);
    try {
      network.runSlots(20);
      node.pool().offer(PAYMENT);
      network.runSlots(4);
      assertThat(node.rpc().errorOf("author_submitExtrinsic", RIVAL)).isEqualTo(4005);
    } finally {
      held.complete(Long.MAX_VALUE);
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
