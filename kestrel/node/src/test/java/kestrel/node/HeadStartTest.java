package kestrel.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.execution.BuildResult;
import kestrel.execution.host.ProgramCache;
import kestrel.node.activity.Activity;
import kestrel.node.blocks.BlockService;
import kestrel.node.divergence.SecondOpinion;
import kestrel.node.loop.SteppedThreads;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadStartTest {
  private final TestWallet early = new TestWallet(1);
  private final TestWallet late = new TestWallet(2);
  private TestNetwork network;
  private TestNode node;
  private Header parent;

  @BeforeEach
  void reachTheStartOfASlot(@TempDir Path folder) throws IOException {
    KeyValue code = new KeyValue(ProgramCache.CODE, NonceProgram.program());
    network = new TestNetwork(folder, 1, List.of(early.genesisRow(), late.genesisRow(), code));
    node = network.start(0);
    network.runUntil(() -> node.durable().number() == 2);
    parent = node.durable();
  }

  @AfterEach
  void stop() {
    network.close();
  }

  @Test
  void aBlockIsFilledBeforeItsSlotAndStillTakesTheLastArrivals() {
    early.flood(node, 1000);
    runUntilShortOfTheSlot(25);
    late.flood(node, 10, 5);

    Block block = nextBlock();

    assertThat(lateIn(block)).hasSize(10).isEqualTo(transactions(block).subList(1000, 1010));
    var atOnce =
        (BuildResult.Draft)
            node.chain()
                .importer()
                .build(parent, block.header().slot(), 0, TestNetwork.key(0), transactions(block));
    assertThat(block.header().stateRoot()).isEqualTo(atOnce.header().stateRoot());
  }

  @Test
  void aFloodThatCameFirstLeavesRoomForWhatRanksHigher() {
    early.flood(node, 4000);
    runUntilShortOfTheSlot(TestNetwork.SLOT_MILLIS / 2);
    late.flood(node, 800, 5);
    runUntilShortOfTheSlot(25);
    late.flood(node, 250, 5);

    Block block = nextBlock();

    assertThat(transactions(block)).hasSize(2000);
    assertThat(lateIn(block)).hasSize(1050).doesNotContain(transactions(block).getFirst());
  }

  @ParameterizedTest
  @CsvSource({"2000, 1510", "700, 700"})
  void aHeadStartThatHoldsMoreThanTheEngineThenAllowsIsDropped(
      int allowed, int expected, @TempDir Path evidence) {
    long slot = parent.slot() + 1;
    long dueMillis = network.genesis.params().slotStartMillis(slot);
    SteppedThreads threads = new SteppedThreads(dueMillis - TestNetwork.SLOT_MILLIS);
    List<Event> events = new ArrayList<>();
    BlockService service =
        new BlockService(
            node.chain(),
            node.pool(),
            (_, _) -> Optional.empty(),
            threads,
            threads,
            new Activity(),
            new SecondOpinion(node.chain(), evidence),
            events::add);
    early.flood(node, 1500);
    service.expect(order(slot, 2000));
    while (threads.wallMillis() < dueMillis) {
      threads.runAll();
      threads.advance(1);
    }
    late.flood(node, 10, 5);

    service.build(order(slot, allowed));
    threads.runAll();

    Event.Built built = (Event.Built) events.getLast();
    List<Transaction> body = built.body().transactions();
    assertThat(body).hasSize(expected);
    // The late ones rank higher, so they are last only in a block that was begun without them.
    assertThat(late.hasSigned(body.getLast())).isEqualTo(allowed == 2000);
    var atOnce =
        (BuildResult.Draft)
            node.chain().importer().build(parent, slot, 0, TestNetwork.key(0), body);
    assertThat(built.header()).isEqualTo(atOnce.header());
  }

  private Effect.Build order(long slot, int allowed) {
    return new Effect.Build(
        parent, slot, 0, TestNetwork.key(0), allowed, Effect.Build.Source.WHOLE_POOL);
  }

  private void runUntilShortOfTheSlot(long leadMillis) {
    long dueMillis = network.genesis.params().slotStartMillis(parent.slot() + 1) - leadMillis;
    network.runUntil(() -> network.nowMillis() >= dueMillis);
  }

  private Block nextBlock() {
    network.runUntil(() -> node.durable().number() > parent.number());
    return requireNonNull(node.chain().blocks().block(node.durable().hash()));
  }

  private static List<Transaction> transactions(Block block) {
    return block.body().transactions();
  }

  private List<Transaction> lateIn(Block block) {
    return transactions(block).stream().filter(late::hasSigned).toList();
  }
}
