package kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Header;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.PrunedState;
import kestrel.store.api.StoreOptions;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.Model;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateLoaderTest {
  @TempDir Path temp;

  private static Model large() {
    Random random = new Random(1);
    List<KeyValue> pairs = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      byte[] value = new byte[200];
      random.nextBytes(value);
      pairs.add(new KeyValue(Hash.of(value).toBytes(), value));
    }
    return Model.empty().apply(Changes.setting(pairs));
  }

  @Test
  void aNodeJoinsFromPartsInAnyOrderAcrossARestart() throws Exception {
    Model model = large();
    List<KeyValue> pairs = model.pairs();
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      try (StateLoader loader = chain.store.loader(false)) {
        loader.add(Changes.setting(pairs.subList(25_000, 40_000)));
        loader.checkpoint(new byte[] {1});
        loader.add(Changes.setting(pairs.subList(10_000, 25_000)));
        loader.add(Changes.builder().put(new byte[1], new byte[1]).build());
      }
      Header before = chain.growBy(chain.genesis, 3);
      chain.reopen();
      assertThat(chain.store.blocks().joinedAt()).isZero();
      Header change = chain.child(before, Hash.ZERO, TestChain.set(1)).header();
      Header skipped = chain.child(change, Hash.ZERO, null).header();
      Header target = chain.child(skipped, model.root(), null).header();
      chain.expect(target, model);
      try (StateLoader loader = chain.store.loader(true)) {
        assertThat(loader.progress()).containsExactly(1);
        pairs.subList(0, 25_000).forEach(pair -> loader.add(pair.key(), pair.value()));
        chain.store.join(
            loader, List.of(new FinalHeader(change, null, 9), new FinalHeader(target, null, 9)));
      }
      Header child = chain.grow(target);
      chain.finalize(child);
      chain.reopen();
      chain.store.awaitIdle();
      chain.assertState(target);
      assertThat(chain.store.blocks().setId()).isEqualTo(9);
      assertThat(chain.store.blocks().joinedAt()).isEqualTo(target.number());
      assertThat(chain.store.authorsAfter(child.hash())).isEqualTo(TestChain.set(1));
      assertThatThrownBy(() -> chain.store.state(chain.genesis.hash()))
          .isInstanceOf(PrunedState.class);
      Set<Long> reachable = new HashSet<>();
      StoreModelTest.collectRows(chain.store.state(target.hash()).top(), reachable);
      StoreModelTest.collectRows(chain.store.state(child.hash()).top(), reachable);
      chain.close();
      assertThat(StoreModelTest.storedRows(chain.folder)).isEqualTo(reachable);
    }
  }

  @Test
  void rowsThatALoadReplacesGoAtItsNextCheckpoint() throws Exception {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL.withFileBytes(4096))) {
      Model model = Model.empty();
      Set<Long> reachable = new HashSet<>();
      for (int run = 0; run < 8; run++) {
        try (StateLoader loader = chain.store.loader(run != 4)) {
          Changes part = model.randomChanges(chain.random, 200);
          model = (run == 4 ? Model.empty() : model).apply(part);
          loader.add(part);
          loader.checkpoint(new byte[] {1});
          loader.add(model.randomChanges(chain.random, 200));
        }
        chain.reopen();
      }
      try (StateLoader loader = chain.store.loader(true)) {
        chain.store.awaitIdle();
        model.assertMatches(loader.state().checked(), chain.random);
        model.assertMatches(loader.state().scanned(), chain.random);
        StoreModelTest.collectRows(loader.state().top(), reachable);
      }
      StoreModelTest.collectRows(chain.store.state(chain.genesis.hash()).top(), reachable);
      chain.close();
      assertThat(StoreModelTest.storedRows(chain.folder)).isEqualTo(reachable);
    }
  }

  @Test
  void aScanGivesEveryPairHoweverItsRowsLieAndLeavesTheCacheAlone() {
    StoreOptions options = TestChain.SMALL.withCacheBytes(64 << 20).withDirectReads(true);
    try (TestChain chain = new TestChain(temp, 1, options.withFileBytes(4096));
        StateLoader loader = chain.store.loader(false)) {
      Model model = large();
      loader.add(Changes.setting(model.pairs()));
      for (int count = 400; count > 0; count /= 2) {
        Changes part = model.randomChanges(chain.random, count);
        model = model.apply(part);
        loader.add(part);
      }
      loader.checkpoint(new byte[0]);
      long cachedBytes = chain.store.stats().cacheBytes();
      model.assertMatches(loader.state().scanned(), chain.random);
      assertThat(chain.store.stats().cacheBytes()).isEqualTo(cachedBytes);
    }
  }

  @Test
  void aJoinNeedsOnlyTheGenesisHeaderAndIsNotUndoneByAnOrdinaryStart() throws Exception {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      Path header = Files.write(temp.resolve("header"), GenesisFile.opening(chain.genesis));
      Path folder = temp.resolve("joining");
      Model model = Model.empty().apply(Model.empty().randomChanges(chain.random, 300));
      Header target = chain.child(chain.genesis, model.root(), null).header();
      try (Store store = Store.openToJoin(folder, header, TestChain.SMALL);
          StateLoader loader = store.loader(true)) {
        loader.add(Changes.setting(model.pairs()));
        loader.checkpoint(new byte[] {1});
      }
      assertThatThrownBy(() -> Store.open(folder, chain.genesisFile, TestChain.SMALL))
          .hasMessageContaining("holds part of a join");
      try (Store store = Store.openToJoin(folder, header, TestChain.SMALL);
          StateLoader loader = store.loader(true)) {
        store.join(loader, List.of(new FinalHeader(target, null, 0)));
      }
      try (Store store = Store.open(folder, header, TestChain.SMALL)) {
        model.assertMatches(store.state(target.hash()), chain.random);
      }
    }
  }

  @Test
  void aJoinThatNeverBeganLeavesGenesisToBeLoaded() {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      Path folder = temp.resolve("joining");
      Store.openToJoin(folder, chain.genesisFile, TestChain.SMALL).close();
      try (Store store = Store.open(folder, chain.genesisFile, TestChain.SMALL)) {
        chain.model(chain.genesis).assertMatches(store.state(chain.genesis.hash()), chain.random);
      }
    }
  }

  @Test
  void aLoadThatIsNotResumedStartsEmpty() {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      Model model = Model.empty();
      for (int attempt = 0; attempt < 3; attempt++) {
        try (StateLoader loader = chain.store.loader(false)) {
          Changes part = model.randomChanges(chain.random, 300);
          loader.add(part);
          loader.checkpoint(new byte[] {1});
          model.apply(part).assertMatches(loader.state(), chain.random);
        }
      }
      chain.assertState(chain.genesis);
    }
  }

  @Test
  void pairsAreGatheredOnlyUntilTheyFillTheBuffer() {
    StoreOptions options = TestChain.SMALL.withFileBytes(4096);
    byte[] key = {1};
    try (TestChain chain = new TestChain(temp, 1, options);
        StateLoader loader = chain.store.loader(false)) {
      loader.add(key, key);
      assertThat(loader.read(State::root)).isEqualTo(State.EMPTY_ROOT);

      loader.add(new byte[] {2}, new byte[options.bufferBytes()]);
      assertThat(loader.<byte[]>read(state -> state.get(key))).isEqualTo(key);
    }
  }

  @Test
  void aDroppedLoadStaysDroppedThoughTheNextMadeNoCheckpoint() {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      try (StateLoader loader = chain.store.loader(false)) {
        loader.add(new byte[1], new byte[1]);
        loader.checkpoint(new byte[] {1});
      }
      chain.store.loader(false).close();
      chain.reopen();

      try (StateLoader loader = chain.store.loader(true)) {
        assertThat(loader.progress()).isEmpty();
        assertThat(loader.state().root()).isEqualTo(State.EMPTY_ROOT);
      }
    }
  }

  @Test
  void aPartOverwritesThePairsThatWereAddedBeforeIt() {
    byte[] key = {1};
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL);
        StateLoader loader = chain.store.loader(false)) {
      loader.add(key, new byte[] {1});
      loader.add(Changes.builder().put(key, new byte[] {2}).build());

      assertThat(loader.state().get(key)).containsExactly(2);
    }
  }

  @Test
  void aResumedLoadReadsNothingThatTheCacheKeptOfALostPart() {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL.withCacheBytes(64 << 20))) {
      for (int attempt = 0; attempt < 2; attempt++) {
        Changes part = Model.empty().randomChanges(chain.random, 300);
        StateLoader loader = chain.store.loader(true);
        loader.add(part);
        loader.close();

        Model.empty().apply(part).assertMatches(loader.state(), chain.random);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void loadsThatAreDroppedLeaveNoRowsWithOrWithoutACheckpoint(boolean checkpoints)
      throws Exception {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        try (StateLoader loader = chain.store.loader(false)) {
          loader.add(Model.empty().randomChanges(chain.random, 100));
          if (checkpoints) {
            loader.checkpoint(new byte[] {1});
          }
        }
        // Each of these takes a serial number, as a block does.
        for (int i = 0; i < 5; i++) {
          chain.store.state(chain.genesis.hash()).apply(Changes.builder().build());
        }
      }
      chain.store.loader(false).close();

      Set<Long> reachable = new HashSet<>();
      StoreModelTest.collectRows(chain.store.state(chain.genesis.hash()).top(), reachable);
      chain.close();
      assertThat(StoreModelTest.storedRows(chain.folder)).isEqualTo(reachable);
    }
  }

  @Test
  void aRowThatIsGoneIsAFaultOfThisMachineAndNoAbsentKey() {
    byte[] key = {1};
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL);
        StateLoader loader = chain.store.loader(false)) {
      loader.add(key, new byte[100]);
      loader.checkpoint(new byte[0]);
      State replaced = loader.read(state -> state);
      loader.add(key, new byte[101]);
      loader.checkpoint(new byte[0]);

      assertThatThrownBy(() -> replaced.checked().get(key))
          .isInstanceOf(LocalFault.class)
          .hasMessageContaining("part of a loading state is missing");
    }
  }

  @Test
  @Timeout(120)
  void noWriterOutlivesItsLoader() throws InterruptedException {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      Set<Thread> writers;
      try (StateLoader loader = chain.store.loader(false)) {
        Set<Thread> before = Thread.getAllStackTraces().keySet();
        loader.add(Model.empty().randomChanges(chain.random, 100));
        writers = new HashSet<>(Thread.getAllStackTraces().keySet());
        writers.removeIf(each -> before.contains(each) || !each.getName().equals("state-loader"));
      }

      assertThat(writers).isNotEmpty();
      for (Thread writer : writers) {
        writer.join();
      }
    }
  }
}
