package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import kestrel.crypto.Hex;
import kestrel.crypto.KnownBug;
import kestrel.execution.Scribe;
import kestrel.node.loop.NodeThread;
import kestrel.protocol.block.ChainParams.Timings;
import kestrel.protocol.block.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R3.1: refusals that wait for finality. */
class LateRefusalTest {
  private static final Timings TIMINGS = new Timings(1200, 200, 2400);

  @ParameterizedTest
  @CsvSource({"false, 1010", "true, 4005"})
  void aRefusalWaitsAWhileForItsSlotToBeFinal(boolean staysStalled, int error, @TempDir Path folder)
      throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1, TestNetwork.scribesState(), TIMINGS)) {
      TestNode validator = network.start(0);
      TestNode full = network.start();
      network.runUntil(() -> full.durable().number() >= 2);
      validator.threads().stick(NodeThread.BUILD);
      network.runSlots(2);
      var answer = full.rpc().begin("author_submitExtrinsic", Hex.encode(Scribe.REFUSED.encode()));
      if (!staysStalled) {
        validator.heal();
      }
      network.runSlots(9);
      assertThat(answer).isDone();
      assertThat(answer.join().get("error").get("code").asInt()).isEqualTo(error);
    }
  }

  /** After a few slots with no finality, consensus too goes by the clock that was set back. */
  @ParameterizedTest
  @CsvSource({"1, false", "10, true"})
  void aClockThatIsSetBackDoesNotMakeAnOldBlockLookFresh(
      int slots, boolean lacksBlocks, @TempDir Path folder) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      network.start(0);
      TestNode full = network.start();
      network.runUntil(() -> full.durable().number() >= 20);
      full.wires().pull();
      full.threads().setWallClockBy(-15L * TestNetwork.SLOT_MILLIS);
      network.runSlots(slots);

      assertThat(full.rpc().errorOf("author_submitExtrinsic", Hex.encode(Scribe.REFUSED.encode())))
          .isEqualTo(4005);
      assertThat(full.rpc().send("chain_getBlockHash", 22).has("error")).isEqualTo(lacksBlocks);
    }
  }

  @Test
  @KnownBug(value = "null-for-final-block", failsWith = "a final block's hash")
  void aNodeThatHasJustBeenCutOffDoesNotDenyAFinalBlock(@TempDir Path folder) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode validator = network.start(0);
      TestNode full = network.start();
      network.runUntil(() -> full.durable().number() >= 2);
      full.wires().pull();
      long number = full.durable().number() + 2;
      network.runUntil(() -> validator.durable().number() >= number);

      var answer = full.rpc().send("chain_getBlockHash", number);

      assertThat(answer.path("result").isNull()).as("null for a final block's hash").isFalse();
    }
  }

  /** An upgrade that the node lacks may allow it. */
  @ParameterizedTest
  @CsvSource({"false, 1010", "true, 4005"})
  void whatIsMalformedIsRefusedForGoodOnlyByANodeThatKeepsUp(
      boolean isCutOff, int error, @TempDir Path folder) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      network.start(0);
      TestNode full = network.start();
      network.runUntil(() -> full.durable().number() >= 2);
      if (isCutOff) {
        full.wires().pull();
      }
      network.freezeFor(TestNetwork.SLOT_MILLIS);
      Transaction tooLong = Transaction.ofContent(new byte[Transaction.MAX_BYTES]);
      assertThat(full.rpc().errorOf("author_submitExtrinsic", Hex.encode(tooLong.encode())))
          .isEqualTo(error);
    }
  }
}
