package kestrel.node;

import static java.util.Objects.requireNonNull;
import static kestrel.node.loop.NodeThread.DISK;
import static kestrel.node.loop.NodeThread.SIGN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.crypto.Hex;
import kestrel.crypto.KnownBug;
import kestrel.files.MemoryDisk;
import kestrel.node.loop.NodeThread;
import kestrel.node.monitor.Condition;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.store.Store;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The promises about disks, checked between every two tasks of the threads that write. */
class DurabilityTest {
  private TestNetwork network;
  private TestNode validator;
  private TestNode peer;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, 1);
    validator = network.start(0);
    peer = network.start(Map.of("network.follow_votes", "true"));
    network.runUntil(() -> peer.durable().number() == 2);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void nobodyHearsOfFinalityBeforeItIsDurable() {
    var notices = validator.rpc().subscribe("chain_subscribeFinalizedHeads");
    stepTheDiskUntilFinalized(
        5,
        () -> {
          Header durable = validator.durable();
          assertThat(validator.rpc().call("chain_getFinalizedHead").asString())
              .isEqualTo(durable.hash().toString());
          assertThat(Long.decode(notices.get().getLast().get("number").asString()))
              .isEqualTo(durable.number());
          assertThat(validator.wires().sent(Status.class))
              .allMatch(status -> status.finalized().number() <= durable.number());
        });
    assertThat(notices.get()).hasSize(4);
  }

  @Test
  void noSignatureLeavesBeforeItWouldSurviveAPowerCut() {
    stepTheDiskUntilFinalized(
        5,
        () -> {
          SigningLog log = logAfterPowerCut();
          assertThat(votesSent()).noneMatch(vote -> log.misses(vote.ballot()));
          assertThat(validator.wires().sent(Announce.class))
              .noneMatch(announce -> log.maySeal(announce.header().slot()));
        });
    assertThat(votesSent()).anyMatch(vote -> vote.ballot().target().number() > 2);
  }

  @Test
  void aVotesBlockIsStoredBeforeTheVoteIsSigned() {
    stepTheDiskUntilFinalized(
        5,
        () ->
            assertThat(logAfterPowerCut().votes())
                .isNotEmpty()
                .allMatch(vote ->
                    validator.chain().store().blocks().block(vote.target().hash()) != null));
  }

  @Test
  void aStuckDiskStopsSigningButNotAnswers() {
    int votes = votesSent().size();
    validator.threads().stick(DISK, SIGN);
    network.runSlots(5);
    assertThat(votesSent()).hasSize(votes);
    assertThat(validator.rpc().call("tessera_status").at("/finalized/number").asLong())
        .isEqualTo(2);
    validator.threads().stick();
    network.runUntil(() -> peer.durable().number() > 2);
  }

  @Test
  void votesDoNotWaitBehindABlockThatIsBeingStored() {
    validator.threads().stick(DISK);

    network.runSlots(2);

    assertThat(votesSent())
        .filteredOn(vote -> vote.ballot().target().number() == 3)
        .extracting(vote -> vote.ballot().kind())
        .contains(VoteKind.PREVOTE, VoteKind.PRECOMMIT);
    assertThat(validator.durable().number()).isEqualTo(2);
  }

  /** The store's monitor is held for as long as the database keeps a writer waiting. */
  @Test
  void norBehindADatabaseThatHasStalled() {
    network.runUntil(() -> validator.durable().number() == 8);
    validator.threads().stick(DISK);

    synchronized (validator.chain().store().blocks()) {
      assertThat(CompletableFuture.runAsync(() -> network.runSlots(2)))
          .succeedsWithin(Duration.ofMinutes(1));
    }

    assertThat(votesSent())
        .filteredOn(vote -> vote.ballot().target().number() == 10)
        .extracting(vote -> vote.ballot().kind())
        .contains(VoteKind.PREVOTE, VoteKind.PRECOMMIT);
    assertThat(validator.durable().number()).isEqualTo(8);
    validator.threads().stick();
    network.runUntil(() -> validator.durable().number() > 10);
  }

  @Test
  void dutiesGoOnWhileEveryOtherThreadIsStuck() {
    validator
        .threads()
        .stick(
            Stream.of(NodeThread.values())
                .filter(thread -> thread.priority() != NodeThread.Priority.DUTY)
                .toArray(NodeThread[]::new));
    network.runSlots(5);
    assertThat(validator.durable().number()).isEqualTo(7);
  }

  @Test
  void theThreadThatSignsTakesNoLockOfAPoolThatHasFallenBehind() {
    validator.threads().stick(DISK, SIGN, NodeThread.POOL_FOLLOW);
    while (validator.durable().number() < 4) {
      network.runUntil(this::isAWriteDue);
      validator
          .pool()
          .runLocked(() ->
              assertThat(CompletableFuture.supplyAsync(this::stepAWrite))
                  .succeedsWithin(Duration.ofMinutes(1))
                  .isEqualTo(true));
    }
  }

  @Test
  void aFailedWriteEndsSigningAndSaysSo() {
    int votes = votesSent().size();
    validator.signingLog.failAfter(0);
    network.runSlots(3);
    assertThat(votesSent()).hasSize(votes);
    assertThat(validator.durable().number()).isEqualTo(2);
    assertThat(validator.overview().condition()).isEqualTo(Condition.NOT_SIGNING);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aValidatorKilledAfterAnyWriteLosesNoFinalityAndSignsNothingTwice(int writes) {
    validator.threads().stick(DISK, SIGN);
    for (int i = 0; i < writes; i++) {
      network.runUntil(this::stepAWrite);
    }
    network.settle();
    Header told = validator.durable();
    List<Vote> votes = new ArrayList<>(votesSent());
    validator.kill();
    validator.start();

    assertThat(validator.durable()).isEqualTo(told);
    assertThat(validator.rpc().errorOf("chain_getFinalizedHead")).isEqualTo(4001);
    network.runUntil(() -> peer.durable().number() > told.number() + 2);
    votes.addAll(votesSent());
    assertThat(
            votes.stream()
                .map(Vote::ballot)
                .distinct()
                .map(vote -> List.of(vote.position(), vote.kind())))
        .doesNotHaveDuplicates();
    assertThat(peer.config.data().resolve("evidence")).doesNotExist();
  }

  @Test
  void aNodeWhoseChainFolderWasLostAnswersNothingUntilItHasCaughtUp() {
    peer.kill();
    Store.delete(peer.config.chainFolder());
    peer.start();
    assertThat(peer.chain().highest().loss()).isPresent();
    assertThat(peer.rpc().errorOf("chain_getFinalizedHead")).isEqualTo(4001);
    var status = peer.rpc().call("tessera_status");
    assertThat(List.of(status.get("head"), status.get("finalized"))).allMatch(JsonNode::isNull);
    assertThat(status.requiredAt("/progress/finalized/number").asLong()).isZero();
    network.runUntil(() -> !peer.rpc().call("system_health").get("isSyncing").asBoolean());
    assertThat(peer.durable().number()).isGreaterThan(2);
  }

  @Test
  @KnownBug(value = "restart-in-stall-accepts-nothing", failsWith = "a payment in a stall")
  void aNodeThatRestartsInAStallAcceptsAPayment() {
    validator.threads().stick(NodeThread.BUILD);
    peer.kill();
    network.runSlots(8);
    peer.start();
    network.runSlots(8);
    String payment = Hex.encode(Transaction.ofContent(new byte[] {1}).encode());
    var answer = peer.rpc().send("author_submitExtrinsic", payment);
    assertThat(validator.pool().offer(Transaction.decode(Hex.decode(payment))).isTaken()).isTrue();
    assertThat(answer.has("result")).as("a payment in a stall").isTrue();
  }

  @Test
  @KnownBug(value = "status-progress-goes-back", failsWith = "its progress")
  void theProgressOfANodeThatLostItsChainDoesNotGoBack() {
    peer.kill();
    Store.delete(peer.config.chainFolder());
    peer.start();
    assertThat(peer.rpc().call("tessera_status").requiredAt("/progress/finalized/number").asLong())
        .as("its progress")
        .isGreaterThanOrEqualTo(2);
  }

  /** Every other thread has done all that it can before each check. */
  private void stepTheDiskUntilFinalized(long number, Runnable check) {
    validator.threads().stick(DISK, SIGN);
    while (validator.durable().number() < number) {
      network.runUntil(this::isAWriteDue);
      check.run();
      stepAWrite();
    }
    network.settle();
    check.run();
  }

  private boolean isAWriteDue() {
    return validator.threads().isDue(SIGN) || validator.threads().isDue(DISK);
  }

  /** Signing goes first, which is the order that one thread could not give. */
  private boolean stepAWrite() {
    return validator.threads().step(SIGN) || validator.threads().step(DISK);
  }

  private List<Vote> votesSent() {
    ValidatorSet set = requireNonNull(network.genesis.announcement());
    return validator.wires().sent(Votes.class).stream()
        .flatMap(batch -> batch.votes(set).stream())
        .distinct()
        .toList();
  }

  private SigningLog logAfterPowerCut() {
    MemoryDisk log = validator.signingLog.copy();
    MemoryDisk mirror = validator.mirror.copy();
    log.cutPower(0);
    mirror.cutPower(0);
    try (Signer signer =
        Signer.open(network.genesis.hash(), List.of(TestNetwork.seed(0)), log, mirror, true)) {
      return signer.logs().getFirst();
    } catch (SignerException e) {
      throw new AssertionError(e);
    }
  }
}
