package kestrel.node;

import static kestrel.node.TestNetwork.key;
import static kestrel.node.TestNetwork.seed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.node.monitor.Condition;
import kestrel.node.monitor.Overview;
import kestrel.protocol.wire.Hello;
import kestrel.signer.KeyChange;
import kestrel.signer.SigningHistory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** S11.1, on whole nodes. Key 3 moves, and the others stay. */
class KeyChangesTest {
  private static final Key MOVED = key(3);

  @TempDir private Path folder;
  private TestNetwork network;

  @BeforeEach
  void launch() throws IOException {
    network = new TestNetwork(folder, 4);
  }

  @AfterEach
  void end() {
    network.close();
  }

  @Test
  void aKeyMovesThereAndBackWhileTheOthersMissNoVoteAndLoseNoPeer() {
    TestNode from = network.start(0, 1, 3);
    TestNode to = network.start(2);
    network.runSlots(4);
    int hellos = to.wires().sent(Hello.class).size();

    move(from, to);
    network.runUntil(() -> dutyOf(to).authoredBlocks() > 0);
    assertThat(from.overview().duties()).extracting(Overview.Duty::key).doesNotContain(hex());
    move(to, from);
    network.runSlots(3);

    assertThat(Stream.of(from, to).flatMap(node -> node.overview().duties().stream()))
        .filteredOn(duty -> !duty.key().equals(hex()))
        .hasSize(3)
        .allMatch(duty -> duty.voting() && duty.missedVotes() == 0);
    assertThat(to.wires().sent(Hello.class)).hasSize(hellos);
    assertThat(to.overview().condition()).isEqualTo(Condition.HEALTHY);
  }

  @Test
  void aFullNodeThatGetsAKeyWithNoHistoryProvesItAndVotes() {
    TestNode others = network.start(0, 1, 2);
    TestNode full = network.start();
    network.runSlots(4);

    await(full.change(new KeyChange.Add(List.of(seed(3)), null)));

    assertThat(dutyOf(full).trusted()).isFalse();
    network.runUntil(() -> dutyOf(full).voting());
    assertThat(others.overview().memberPeers()).isOne();
  }

  @Test
  void aMoveThatStopsFinalityEndsThatStallToo() {
    TestNode from = network.start(0, 3);
    TestNode to = network.start(1);
    network.runUntil(() -> to.durable().number() > 3);

    SigningHistory history = export(from);
    network.runSlots(8);
    long stalledAt = to.durable().number();
    await(to.change(new KeyChange.Add(List.of(seed(3)), history)));

    network.runUntil(() -> to.durable().number() > stalledAt + 2);
  }

  @Test
  void aHistoryFromBeforeTheKeysLastMoveIsNotTrusted() {
    TestNode first = network.start(0, 3);
    TestNode second = network.start(1);
    TestNode third = network.start(2);
    network.runSlots(4);
    SigningHistory old = move(first, second);
    export(second);
    network.runSlots(6);

    await(third.change(new KeyChange.Add(List.of(seed(3)), old)));

    assertThat(dutyOf(third).trusted()).isFalse();
  }

  @Test
  void aFailedWriteIsToldToTheOperatorAndStopsSigning() {
    TestNode from = network.start(0, 1, 2, 3);
    network.runSlots(2);
    from.signingLog.failAfter(0);

    var result = from.change(new KeyChange.Export(List.of(MOVED)));
    network.runUntil(result::isDone);

    assertThat(result).isCompletedExceptionally();
    assertThat(from.overview().conditions()).contains(Condition.NOT_SIGNING);
  }

  private SigningHistory move(TestNode from, TestNode to) {
    SigningHistory history = export(from);
    await(to.change(new KeyChange.Add(List.of(seed(3)), history)));
    assertThat(dutyOf(to).trusted()).isTrue();
    network.runUntil(() -> dutyOf(to).voting());
    return history;
  }

  private SigningHistory export(TestNode from) {
    return await(from.change(new KeyChange.Export(List.of(MOVED)))).history();
  }

  private KeyChange.Result await(CompletableFuture<KeyChange.Result> result) {
    network.runUntil(result::isDone);
    return result.join();
  }

  private static Overview.Duty dutyOf(TestNode node) {
    return node.overview().duties().stream()
        .filter(duty -> duty.key().equals(hex()))
        .findAny()
        .orElseThrow();
  }

  private static String hex() {
    return MOVED.toString();
  }
}
