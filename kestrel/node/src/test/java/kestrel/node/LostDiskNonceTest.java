package kestrel.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.accepted.SavedTransaction;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.execution.host.ProgramCache;
import kestrel.files.MemoryDisk;
import kestrel.node.loop.NodeThread;
import kestrel.node.pool.AcceptedFile;
import kestrel.node.pool.ExportedNames;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.NonceMarks;
import kestrel.protocol.wire.Transactions;
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * R5.4, R5.5 and N15: what a node knows of its clients' payments once only its keeper has them.
 * They wait behind nonce 0, which no client sends.
 */
class LostDiskNonceTest {
  static final String SUBMIT = "author_submitExtrinsic";
  static final String NEXT_NONCE = "system_accountNextIndex";
  static final byte[] SENDER = new byte[Key.BYTES];
  static final List<KeyValue> STATE =
      List.of(
          new KeyValue(SENDER, new byte[Long.BYTES]),
          new KeyValue(ProgramCache.CODE, NonceProgram.program()));

  private static final int BEHIND = 4005;

  private TestNetwork network;
  private TestNode validator;
  private TestNode keeper;
  private TestNode node;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, 1, STATE);
    validator = network.start(0);
    keeper = network.start();
    node = network.start();
    network.runUntil(() -> node.durable().number() == 2);
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void theNextNonceCountsWhatWasAcceptedBeforeTheDiskWasLost() {
    accept(1);
    loseData(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void soItDoesWhenItsIdentityIsLostTooAndOnlyTheListIsLeft() {
    accept(1);
    node.kill();
    MemoryDisk keepers = node.keepers;
    node.loseMachine();
    node.keepers = keepers;
    restart(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void soItDoesWhenTheWholeMachineIsLostAndOnlyAPeerHasThePayments() {
    accept(1);
    accept(2);
    accept(4);
    loseMachine(node);
    assertThat(nextNonce()).isEqualTo(3);
    accept(3);
    assertThat(node.rpc().call(NEXT_NONCE, Hex.encode(SENDER)).asLong()).isEqualTo(5);
  }

  @Test
  @KnownBug(value = "lost-machine-gives-out-nonce", failsWith = "the next nonce")
  void soItDoesWhenThatPeerIsOutOfTheNewMachinesReach() {
    accept(1);
    keeper.wires().cut();
    loseMachine(node);
    assertThat(nextNonce()).as("the next nonce").isEqualTo(2);
  }

  @Test
  @KnownBug(value = "wiped-soon-after-its-keeper", failsWith = "the next nonce")
  void aPaymentOutlivesTheDisksOfItsNodeAndOfOneOther() {
    accept(1);
    for (TestNode each : List.of(keeper, node)) {
      each.kill();
      each.loseData();
    }
    restart(keeper);
    restart(node);
    assertThat(nextNonce()).as("the next nonce").isEqualTo(2);
  }

  @Test
  void aKeeperAdoptsThePaymentOfAMachineThatIsGoneSoItOutlivesTheKeeperToo() {
    accept(1);
    node.kill();
    network.runSlots(12);
    keeper.kill();
    validator.kill();
    restart(validator);

    assertThat(validator.accepted().toSave())
        .extracting(SavedTransaction::transaction)
        .containsExactly(payment(1));
  }

  @Test
  void butNotThatOfANodeThatIsThereOrSoonBack() {
    accept(1);
    network.runSlots(12);
    node.kill();
    network.runSlots(2);
    restart(node);
    network.runSlots(12);

    assertThat(keeper.accepted().toSave()).hasSize(1);
    assertThat(keeper.accepted().keptFor(CopyName.SELF)).isEmpty();
  }

  @Test
  void aNewMachineFollowsARunThatIsLongerThanOneAnswer() {
    LongStream.rangeClosed(1, 300).forEach(this::accept);
    loseMachine(node);
    assertThat(nextNonce()).isEqualTo(301);
  }

  @Test
  void noPeerIsAskedAboutANonceWhoseRecordHadClosedBeforeTheyMet() {
    accept(0);
    network.runSlots(5);
    loseMachine(node);
    assertThat(keeper.wires().sent(KeptOf.class).getLast().summary()).isEqualTo(NonceMarks.NONE);
    int asked = node.wires().sent(GetKeptOf.class).size();
    assertThat(nextNonce()).isOne();
    assertThat(node.wires().sent(GetKeptOf.class)).hasSize(asked);
  }

  @Test
  void soItDoesWhenTheDataIsOld() {
    accept(1);
    MemoryDisk backup = node.transactions.copy();
    accept(2);
    node.kill();
    node.transactions = backup;
    restart(node);
    assertThat(nextNonce()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\nbroken\n", ""})
  void orWhenBothOfTheAcceptedFilesFilesAreDamaged(String left) throws IOException {
    accept(1);
    node.kill();
    for (String file : List.of("journal", "journal.copy")) {
      node.transactions.write(file, left.getBytes(UTF_8));
    }
    restart(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void orWhenBothAreCutBetweenTheSameTwoEntries() throws IOException {
    accept(1);
    byte[] firstEntries = requireNonNull(node.transactions.read("journal"));
    accept(2);
    node.kill();
    for (String file : List.of("journal", "journal.copy")) {
      node.transactions.write(file, firstEntries);
    }
    restart(node);
    assertThat(nextNonce()).isEqualTo(3);
  }

  @Test
  void orWhenItsKeeperHasRestartedToo() {
    accept(1);
    node.kill();
    keeper.kill();
    keeper.start();
    node.loseData();
    restart(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void aBacklogOfManyPagesComesBackWhole() {
    List<CompletableFuture<JsonNode>> answers =
        LongStream.rangeClosed(1, 5000)
            .mapToObj(nonce -> {
              CompletableFuture<JsonNode> answer = node.rpc().begin(SUBMIT, hexOf(nonce));
              network.settle();
              return answer;
            })
            .toList();
    network.runUntil(() -> answers.stream().allMatch(CompletableFuture::isDone));
    assertThat(answers).allMatch(answer -> answer.join().has("result"));
    loseData(node);
    assertThat(keeper.wires().sent(KeptPage.class))
        .filteredOn(page -> !page.transactions().isEmpty())
        .hasSize(2);
    assertThat(nextNonce()).isEqualTo(5001);
  }

  @Test
  void whileItsKeeperIsAwayItGivesNoNonceAndTakesNoRivalThoughItRestarts() {
    accept(1);
    keeper.kill();
    loseData(node);
    node.kill();
    restart(node);
    assertThat(node.rpc().errorOf(NEXT_NONCE, Hex.encode(SENDER))).isEqualTo(BEHIND);
    Transaction rival = Transaction.ofContent(NonceProgram.content(SENDER, 1, 1));
    JsonNode error = node.rpc().send(SUBMIT, Hex.encode(rival.encode())).get("error");
    assertThat(error.get("code").asInt()).isEqualTo(BEHIND);
    assertThat(error.get("data").asString())
        .contains("keepers")
        .doesNotContain(keeper.address().host());
    assertThat(node.accepted().toSave()).isEmpty();
    assertThat(node.overview().ready()).isFalse();

    keeper.start();
    network.runSlots(12);
    assertThat(node.overview().ready()).isTrue();
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void aPlainRestartDoesNotWaitForAKeeperThatHasGone() {
    accept(1);
    keeper.kill();
    node.kill();
    restart(node);
    assertThat(node.rpc().begin(NEXT_NONCE, Hex.encode(SENDER))).isDone();
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void aMachineThatIsRestoredWholeAsksItsPeersAndHoldsItsClientsMeanwhile() {
    restoreWholeAfterAccepting();
    keeper.threads().stick(NodeThread.ADMIT);
    restart(node);
    node.pool().offer(payment(0));
    var nonce = node.rpc().begin(NEXT_NONCE, Hex.encode(SENDER));
    Transaction equal =
        Transaction.ofContent(Arrays.copyOf(NonceProgram.content(SENDER, 1, 0), 49));
    var rival = node.rpc().begin(SUBMIT, Hex.encode(equal.encode()));
    keeper.heal();
    network.runUntil(() -> nonce.isDone() && rival.isDone());
    assertThat(nonce.join().path("result").asLong()).isEqualTo(2);
    assertThat(rival.join().at("/error/code").asInt()).isEqualTo(1014);
  }

  @Test
  void itWaitsForItsNamedKeeperHoweverLongThatIsAway() {
    node.kill();
    node = network.start(named(keeper));
    network.runSlots(5);
    restoreWholeAfterAccepting();
    keeper.kill();
    restart(node);
    network.runSlots(20);
    assertThat(node.rpc().errorOf(NEXT_NONCE, Hex.encode(SENDER))).isEqualTo(BEHIND);
    keeper.start();
    network.runSlots(12);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void aKeeperThatHasMovedWithAnExportStillGivesTheCopiesBack() throws IOException {
    accept(1);
    node.kill();
    node.loseData();
    keeper.kill();
    AcceptedFile.Contents exported = new AcceptedFile(keeper.transactions).read();
    ExportedNames names = ExportedNames.of(List.of(keeper.identity()), exported.kept());
    keeper.loseMachine();
    new AcceptedFile(keeper.transactions)
        .takeOver(exported.lines(), "export", ExportedNames.parse(names.lines(), "names"));
    restart(keeper);
    restart(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void norIsAKeeperWaitedForThatHoldsNothingOpen() {
    accept(0);
    network.runSlots(5);
    keeper.kill();
    loseData(node);
    assertThat(nextNonce()).isEqualTo(1);
  }

  @Test
  void theCopyOfAKeeperThatIsGoneForGoodIsMadeAgain() {
    accept(1);
    keeper.kill();
    network.runSlots(2);
    loseData(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void soIsThatOfOneThatHasLostItsDisk() {
    node.kill();
    node = network.start(named(keeper));
    network.runSlots(5);
    accept(1);
    loseData(keeper);
    network.runSlots(10);
    loseData(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void withNamedKeepersItNeedsOnlyItsSettings() {
    node.kill();
    node = network.start(named(validator));
    network.runSlots(5);
    accept(1);
    assertThat(keeper.accepted().toSave()).isEmpty();
    node.kill();
    node.loseMachine();
    restart(node);
    assertThat(nextNonce()).isEqualTo(2);
  }

  @Test
  void aRestingNodesFirstNonceCountsWhatOthersHavePooled() {
    network.runSlots(12);
    validator.threads().stick(NodeThread.BUILD);
    validator.pool().offer(payment(0));
    network.settle();
    assertThat(node.pool().size()).isZero();
    assertThat(node.rpc().call(NEXT_NONCE, Hex.encode(SENDER)).asLong()).isOne();
  }

  @Test
  void anHeirStillWaitsForTheOldNodeIfThatHasSinceBeenItsKeeper() throws IOException {
    accept(1);
    keeper.kill();
    node.kill();
    node.loseData();
    new AcceptedFile(node.transactions)
        .takeOver(Stream.of(), "export", ExportedNames.of(List.of(keeper.identity()), List.of()));
    restart(node);
    assertThat(node.rpc().errorOf(NEXT_NONCE, Hex.encode(SENDER))).isEqualTo(BEHIND);
  }

  @Test
  void ifTheListCannotBeWrittenOnlyFinalityAnswers() {
    node.keepers.failAfter(0);
    assertThat(node.rpc().errorOf(SUBMIT, hexOf(1))).isEqualTo(4006);
    assertThat(node.wires().sent(KeepFor.class)).isNotEmpty();
    accept(0);
    assertThat(node.chain().importer().nonce(node.durable(), Key.fromBytes(SENDER))).hasValue(2);
  }

  static Transaction payment(long nonce) {
    return Transaction.ofContent(NonceProgram.content(SENDER, nonce, 0));
  }

  static String hexOf(long nonce) {
    return Hex.encode(payment(nonce).encode());
  }

  @Test
  void aKeeperSavesCopiesBeforeTheFirstBlock(@TempDir Path folder) throws IOException {
    try (TestNetwork unbegun = new TestNetwork(folder, 1, STATE)) {
      TestNode holder = unbegun.start();
      TestNode till = unbegun.start();
      unbegun.runSlots(3);
      till.rpc().call(SUBMIT, hexOf(1));
      till.kill();
      assertThat(holder.accepted().toSave()).hasSize(1);
    }
  }

  private static Map<String, String> named(TestNode keeper) {
    return Map.of("name", "till", "rpc.keepers", "['" + keeper.address() + "']");
  }

  private void restoreWholeAfterAccepting() {
    MemoryDisk transactions = node.transactions.copy();
    MemoryDisk keepers = node.keepers.copy();
    accept(1);
    node.kill();
    node.transactions = transactions;
    node.keepers = keepers;
  }

  private void accept(long nonce) {
    node.rpc().call(SUBMIT, hexOf(nonce));
  }

  private void loseData(TestNode victim) {
    victim.kill();
    victim.loseData();
    restart(victim);
  }

  private void loseMachine(TestNode victim) {
    victim.kill();
    victim.loseMachine();
    restart(victim);
  }

  /** Gossip brings it nothing, as when payments wait for funds. */
  private void restart(TestNode stopped) {
    stopped.start();
    stopped.wires().lose(Transactions.class::isInstance);
    long later = validator.durable().number() + 4;
    network.runUntil(() -> stopped.durable().number() >= later);
  }

  /** Once gossip has brought the front of the sender's queue. */
  private long nextNonce() {
    node.pool().offer(payment(0));
    return node.rpc().call(NEXT_NONCE, Hex.encode(SENDER)).asLong();
  }
}
