package kestrel.node;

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
import kestrel.node.loop.Clock;
import kestrel.node.loop.SteppedThreads;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadStartTest {
  private final TestWallet wallet = new TestWallet(1);
  private final List<Event> events = new ArrayList<>();

  /** A head start that holds more than the engine then allows must be dropped. */
  @ParameterizedTest
  @CsvSource({"2000, 1510", "700, 700"})
  void aBuilderThatRanOutOfTimeBeginsItsNextBlockEarly(
      int allowed, int expected, @TempDir Path folder) throws IOException {
    KeyValue code = new KeyValue(ProgramCache.CODE, NonceProgram.program());
    try (TestNetwork network = new TestNetwork(folder, 1, List.of(wallet.genesisRow(), code))) {
      TestNode node = network.start();
      Header parent = node.pool().head();
      ChainParams params = parent.params();
      SteppedThreads threads = new SteppedThreads(params.slotStartMillis(1));
      BlockService service =
          new BlockService(
              node.chain(),
              node.pool(),
              (_, _) -> Optional.empty(),
              slowClock(threads, params),
              threads,
              new Activity(),
              events::add);
      wallet.flood(node, 1500);

      service.build(order(parent, 1, 2000));
      threads.runAll();
      assertThat(lastBuilt().body().size()).isBetween(900, 1100);
      while (params.slotAt(threads.wallMillis()) < 2) {
        threads.runAll();
        threads.advance(1);
      }
      wallet.flood(node, 10);
      service.build(order(parent, 2, allowed));
      threads.runAll();

      List<Transaction> body = lastBuilt().body().transactions();
      assertThat(body).hasSize(expected);
      var atOnce =
          (BuildResult.Draft) node.chain().importer().build(parent, 2, 0, TestNetwork.key(0), body);
      assertThat(lastBuilt().header()).isEqualTo(atOnce.header());
    }
  }

  private Event.Built lastBuilt() {
    return (Event.Built) events.getLast();
  }

  private static Effect.Build order(Header parent, long slot, int allowed) {
    return new Effect.Build(
        parent, slot, 0, TestNetwork.key(0), allowed, Effect.Build.Source.WHOLE_POOL);
  }

  /** The builder reads the timer before each transaction, so its time does for a thousand. */
  private static Clock slowClock(Clock wall, ChainParams params) {
    return new Clock() {
      private long readings;

      @Override
      public long wallMillis() {
        return wall.wallMillis();
      }

      @Override
      public long timerMillis() {
        return readings++ * params.gossipMillis() / 1000;
      }
    };
  }
}
