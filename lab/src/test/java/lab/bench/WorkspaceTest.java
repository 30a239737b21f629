package lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.trie.range.StateRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkspaceTest {
  @TempDir Path temp;

  @Test
  void everyClientStartsFromTheSameState() throws IOException {
    StoreOptions options = StoreOptions.defaults();
    Workspace workspace = new Workspace(temp);
    workspace.makeState(new Workload(1, 2000), options);
    workspace.install(workspace.node());
    Path header = workspace.node().resolve("genesis.bin");

    try (Store copy = Store.open(Workspace.storeIn(workspace.node()), header, options);
        Store loaded = Store.open(temp.resolve("loaded"), workspace.writeGenesisFile(), options)) {
      assertThat(loaded.genesis()).isEqualTo(copy.genesis());
    }
  }

  @Test
  void aStateIsAsLargeAsTheProofOfAllOfItWithAHashForEachEntry() {
    State state =
        State.of(
            List.of(
                new KeyValue(new byte[] {1}, new byte[80]),
                new KeyValue(new byte[] {1, 2}, new byte[3]),
                new KeyValue(new byte[40], new byte[33])));
    List<byte[]> entries = StateRange.prove(state, new byte[0], null, Long.MAX_VALUE);

    assertThat(TrieSize.of(state))
        .isEqualTo(entries.stream().mapToLong(entry -> entry.length + Hash.BYTES).sum());
  }
}
