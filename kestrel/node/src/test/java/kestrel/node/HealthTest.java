package kestrel.node;

import static java.math.BigDecimal.TEN;
import static java.math.BigDecimal.ZERO;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.node.divergence.DivergenceService;
import kestrel.node.loop.NodeThread;
import kestrel.node.monitor.Condition;
import kestrel.node.monitor.LaunchReport;
import kestrel.node.monitor.Overview;
import kestrel.node.monitor.StakeReport;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Votes;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each condition is caused, and the node must name it. */
class HealthTest {
  @TempDir Path folder;

  @Test
  void asValidatorsFailANodeHasNoMarginThenIsStalledThenIsCutOff() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode node = network.start(0);
      TestNode[] others = {network.start(1), network.start(2), network.start(3)};
      network.runSlots(10);
      assertThat(node.overview().condition()).isEqualTo(Condition.HEALTHY);
      assertThat(node.overview().participation().voted()).isEqualTo(4);
      assertThat(node.overview().participation().spare()).isEqualTo(1);

      others[0].kill();
      network.runSlots(4);
      assertThat(node.overview().condition()).isEqualTo(Condition.NO_MARGIN);
      assertThat(node.overview().participation().voted()).isEqualTo(3);

      others[1].kill();
      network.runSlots(Condition.STALL_UNITS + 1);
      assertThat(node.overview().condition()).isEqualTo(Condition.STALLED);
      assertThat(node.overview().participation().voted()).isZero();

      others[2].kill();
      network.runSlots(4);
      assertThat(node.overview().condition()).isEqualTo(Condition.CUT_OFF);
      assertThat(node.overview().participation().missedVotes()).isZero();
    }
  }

  @Test
  void aNodeCountsItsOwnKeysBeforeItSaysThatItMayStop() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 7)) {
      TestNode three = network.start(0, 1, 2);
      TestNode two = network.start(3, 4);
      TestNode one = network.start(5);
      TestNode other = network.start(6);
      network.runSlots(10);
      assertThat(three.overview().participation().own()).isEqualTo(3);
      assertThat(three.overview().safeToStop()).isFalse();
      assertThat(two.overview().safeToStop()).isTrue();

      other.kill();
      network.runSlots(4);
      assertThat(two.overview().safeToStop()).isFalse();
      assertThat(two.overview().condition()).isEqualTo(Condition.NO_MARGIN);
      assertThat(one.overview().safeToStop()).isTrue();
      assertThat(one.overview().condition()).isEqualTo(Condition.HEALTHY);
    }
  }

  @Test
  void aNodeMayNotStopOnceABlockIsFinalWithoutTheLastSpareMember() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode node = network.start(0);
      network.start(1, 2);
      TestNode spare = network.start(3);
      network.runSlots(10);
      assertThat(node.overview().safeToStop()).isTrue();
      long stoppedAt = node.overview().finality().finalized().number();

      spare.kill();
      network.runUntil(() -> node.overview().finality().finalized().number() > stoppedAt);

      assertThat(node.overview().safeToStop()).isFalse();
    }
  }

  @Test
  void beforeSlotZeroANodeGivesTheTimeLeftAndTheKeysThatItHasHeard() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      network.freezeFor(-19 * TestNetwork.SLOT_MILLIS);
      TestNode node = network.start(0);
      network.runSlots(2);
      assertThat(node.overview().conditions())
          .containsExactly(Condition.CUT_OFF, Condition.WAITING_FOR_LAUNCH);

      network.start(1, 2);
      network.runSlots(8);
      LaunchReport launch = requireNonNull(node.overview().launch());
      assertThat(node.overview().conditions()).containsExactly(Condition.WAITING_FOR_LAUNCH);
      assertThat(launch.unheard()).containsExactly(TestNetwork.key(3).toString());
      assertThat(launch.inWords())
          .isEqualTo("slot 0 is in 0:00:06. Heard 3 of 4 validators, and finality needs 3.");

      network.start(3);
      network.runUntil(() -> node.overview().condition() == Condition.HEALTHY);
      assertThat(node.overview().finality().finalized().number()).isPositive();
      assertThat(node.overview().launch()).isNull();
    }
  }

  @Test
  void aFoundingKeyThatWasNotToldOfTheLaunchSaysSoInTime() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      network.freezeFor(-19 * TestNetwork.SLOT_MILLIS);
      new Launch(folder.resolve("genesis.bin")).end();
      TestNode node = network.start(0);
      network.runSlots(2);
      assertThat(node.overview().condition()).isEqualTo(Condition.NOT_LAUNCHED);
    }
  }

  @Test
  void aFoundingKeyThatWasNotToldOfTheLaunchIsNotHeardUntilSlotZero() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      network.freezeFor(-19 * TestNetwork.SLOT_MILLIS);
      TestNode told = network.start(0, 1);
      new Launch(folder.resolve("genesis.bin")).end();
      TestNode forgetful = network.start(2, 3);
      network.runSlots(8);

      for (TestNode node : List.of(told, forgetful)) {
        assertThat(requireNonNull(node.overview().launch()).inWords()).contains("Heard 2 of 4");
      }
      network.runSlots(14);
      assertThat(told.overview().memberPeers()).isOne();
    }
  }

  @Test
  void aNodeWithAnEmptyFolderOfKeysIsNotHealthy() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      network.start(0);
      TestNode standby = network.start(Map.of("validator.keys", "keys"));
      TestNode full = network.start();
      network.runSlots(10);
      assertThat(standby.overview().conditions()).containsExactly(Condition.NO_KEYS);
      assertThat(full.overview().condition()).isEqualTo(Condition.HEALTHY);
    }
  }

  @Test
  void aKeyThatHasLostItsSeatIsNotHealthyButACandidateIs() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      network.start(0);
      TestNode outbid = network.add(Map.of(), 1);
      TestNode candidate = network.add(Map.of(), 2);
      for (TestNode node : List.of(outbid, candidate)) {
        node.stakes =
            (key, _) -> new StakeReport("owner", TEN, ZERO, key.equals(TestNetwork.key(1)));
        node.start();
      }
      network.runSlots(10);
      assertThat(outbid.overview().conditions()).containsExactly(Condition.LOST_SEAT);
      assertThat(candidate.overview().condition()).isEqualTo(Condition.HEALTHY);
    }
  }

  @Test
  void onlyTheTurnsThatGaveNoFinalBlockCountAsMissed() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 2)) {
      TestNode node = network.start(0);
      TestNode other = network.start(1);
      network.runSlots(20);
      assertThat(node.overview().missedBlocks()).isZero();

      long before = node.durable().number();
      node.threads().stick(NodeThread.BUILD);
      network.runSlots(20);
      long byBackups =
          Stream.iterate(
                  node.durable(),
                  block -> block.number() > before,
                  block -> node.chain().blocks().header(block.parentHash()))
              .filter(block -> block.rank() > 0)
              .count();
      assertThat(node.overview().missedBlocks()).isPositive().isEqualTo(byBackups);
      assertThat(other.overview().missedBlocks()).isZero();

      Overview.Duty failing = node.overview().duties().getFirst();
      assertThat(failing.missedBlocks()).isEqualTo(byBackups);
      assertThat(failing.authoredBlocks() + other.overview().duties().getFirst().authoredBlocks())
          .isEqualTo(node.durable().number());
    }
  }

  @Test
  void aValidatorThatIsSentNoVotesSaysThatItIsNotVoting() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode node = network.start(0);
      network.start(1, 2, 3);
      network.runSlots(6);
      node.wires().lose(Votes.class::isInstance);
      network.runSlots(2 * Condition.STALL_UNITS);
      assertThat(node.overview().condition()).isEqualTo(Condition.NOT_VOTING);

      node.wires().lose(_ -> false);
      network.runSlots(4);
      assertThat(node.overview().condition()).isEqualTo(Condition.HEALTHY);
    }
  }

  @Test
  void aNodeThatCannotImportSaysThatItIsBehindAndNotThatTheNetworkStalled() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode node = network.start(0);
      network.start(1, 2, 3);
      network.runSlots(6);
      node.threads().stick(NodeThread.IMPORT);
      network.runSlots(2 * Condition.STALL_UNITS);
      assertThat(node.overview().condition()).isEqualTo(Condition.BEHIND);
      assertThat(node.overview().participation().missedVotes())
          .isPositive()
          .isEqualTo(node.overview().duties().getFirst().missedVotes());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK", "SIGN"})
  void aNeededValidatorWhoseDiskHangsDoesNotBlameTheNetwork(NodeThread writer) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode node = network.start(0);
      TestNode others = network.start(1, 2);
      network.runSlots(10);
      node.threads().stick(writer);
      network.runSlots(2 * Condition.STALL_UNITS);
      assertThat(node.overview().conditions()).containsExactly(Condition.NOT_SIGNING);
      assertThat(others.overview().condition()).isEqualTo(Condition.STALLED);

      node.heal();
      network.runSlots(2 * Condition.STALL_UNITS);
      assertThat(node.overview().condition()).isEqualTo(Condition.NO_MARGIN);
    }
  }

  @Test
  void aNodeWhoseSeatedKeyHasGoneMissingSaysThatItIsNotVoting() throws Exception {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      network.start(1, 2, 3);
      Map<String, String> validator =
          Map.of("validator.seed_file", "seeds", "validator.mirror", "mirror");
      TestNode missing = network.add(validator);
      TestNode exported = network.add(validator);
      TestNode full = network.add(Map.of());
      for (TestNode node : List.of(missing, exported, full)) {
        try (SlashingProtection logs = logsOfFirstKey(network, node)) {
          if (node == exported) {
            logs.export();
          }
        }
        node.start();
      }
      network.runSlots(10);

      assertThat(missing.overview().condition()).isEqualTo(Condition.NOT_VOTING);
      assertThat(exported.overview().ready()).isTrue();
      assertThat(full.overview().ready()).isTrue();
    }
  }

  @Test
  void soDoesOneThatFindsOnlySomeOfItsKeysUntilTheOthersVoteElsewhere() throws Exception {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      network.start(2, 3);
      TestNode node = network.add(Map.of(), 1);
      logsOfFirstKey(network, node).close();
      node.start();
      network.runSlots(15);
      assertThat(node.overview().condition()).isEqualTo(Condition.NOT_VOTING);

      network.start(0);
      network.runSlots(15);
      assertThat(node.overview().ready()).isTrue();
    }
  }

  @Test
  void aNodeWhoseOwnSetHasFinalizedAnotherChainIsNotReady() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode node = network.start(0);
      network.runSlots(6);
      Position first = Position.first(network.genesis.hash());
      BlockId rival = new BlockId(Hash.ZERO, 1);
      byte[] ballot = new Ballot(first, VoteKind.PRECOMMIT, rival).encode();
      SigningKey member = SigningKey.fromSeed(TestNetwork.seed(0));
      var precommit = new Justification.Precommit(rival, member.sign(ballot), member.key());
      var proof = new Justification(1, rival, List.of(precommit), List.of());
      new DivergenceService(node.chain(), node.config.data(), node.threads())
          .keepConflict(
              ValidJustification.check(
                      proof, first.setId(), new ValidatorSet(List.of(member.key())))
                  .orElseThrow());
      node.kill();
      node.start();
      network.runUntil(() -> node.overview().condition() != Condition.CATCHING_UP);

      assertThat(node.overview().condition()).isEqualTo(Condition.CONFLICT);
      assertThat(node.overview().ready()).isFalse();
    }
  }

  @Test
  void aWrongClockHidesNothingThatMakesANodeUnready() throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode node = network.start(0);
      network.start(1, 2, 3);
      network.runSlots(6);
      node.threads().setWallClockBy(3000);
      network.runSlots(Condition.STALL_UNITS + 1);
      assertThat(node.overview().conditions()).containsExactly(Condition.WRONG_CLOCK);
      assertThat(node.overview().ready()).isTrue();

      node.wires().cut();
      network.runSlots(Condition.STALL_UNITS + 1);
      assertThat(node.overview().conditions()).contains(Condition.CUT_OFF);
      assertThat(node.overview().ready()).isFalse();
    }
  }

  @Test
  void aNodeWhoseSeatedKeyWasExportedSaysThatItIsNotVoting() throws IOException, SignerException {
    try (TestNetwork network = new TestNetwork(folder, 4)) {
      TestNode node = network.start(0);
      network.start(1, 2, 3);
      network.runSlots(6);
      node.kill();
      try (SlashingProtection logs = logsOfFirstKey(network, node)) {
        logs.export();
      }
      node.start();
      network.runUntil(() -> node.overview().condition() != Condition.CATCHING_UP);

      assertThat(node.overview().condition()).isEqualTo(Condition.NOT_VOTING);
    }
  }

  private static SlashingProtection logsOfFirstKey(TestNetwork network, TestNode node)
      throws SignerException {
    return SlashingProtection.open(
        network.genesis.hash(), List.of(TestNetwork.key(0)), node.signingLog, node.mirror, true);
  }
}
