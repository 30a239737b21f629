package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Effect;
import kestrel.node.divergence.DivergenceService;
import kestrel.node.loop.NodeThread;
import kestrel.node.monitor.Condition;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Blocks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * D3.2 and D3.3: nodes that never meet the quorum. It has finalized three blocks, the first bad.
 */
class HiddenDivergenceTest {
  private static final SigningKey QUORUM = SigningKey.fromSeed(TestNetwork.seed(0));
  private static final Body PADDED = ScaleReader.decode(new byte[] {4, 5, 0, 7}, Body::readLoosely);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"state_root", "header", "body"})
  void theProofGoesFromOneDivergedNodeToTheNextAcrossRestarts(String rule) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode gateway = diverged(network, rule);
      TestNode inner = network.start();
      network.runUntil(() -> inner.overview().divergence() != null);
      gateway.kill();
      inner.kill();
      inner.start();
      TestNode innermost = network.start();
      network.runUntil(() -> innermost.overview().divergence() != null);

      var divergence = innermost.rpc().call("tessera_status").get("divergence");
      assertThat(divergence.get("rule").asString()).isEqualTo(rule);
      assertThat(divergence.get("number").asLong()).isEqualTo(1);
    }
  }

  @Test
  void aNodeThatFetchesALostBlockAgainAndStillRejectsItStaysDiverged() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode gateway = diverged(network, "state_root");
      Block bad = new Block(child(network.genesis, Body.EMPTY), Body.EMPTY);
      TestNode node = network.start();
      TrustTest.divergeAndLoseTheBlock(
          node, TrustTest.emptied(gateway.chain().importer().witness(bad, QUORUM.key())));

      node.start();
      network.runUntil(() -> node.chain().blocks().block(bad.hash()) != null);
      network.runSlots(10);
      assertThat(node.overview().condition()).isEqualTo(Condition.DIVERGED);
      node.kill();
      node.start();

      assertThat(node.overview().condition()).isEqualTo(Condition.DIVERGED);
      assertThat(node.durable()).isEqualTo(network.genesis);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"header", "body"})
  void aFinalizedBlockThatNeverComesInAReadableFormIsReportedAndStillFetched(String part)
      throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      diverged(network, part);
      TestNode node = network.start();
      node.wires()
          .lose(message ->
              message instanceof Blocks blocks
                  && blocks.items().stream()
                      .anyMatch(item -> part.equals("header") || item.body() != null));
      network.runSlots(40);
      assertThat(node.overview().condition()).isEqualTo(Condition.STALLED);

      network.runUntil(() -> node.overview().condition() == Condition.UNREADABLE_BLOCK);
      node.wires().lose(_ -> false);
      network.runUntil(() -> node.overview().condition() == Condition.DIVERGED);
    }
  }

  @Test
  void timeInWhichANodeDidNotRunIsNotBlamedOnItsPeers() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      diverged(network, "body");
      TestNode node = network.start();
      node.wires()
          .lose(message ->
              message instanceof Blocks blocks
                  && blocks.items().stream().anyMatch(item -> item.body() != null));
      network.runSlots(40);

      node.threads().stick(NodeThread.CONSENSUS);
      network.runSlots(60);
      node.threads().stick();
      network.runSlots(2);

      assertThat(node.overview().condition()).isNotEqualTo(Condition.UNREADABLE_BLOCK);
    }
  }

  private static TestNode diverged(TestNetwork network, String rule) {
    Header genesis = network.genesis;
    Body body = rule.equals("body") ? PADDED : Body.EMPTY;
    Header sealed = child(genesis, body);
    Header bad = rule.equals("header") ? sealed.unsealed().seal(QUORUM.sign(new byte[0])) : sealed;
    Header next = child(bad, Body.EMPTY);
    Header target = child(next, Body.EMPTY);
    List<Header> chain = List.of(bad, next, target);
    Position round = Position.first(genesis.hash());
    Signature vote = QUORUM.sign(new Ballot(round, VoteKind.PRECOMMIT, target.id()).encode());
    var precommit = new Justification.Precommit(target.id(), vote, QUORUM.key());
    var proof = new Justification(1, target.id(), List.of(precommit), List.of());

    TestNode node = network.start();
    var service = new DivergenceService(node.chain(), node.config.data(), node.threads());
    switch (rule) {
      case "header" ->
          service.record(
              new Effect.DivergedOnHeader(
                  bad, genesis, List.of(next, target), proof, round.setId()));
      case "body" ->
          service.record(
              new Effect.DivergedOnBody(new Block(bad, body), chain, proof, round.setId()));
      default -> {
        node.chain().store().blocks().put(new Block(bad, body));
        service.record(new Effect.Diverged(bad, chain, proof, round.setId()));
      }
    }
    node.threads().runAll();
    node.kill();
    node.start();
    return node;
  }

  /** Its state root is wrong. */
  private static Header child(Header parent, Body body) {
    long number = parent.number() + 1;
    var fields = new UnsealedHeader(parent.hash(), number, Hash.ZERO, body.root(), number, 0, null);
    return fields.seal(QUORUM.sign(fields.sealMessage()));
  }
}
