package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.node.peers.ConnectedPeers;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import kestrel.statesync.Backfill;
import kestrel.statesync.FirstPeers;
import kestrel.store.StateLoader;
import kestrel.store.Store;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.StoreOptions;
import kestrel.trie.TrieCursor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ConnectedPeersTest {
  @Test
  @Timeout(120)
  void aNodeWithNoBootNodeGetsOldBlocksFromAPeerThatCalledIt(@TempDir Path folder)
      throws Exception {
    try (TestNetwork network = new TestNetwork(folder, 1)) {
      TestNode called = network.start();
      TestNode caller = network.start(0);
      network.runUntil(() -> caller.durable().number() == 5);
      StoreOptions options = StoreOptions.defaults().withHistoryBlocks(StoreOptions.ARCHIVE);
      try (Store archive =
          Store.open(folder.resolve("archive"), called.config.genesis(), options)) {
        join(archive, caller.chain().store());
        ConnectedPeers peers =
            new ConnectedPeers(event -> {
              called.post(event);
              network.runSlots(1);
            });

        new Backfill(archive)
            .run(new Address("127.0.0.1", 0), new FirstPeers(List.of(), List.of(), false), peers);

        assertThat(archive.blocks().oldest()).isZero();
      }
    }
  }

  private static void join(Store archive, Store source) {
    Header pivot = source.finalized();
    try (StateLoader loader = archive.loader(false)) {
      for (var pairs = new TrieCursor(source.state(pivot.hash()), new byte[0], null);
          pairs.advance(); ) {
        loader.add(pairs.key(), pairs.value());
      }
      archive.join(loader, List.of(new FinalHeader(pivot, null, source.blocks().setId())));
    }
  }
}
