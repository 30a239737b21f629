package kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.LocalFault;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoreOptions.Purpose;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Table;
import kestrel.store.disk.StoreFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opening a folder destroys nothing unasked, and what is verified can be run. */
class OpeningTest {
  private static final StoreOptions USUAL = TestChain.SMALL.unsynced();
  private static final StoreOptions ARCHIVE = USUAL.withHistoryBlocks(StoreOptions.ARCHIVE);

  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"archive = true", "kept_blocks = 1000"})
  void aForgottenSettingIsNamedAndCostsNoState(String setting) {
    TestChain chain =
        closedAt(300, setting.startsWith("archive") ? ARCHIVE : USUAL.withHistoryBlocks(1000));

    assertThatThrownBy(() -> open(chain, USUAL)).hasMessageContaining(setting);
    assertThatThrownBy(() -> Store.openToJoin(chain.folder, chain.genesisFile, USUAL))
        .hasMessageContaining(setting);
    try (chain) {
      chain.reopen();
      chain.assertState(chain.genesis);
    }
  }

  @Test
  void anArchiveOfAnEarlierVersionIsKnownByItsIndex() {
    TestChain chain = closedAt(3, ARCHIVE);
    try (RocksDatabase database = new RocksDatabase(chain.folder.resolve("chain"), USUAL)) {
      database.write(batch -> batch.delete(Table.RECORDS, DatabaseKeys.of('=')));
    }

    assertThatThrownBy(() -> open(chain, USUAL)).hasMessageContaining("archive = true");
  }

  @Test
  void historyIsDiscardedOnTheOperatorsWordAndALookMakesNoArchive() {
    TestChain chain = closedAt(300, ARCHIVE);
    open(chain, USUAL.withPurpose(Purpose.DISCARD_HISTORY)).close();
    Store.openToLook(chain.folder, chain.genesisFile).close();

    try (Store store = open(chain, USUAL)) {
      store.awaitIdle();
      assertThat(store.oldestStateNumber()).isEqualTo(44);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"chain", "state"})
  void aStartWithoutOneDatabaseDeletesNothingOfTheRest(String name) throws IOException {
    try (TestChain chain = closedAt(3, USUAL.withFileBytes(1))) {
      Path database = chain.folder.resolve(name);
      Path aside = Files.move(database, temp.resolve("aside"));

      assertThatThrownBy(chain::reopen).hasMessageContaining("is missing");
      StoreFolder.deleteTree(database);
      Files.move(aside, database);
      chain.reopen();
      chain.assertState(chain.store.finalized());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"chain", "state"})
  void verifyingFindsDamageInRecordsThatNoBlockOrStateLeadsTo(String name) throws IOException {
    TestChain chain = closedAt(3, USUAL);
    try (RocksDatabase database = new RocksDatabase(chain.folder.resolve(name), USUAL)) {
      for (long number = 0; number < 100; number++) {
        byte[] key = DatabaseKeys.of('~', number);
        byte[] value = new byte[1000];
        chain.random.nextBytes(value);
        database.write(batch -> batch.put(Table.RECORDS, key, value));
      }
    }
    assertFlippedBitIsFound(chain, name, ".sst");
  }

  @Test
  void verifyingFindsDamageInAFileOfRows() throws IOException {
    assertFlippedBitIsFound(closedAt(0, ARCHIVE.withFileBytes(1)), "rows", ".rows");
  }

  @Test
  void aLookAtAnEmptyFolderFailsAndLeavesItEmpty() throws IOException {
    Path empty = Files.createDirectory(temp.resolve("empty"));

    assertThatThrownBy(() -> Store.openToLook(empty, closedAt(0, USUAL).genesisFile))
        .hasMessageContaining("no database");
    assertThat(empty).isEmptyDirectory();
  }

  @Test
  void aFileOfRowsThatACrashLeftGoesAtTheNextStart() throws IOException {
    try (TestChain chain = closedAt(3, USUAL)) {
      Path stray = Files.write(chain.folder.resolve("rows/99-0.rows"), new byte[10]);

      chain.reopen();

      assertThat(stray).doesNotExist();
    }
  }

  @Test
  void aNewFileSystemCountsAsEmpty() throws IOException {
    Files.createDirectories(temp.resolve("store/lost+found"));

    try (TestChain chain = new TestChain(temp, 1, USUAL)) {
      chain.assertState(chain.genesis);
    }
  }

  @Test
  void aSnapshotThatHasBeenReadOutlastsALookAndAStart() throws IOException {
    try (TestChain chain = new TestChain(temp, 1, USUAL)) {
      var block = chain.growBy(chain.genesis, 5);
      Path file = temp.resolve("snapshot");
      Path folder = temp.resolve("joining");
      SnapshotFile.write(
          file, chain.genesis.hash(), block, chain.store.state(block.hash()), () -> {});
      try (Store store = Store.openToJoin(folder, chain.genesisFile, USUAL)) {
        SnapshotFile.load(file, store);
      }

      assertThatThrownBy(() -> Store.openToLook(folder, chain.genesisFile))
          .hasMessageContaining("no state yet");
      assertThatThrownBy(() -> Store.open(folder, chain.genesisFile, USUAL))
          .hasMessageContaining("part of a join");
      try (Store store = Store.openToJoin(folder, chain.genesisFile, USUAL);
          StateLoader loader = store.loader(true)) {
        assertThat(loader.state().root()).isEqualTo(block.stateRoot());
      }
    }
  }

  private static void assertFlippedBitIsFound(TestChain chain, String part, String suffix)
      throws IOException {
    try (Store store = Store.openToLook(chain.folder, chain.genesisFile)) {
      store.verifyFiles();
    }
    try (Stream<Path> files = Files.list(chain.folder.resolve(part))) {
      List<Path> all = files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
      byte[] bytes = Files.readAllBytes(all.getLast());
      bytes[bytes.length / 3] ^= 1;
      Files.write(all.getLast(), bytes);
    }
    try (Store store = Store.openToLook(chain.folder, chain.genesisFile)) {
      assertThatThrownBy(store::verifyFiles)
          .isInstanceOf(LocalFault.class)
          .hasMessageContaining(suffix);
    }
  }

  private TestChain closedAt(int number, StoreOptions options) {
    try (TestChain chain = new TestChain(temp, 1, options)) {
      chain.finalize(chain.growBy(chain.genesis, number));
      chain.store.awaitIdle();
      return chain;
    }
  }

  private static Store open(TestChain chain, StoreOptions options) {
    return Store.open(chain.folder, chain.genesisFile, options);
  }
}
