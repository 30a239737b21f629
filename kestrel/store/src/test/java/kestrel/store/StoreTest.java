package kestrel.store;

import static java.util.Objects.requireNonNull;
import static kestrel.store.disk.RocksDatabase.Table.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Position;
import kestrel.store.api.Damage;
import kestrel.store.api.StoreRefused;
import kestrel.store.api.StoredBlock;
import kestrel.store.api.UnknownState;
import kestrel.store.blocks.BlockStore;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Table;
import kestrel.store.disk.StoreFolder;
import kestrel.store.rows.RowState;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreTest {
  @TempDir Path temp;
  private TestChain chain;

  @BeforeEach
  void open() {
    chain = new TestChain(temp, 1, TestChain.SMALL);
  }

  @AfterEach
  void close() {
    chain.close();
  }

  @Test
  void blocksAboveFComeBackWithWhatIsHeldOfThem() {
    Header valid = chain.grow(chain.genesis);
    Block rejected = chain.child(valid, Hash.ZERO, null);
    Header bare = chain.child(rejected.header(), Hash.ZERO, null).header();
    BlockStore blocks = chain.store.blocks();
    blocks.put(rejected);
    blocks.put(rejected.header());
    blocks.put(bare);
    chain.store.saveDivergence(new byte[] {8});
    chain.reopen();

    assertThat(chain.store.unfinalized())
        .containsExactly(
            new StoredBlock(valid, true, true),
            new StoredBlock(rejected.header(), true, false),
            new StoredBlock(bare, false, false));
    assertThat(chain.store.blocks().block(rejected.hash())).isEqualTo(rejected);
    assertThat(chain.store.divergence()).containsExactly(8);
    chain.store.clearDivergence();
    assertThat(chain.store.divergence()).isNull();
  }

  @Test
  void aForgottenForkLosesItsBlocksAndStatesAndNoOtherDoes() {
    Header kept = chain.grow(chain.genesis);
    Header lost = chain.grow(kept);
    Header above = chain.grow(lost);

    chain.store.forget(List.of(lost.id(), above.id()));

    assertThat(chain.store.hasState(lost.hash())).isFalse();
    chain.finalize(chain.grow(kept));
    chain.reopen();
    assertThat(chain.store.unfinalized()).isEmpty();
    assertThat(chain.store.hasState(above.hash())).isFalse();
  }

  @Test
  void noOtherUserCanOpenTheDatabasesLock() throws IOException {
    Path lock = new StoreFolder(chain.folder).chain().resolve("LOCK");
    assertThat(Files.getPosixFilePermissions(lock))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aFinalizedBlockWhoseBodyIsLostIsAFaultAndNotAnAbsence() {
    Header block = chain.grow(chain.genesis);
    chain.finalize(block);
    chain.store.awaitIdle();
    chain.close();
    try (RocksDatabase database =
        new RocksDatabase(new StoreFolder(chain.folder).chain(), TestChain.SMALL)) {
      database.write(
          batch -> batch.delete(RocksDatabase.Table.BULK, DatabaseKeys.of('b', block.id())));
    }
    chain.reopen();

    assertThatThrownBy(() -> chain.store.blocks().block(block.hash()))
        .hasMessageContaining("the body of the finalized block");
  }

  @Test
  void aPatchedProgramMustExecuteTheBlocksAboveFAgain() {
    chain.store.forgetVerdictsUnlessBy(new byte[] {1});
    Header finalized = chain.grow(chain.genesis);
    chain.finalize(finalized);
    Header above = chain.grow(finalized);
    chain.reopen();
    chain.store.forgetVerdictsUnlessBy(new byte[] {1});
    assertThat(chain.store.hasState(above.hash())).isTrue();

    chain.store.forgetVerdictsUnlessBy(new byte[] {2});
    assertThat(chain.store.hasState(above.hash())).isFalse();
    chain.reopen();
    assertThat(chain.store.unfinalized()).containsExactly(new StoredBlock(above, true, false));
    chain.finalize(chain.grow(finalized));
  }

  @Test
  void writesThatALogHasLostAreReportedAndADivergenceIsNotAmongThem() throws IOException {
    Block first = chain.child(chain.genesis, Hash.ZERO, null);
    chain.store.blocks().put(first);
    chain.reopen();
    assertThat(chain.store.warnings()).isEmpty();

    chain.store.blocks().put(chain.child(first.header(), Hash.ZERO, null));
    chain.store.saveDivergence(new byte[] {8});
    try (DirectoryStream<Path> logs =
        Files.newDirectoryStream(new StoreFolder(chain.folder).chain(), "*.log")) {
      for (Path log : logs) {
        byte[] bytes = Files.readAllBytes(log);
        bytes[bytes.length - 1] ^= 1;
        Files.write(log, bytes);
      }
    }
    chain.reopen();
    assertThat(chain.store.warnings()).singleElement().asString().contains("damaged");
    assertThat(chain.store.unfinalized())
        .containsExactly(new StoredBlock(first.header(), true, false));
    assertThat(chain.store.divergence()).containsExactly(8);
  }

  @Test
  void aDivergenceInTheDatabaseOfAnEarlierFormatIsMovedOutOnce() {
    chain.store.close();
    try (var old = new RocksDatabase(new StoreFolder(chain.folder).chain(), TestChain.SMALL)) {
      old.write(batch -> batch.put(RECORDS, DatabaseKeys.of('D'), new byte[] {7}));
    }
    chain.reopen();
    assertThat(chain.store.divergence()).containsExactly(7);

    chain.store.clearDivergence();
    chain.reopen();
    assertThat(chain.store.divergence()).isNull();
  }

  @Test
  void finalityDropsRivalsAtOrBelowFAndRefusesLateStates() {
    Header winner = chain.grow(chain.genesis);
    Header rival = chain.grow(chain.genesis);
    Header dead = chain.grow(rival);
    State late = chain.store.state(dead.hash()).apply(Changes.builder().build());
    Block lateBlock = chain.child(dead, late.root(), null);
    chain.finalize(winner);
    chain.store.blocks().put(lateBlock);

    assertThat(chain.store.putState(lateBlock.header(), late)).isFalse();
    assertThat(chain.store.blocks().header(rival.hash())).isNull();
    assertThat(chain.store.unfinalized()).contains(new StoredBlock(dead, true, false));
    assertThatThrownBy(() -> chain.finalize(dead)).isInstanceOf(UnknownState.class);
  }

  @Test
  void ofOldJustificationsOnlyTheFirstInEachSpanIsKept() {
    List<Header> justified = new ArrayList<>();
    Header tip = chain.genesis;
    for (int number : new int[] {3, 4, 127, 128, 129, 290, 300, 400, 500, 600}) {
      tip = chain.growBy(tip, number - (int) tip.number());
      chain.finalize(tip);
      justified.add(tip);
    }

    assertThat(justified)
        .filteredOn(block -> chain.store.blocks().justification(block.hash()) != null)
        .extracting(Header::number)
        .containsExactly(3L, 128L, 290L, 400L, 500L, 600L);
  }

  @Test
  void changeBlocksKeepTheirJustificationsAndGiveTheAuthors() {
    long firstSet = Position.first(chain.genesis.hash()).setId();
    Header plain = chain.grow(chain.genesis);
    Header change = chain.grow(plain, TestChain.set(1));
    Header rival = chain.grow(chain.grow(plain, TestChain.set(2)));
    assertThat(chain.store.authorsAfter(rival.hash())).isEqualTo(TestChain.set(2));
    chain.finalize(plain);
    chain.finalize(change);
    Header tip = chain.growBy(change, 260);
    chain.finalize(tip);
    Header unfinalized = chain.grow(tip);
    chain.reopen();

    BlockStore blocks = chain.store.blocks();
    assertThat(blocks.setId()).isEqualTo(firstSet + 1);
    assertThat(blocks.endOfSet(firstSet)).isEqualTo(change);
    assertThat(blocks.endOfSet(firstSet + 1)).isNull();
    assertThat(blocks.justification(change.hash())).isEqualTo(TestChain.justification(change));
    assertThat(blocks.justification(tip.hash())).isEqualTo(TestChain.justification(tip));
    assertThat(blocks.block(plain.hash())).isNotNull();
    assertThat(chain.store.authorsAfter(plain.hash())).isEqualTo(TestChain.set(0));
    assertThat(chain.store.authorsAfter(unfinalized.hash())).isEqualTo(TestChain.set(1));
  }

  @Test
  void statesWhoseWritesWereLostAreExecutedAgain() throws IOException {
    Header finalized = chain.growBy(chain.genesis, 3);
    chain.finalize(finalized);
    Header lost = growWhileLosingWritesTo("state", finalized);

    assertThat(chain.store.unfinalized()).containsExactly(new StoredBlock(lost, true, false));
    chain.assertState(chain.grow(finalized));
  }

  @Test
  void statesWhoseBlocksWereLostAreDropped() throws IOException {
    Header lost = growWhileLosingWritesTo("chain", chain.genesis);

    assertThat(chain.store.hasState(lost.hash())).isFalse();
    chain.assertState(chain.grow(chain.genesis));
  }

  /** A power cut can take the unsynced end of either database, whatever it leaves of the other. */
  private Header growWhileLosingWritesTo(String database, Header parent) throws IOException {
    chain.close();
    Path live = chain.folder.resolve(database);
    Path saved = Files.createDirectory(temp.resolve("saved"));
    try (Stream<Path> files = Files.list(live)) {
      for (Path file : files.toList()) {
        Files.copy(file, saved.resolve(file.getFileName()));
      }
    }
    chain.reopen();
    Header block = chain.grow(parent);
    chain.close();
    StoreFolder.deleteTree(live);
    Files.move(saved, live);
    chain.reopen();
    return block;
  }

  @Test
  void aCheckedStateNoticesAnAlteredRow() {
    byte[] topRow =
        DatabaseKeys.number(((RowState) chain.store.state(chain.genesis.hash())).topRow());
    chain.close();
    try (RocksDatabase database =
        new RocksDatabase(chain.folder.resolve("state"), TestChain.SMALL)) {
      byte[] row = requireNonNull(database.get(Table.BULK, topRow));
      int firstChildReference = 7;
      row[firstChildReference] ^= 1;
      database.write(batch -> batch.put(Table.BULK, topRow, row));
    }
    chain.reopen();
    State state = chain.store.state(chain.genesis.hash());

    assertThatThrownBy(() -> state.checked().get(new byte[0]))
        .isInstanceOf(Damage.class)
        .hasMessageContaining("does not match its hashes");
  }

  @Test
  void anEarlierReleaseRefusesTheFolderOnceANodeHasOpenedIt() throws IOException {
    chain.close();
    Path marker = Files.writeString(chain.folder.resolve("FORMAT"), "kestrel store, format 3\n");

    Store.openToLook(chain.folder, chain.genesisFile).close();
    assertThat(marker).hasContent("kestrel store, format 3");
    chain.reopen();
    assertThat(marker).hasContent("kestrel store, format 4");
  }

  @Test
  void aLockedOrForeignFolderIsRefused() throws IOException {
    assertRefused(chain.folder, chain.genesisFile, "in use by another node");
    chain.close();
    Path other = temp.resolve("other");
    GenesisFile.write(other, TestChain.PARAMS, TestChain.set(5), List.of());
    assertRefused(chain.folder, other, "holds the chain with genesis");
    assertRefused(temp, other, "not a Kestrel database");
    Files.writeString(chain.folder.resolve("FORMAT"), "kestrel store, format 99");
    assertRefused(chain.folder, chain.genesisFile, "format 99");
  }

  @Test
  void aDamagedGenesisFileIsRefusedAndLeavesTheFolderUsable() throws IOException {
    byte[] good = Files.readAllBytes(chain.genesisFile);
    Path folder = temp.resolve("fresh");
    Path bad = temp.resolve("bad");
    Files.write(bad, Arrays.copyOf(good, good.length - 1));
    assertRefused(folder, bad, "ends early");
    Files.write(bad, Arrays.copyOf(good, good.length + 2));
    assertRefused(folder, bad, "not strictly ascending");
    Files.write(bad, GenesisFile.opening(chain.genesis));
    assertRefused(folder, bad, "give the root");

    try (Store store = Store.open(folder, chain.genesisFile, TestChain.SMALL)) {
      chain.model(chain.genesis).assertMatches(store.state(chain.genesis.hash()), chain.random);
    }
  }

  @Test
  void aFolderWhoseMarkWasCutShortIsMarkedAgainAndDeletingLeavesItEmpty() throws IOException {
    Path folder = Files.createDirectory(temp.resolve("interrupted"));
    Files.createFile(folder.resolve("FORMAT"));

    Store.open(folder, chain.genesisFile, TestChain.SMALL).close();
    Store.delete(folder);

    assertThat(folder).isEmptyDirectory();
  }

  private static void assertRefused(Path folder, Path genesisFile, String why) {
    assertThatThrownBy(() -> Store.open(folder, genesisFile, TestChain.SMALL))
        .isInstanceOf(StoreRefused.class)
        .hasMessageContaining(why);
  }
}
