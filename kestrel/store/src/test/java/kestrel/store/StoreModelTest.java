package kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.store.api.PrunedState;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoredBlock;
import kestrel.store.api.UnknownState;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.rows.DiskRows;
import kestrel.store.rows.NewRows;
import kestrel.store.rows.RowReader.Linked;
import kestrel.store.rows.RowReader.LinkedValue;
import kestrel.trie.Model;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import kestrel.trie.TrieNode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

class StoreModelTest {
  @TempDir Path temp;

  static Stream<StoreOptions> settings() {
    return Stream.of(
        TestChain.SMALL,
        TestChain.SMALL.withCacheBytes(0).withThreads(1).withRowBytes(0),
        TestChain.SMALL.withCacheBytes(8 << 20).withRowBytes(400),
        TestChain.SMALL.withFileBytes(2000),
        TestChain.SMALL.withFileBytes(2000).withDirectReads(true),
        TestChain.SMALL.withFileBytes(1).withCacheBytes(0).withRowBytes(200),
        TestChain.SMALL.withHistoryBlocks(StoreOptions.ARCHIVE));
  }

  @ParameterizedTest
  @MethodSource("settings")
  void forksFinalityPruningAndRestartsAgreeWithTheModel(StoreOptions options) throws Exception {
    agreeWithTheModel(options, false, 1);
  }

  @ParameterizedTest
  @MethodSource("settings")
  void theyAlsoAgreeWhenMostChangesAreOverwrites(StoreOptions options) throws Exception {
    agreeWithTheModel(options, true, 1);
  }

  @ParameterizedTest
  @MethodSource("settings")
  void theyAlsoAgreeWhenABlocksChangesComeInParts(StoreOptions options) throws Exception {
    agreeWithTheModel(options.unsynced().withDirectReads(false), true, 3);
  }

  private void agreeWithTheModel(StoreOptions options, boolean mostlyOverwrites, int parts)
      throws Exception {
    try (TestChain chain = new TestChain(temp, options.rowBytes(), options)) {
      chain.mostlyOverwrites = mostlyOverwrites;
      chain.parts = parts;
      Random random = chain.random;
      List<Header> all = new ArrayList<>(List.of(chain.genesis));
      List<Header> live = new ArrayList<>(all);
      while (chain.store.finalized().number() < 330) {
        Header recent = live.get(Math.max(0, live.size() - 1 - random.nextInt(2)));
        live.add(chain.grow(random.nextInt(8) == 0 ? pick(live, random) : recent));
        all.add(live.getLast());
        if (random.nextInt(12) == 0) {
          Header target = pick(live, random);
          chain.finalize(target);
          live = descendants(target, live);
        }
        if (random.nextInt(200) == 0) {
          chain.reopen();
        }
        if (random.nextInt(4) == 0) {
          chain.store.awaitIdle();
          check(chain, pick(all, random), live, options);
        }
      }
      chain.reopen();
      chain.store.awaitIdle();
      Set<Long> reachable = new HashSet<>();
      for (Header block : all) {
        if (chain.store.hasState(block.hash())) {
          collectRows(chain.store.state(block.hash()).top(), reachable);
        }
      }
      live.forEach(chain::assertState);
      chain.store.close();
      assertThat(storedRows(chain.folder)).isEqualTo(reachable);
    }
  }

  private static void check(
      TestChain chain, Header block, List<Header> live, StoreOptions options) {
    Store store = chain.store;
    boolean finalized = store.blocks().isFinalized(block.id());
    long age = store.finalized().number() - block.number();
    if (live.contains(block) || (finalized && age <= options.historyBlocks())) {
      chain.assertState(block);
      chain.model(block).assertMatches(store.state(block.hash()).checked(), chain.random);
    } else {
      assertThatThrownBy(() -> store.state(block.hash()))
          .isInstanceOf(finalized ? PrunedState.class : UnknownState.class);
    }
  }

  @Test
  void aLongStallLosesNothing() {
    try (TestChain chain = new TestChain(temp, 1, TestChain.SMALL)) {
      Header early = chain.growBy(chain.genesis, 10);
      Header tip = chain.growBy(early, 2000);
      chain.reopen();
      chain.assertState(early);
      assertThat(chain.store.unfinalized()).hasSize(2010).allMatch(StoredBlock::hasState);

      chain.finalize(tip);
      chain.reopen();
      chain.store.awaitIdle();
      chain.assertState(tip);
      assertThat(chain.store.oldestStateNumber()).isEqualTo(2010 - 256);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 1 << 20})
  void aHeldStateIsRightUntilItIsPruned(int fileBytes) throws Exception {
    StoreOptions options = TestChain.SMALL.withCacheBytes(0).withFileBytes(fileBytes);
    try (TestChain chain = new TestChain(temp, 2, options)) {
      Header winner = chain.growBy(chain.genesis, 5);
      Header loser = chain.growBy(chain.genesis, 5);
      CompletableFuture<Void> readers =
          CompletableFuture.allOf(readUntilPruned(chain, winner), readUntilPruned(chain, loser));
      Header tip = winner;
      for (int i = 0; i < 30; i++) {
        tip = chain.growBy(tip, 10);
        chain.finalize(tip);
      }
      readers.get(2, TimeUnit.MINUTES);
    }
  }

  private static CompletableFuture<Void> readUntilPruned(TestChain chain, Header block) {
    Model model = chain.model(block);
    State state = chain.store.state(block.hash());
    Runnable readForever =
        () -> Stream.generate(() -> state).forEach(s -> model.assertMatches(s, new Random(0)));
    return CompletableFuture.runAsync(
        () -> assertThatThrownBy(readForever::run).isInstanceOf(PrunedState.class),
        Thread.ofPlatform().daemon()::start);
  }

  private static Header pick(List<Header> blocks, Random random) {
    return blocks.get(random.nextInt(blocks.size()));
  }

  private static List<Header> descendants(Header root, List<Header> parentsFirst) {
    Set<Hash> kept = new HashSet<>(Set.of(root.hash()));
    List<Header> result = new ArrayList<>(List.of(root));
    for (Header header : parentsFirst) {
      if (kept.contains(header.parentHash())) {
        kept.add(header.hash());
        result.add(header);
      }
    }
    return result;
  }

  /** Adds the rows that a state needs, with the bases of those that are patches. */
  static void collectRows(@Nullable Subtree subtree, Set<Long> needed) {
    Set<Long> ids = new HashSet<>();
    collectRows(subtree, ids, needed);
    needed.addAll(ids);
  }

  private static void collectRows(@Nullable Subtree subtree, Set<Long> ids, Set<Long> bases) {
    if (subtree == null || (subtree instanceof Linked linked && !ids.add(linked.id))) {
      return;
    }
    if (subtree instanceof Linked linked && linked.base() != NewRows.NO_ROW) {
      bases.add(linked.base());
    }
    TrieNode node = subtree.open();
    if (node.value() instanceof LinkedValue value) {
      ids.add(value.id);
    }
    for (int nibble = 0; nibble < TrieNode.WIDTH; nibble++) {
      collectRows(node.child(nibble), ids, bases);
    }
  }

  static Set<Long> storedRows(Path folder) throws RocksDBException {
    List<ColumnFamilyHandle> tables = new ArrayList<>();
    List<ColumnFamilyDescriptor> names =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY),
            new ColumnFamilyDescriptor(new byte[] {'b', 'u', 'l', 'k'}));
    Set<Long> ids = new HashSet<>();
    try (RocksDB rocks = RocksDB.openReadOnly(folder.resolve("state").toString(), names, tables);
        RocksIterator rows = rocks.newIterator(tables.getLast())) {
      for (rows.seekToFirst(); rows.isValid(); rows.next()) {
        ids.add(DatabaseKeys.numberOf(rows.key()));
      }
    }
    try (RocksDatabase database = new RocksDatabase(folder.resolve("state"), TestChain.SMALL);
        DiskRows disk = new DiskRows(database, folder.resolve("rows"), TestChain.SMALL)) {
      ids.addAll(disk.liveInFiles());
    }
    return ids;
  }
}
