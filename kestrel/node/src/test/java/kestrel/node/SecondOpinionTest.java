package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import kestrel.engine.api.Effect;
import kestrel.execution.Rule;
import kestrel.execution.Verdict;
import kestrel.node.divergence.DivergenceService;
import kestrel.node.divergence.SecondOpinion;
import kestrel.node.loop.NodeThread;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Justifications;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class SecondOpinionTest {
  private final Logger log = (Logger) LoggerFactory.getLogger(SecondOpinion.class);
  private final ListAppender<ILoggingEvent> opinions = new ListAppender<>();

  @TempDir Path folder;

  @BeforeEach
  void listen() {
    log.setLevel(Level.INFO);
    log.addAppender(opinions);
    opinions.start();
  }

  @AfterEach
  void stopListening() {
    log.detachAppender(opinions);
  }

  @Test
  void aBadBlockIsInterpretedOnlyOnceItIsBackedAndThenOnce() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      startLiar(network);
      TestNode node = network.start();
      node.wires().lose(Justifications.class::isInstance);
      node.threads().stick(NodeThread.CONFIRM);
      network.runUntil(() -> node.threads().isDue(NodeThread.CONFIRM));
      node.threads().stick();
      network.runSlots(3);
      assertThat(opinions.list).isEmpty();

      node.wires().lose(_ -> false);
      network.runUntil(() -> node.overview().divergence() != null);

      assertThat(opinions.list).singleElement().asString().contains("invalid by state_root");
    }
  }

  @Test
  void aBlockThatIsBackedAlreadyIsInterpretedBeforeItsVerdict() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      startLiar(network);
      TestNode node = network.start();
      node.threads().stick(NodeThread.CONFIRM);
      network.runUntil(() -> node.threads().isDue(NodeThread.CONFIRM));
      network.runSlots(20);

      node.threads().step(NodeThread.CONFIRM);

      assertThat(opinions.list).hasSize(1);
    }
  }

  /** Consensus says here what it would if compiled code had wrongly rejected a sound block. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRejectionThatTheInterpreterDeniesIsALocalFaultAndAnAlarm(boolean isFinalized)
      throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode node = network.start(0);
      network.runUntil(() -> node.durable().number() > 0);
      Header sound = node.durable();
      Position round = Position.first(network.genesis.hash());
      var service = new DivergenceService(node.chain(), node.config.data(), node.threads());
      if (isFinalized) {
        var proof = new Justification(1, sound.id(), List.of(), List.of());
        service.record(new Effect.Diverged(sound, List.of(sound), proof, round.setId()));
      } else {
        service.raise(new Effect.Alarm(sound, round, VoteKind.PREVOTE, 1));
      }

      assertThatThrownBy(node.threads()::runAll)
          .isInstanceOf(LocalFault.class)
          .hasMessageContaining("the interpreter finds it valid");
      assertThat(node.chain().store().divergence()).isNull();
      assertThat(isAlarmedAfterARestart(node)).isTrue();
      Files.delete(node.config.data().resolve("evidence/engines-differ.json"));
      assertThat(isAlarmedAfterARestart(node)).isFalse();
    }
  }

  @Test
  void aRejectionForAnotherReasonIsALocalFaultToo() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      Header bad = startLiar(network);
      TestNode node = network.start();
      network.runUntil(() -> node.overview().divergence() != null);
      var service = new DivergenceService(node.chain(), node.config.data(), node.threads());
      var own = new Verdict.Rejected(Rule.END, "aborted", null);

      assertThatThrownBy(() -> service.secondOpinion().confirm(bad, own))
          .isInstanceOf(LocalFault.class)
          .hasMessageContainingAll("end: aborted", "state_root");
    }
  }

  private static Header startLiar(TestNetwork network) {
    TestNode liar = network.add(Map.of());
    Header bad = NetworkedNodesTest.finalizeAWrongRoot(network, liar.config);
    liar.start();
    return bad;
  }

  private static boolean isAlarmedAfterARestart(TestNode node) {
    node.kill();
    node.start();
    return node.rpc().call("tessera_status").required("alarm").asBoolean();
  }
}
