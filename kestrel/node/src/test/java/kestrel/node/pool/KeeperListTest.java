package kestrel.node.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.ListedKeeper;
import kestrel.files.MemoryDisk;
import kestrel.files.RecordFile;
import kestrel.node.config.Config;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** R5.5: whom a node awaits, by the lists that it finds. */
class KeeperListTest {
  private static final Hash GENESIS = Hash.of(new byte[1]);
  private static final CopyName NAME = CopyName.of("first");
  private static final CopyName OTHER_NAME = CopyName.of("second");
  private static final Key IDENTITY = Key.fromBytes(GENESIS.toBytes());
  private static final ListedKeeper KEEPER =
      new ListedKeeper(IDENTITY, new Address("peer", 1), true, NAME);

  private final MemoryDisk mirror = new MemoryDisk();
  private Path first;
  private Path second;
  private List<Long> stamps;

  @BeforeEach
  void note(@TempDir Path folder) {
    first = folder.resolve("first");
    second = folder.resolve("second");
    KeeperList.Draft draft = open(first, NAME, List.of()).draft(List.of(KEEPER));
    assertThat(draft.write().getAsBoolean()).isTrue();
    stamps = draft.stamps();
  }

  @Test
  void aNewFolderTakesOverTheListOfOneThatIsGone() {
    assertThat(open(second, OTHER_NAME, List.of()).toAwait()).containsExactly(KEEPER);
  }

  @Test
  void butNotThatOfANeighbourOrOfAnotherChain() throws IOException {
    assertThat(new KeeperList(mirror, Hash.ZERO, second, NAME, List.of(), List.of()).toAwait())
        .isEmpty();
    makeAcceptedFile(first);
    Files.createDirectory(second);
    assertThat(open(second, OTHER_NAME, List.of()).toAwait()).isEmpty();
  }

  @Test
  void aFolderFindsItsListThroughALinkOrByItsName() throws IOException {
    makeAcceptedFile(first);
    assertThat(open(second, NAME, List.of(7L)).toAwait()).containsExactly(KEEPER);
    Files.createSymbolicLink(second, first);
    assertThat(open(second, OTHER_NAME, List.of()).toAwait()).containsExactly(KEEPER);
    assertThat(open(second, NAME, stamps).toAwait()).isEmpty();
  }

  @Test
  void aKeeperThatIsStruckIsStillAskedAtTheNextStart() {
    KeeperList.Draft draft = open(first, NAME, stamps).draft(List.of());
    assertThat(draft.write().getAsBoolean()).isTrue();
    KeeperList next = open(first, NAME, List.of());
    assertThat(next.toAwait()).isEmpty();
    assertThat(next.toInquireOf()).containsExactly(KEEPER);
  }

  @Test
  void anExportCanTellThatItsFolderIsOld() {
    assertThat(KeeperList.showsOld(mirror, GENESIS, first, List.of(7L))).isTrue();
    assertThat(KeeperList.showsOld(mirror, GENESIS, first, stamps)).isFalse();
  }

  @Test
  void aMovedFolderLeavesNoListBehindButAStrangerDeletesNone() {
    assertThat(open(second, OTHER_NAME, List.of()).draft(List.of()).write().getAsBoolean())
        .isTrue();
    assertThat(open(first, NAME, List.of()).toAwait()).containsExactly(KEEPER);

    assertThat(open(second, NAME, stamps).draft(List.of()).write().getAsBoolean()).isTrue();
    assertThat(open(second.resolveSibling("third"), OTHER_NAME, List.of()).toAwait()).isEmpty();
  }

  @Test
  void aNeighbourThatGotNothingBackDoesNotEndALostFoldersList() throws IOException {
    assertThat(awaitedAfterANeighboursRecall()).containsExactly(KEEPER);
  }

  @Test
  @KnownBug(value = "stale-list-hangs-new-node", failsWith = "whom a new node awaits")
  void aLostFoldersListHoldsUpNoNewNode() throws IOException {
    assertThat(awaitedAfterANeighboursRecall()).as("whom a new node awaits").isEmpty();
  }

  @Test
  void anEmptyFolderDoesNotTakeADamagedListForNone() throws IOException {
    mirror.write(KeeperList.fileName(GENESIS, first), new byte[100]);
    assertThat(open(first, NAME, List.of()).toAwait()).containsExactly(ListedKeeper.UNKNOWN);
    assertThat(open(first, NAME, stamps).toAwait()).isEmpty();
  }

  @Test
  void aListOfFormat3IsReadWithTheNameThatItGave() throws IOException {
    ScaleWriter old = new ScaleWriter().put(NAME).u64(7).compact(1).u8(1).key(IDENTITY);
    new RecordFile(mirror, KeeperList.fileName(GENESIS, first))
        .rewrite(old.compact(6).ascii("peer:1").bool(true).put(NAME).toBytes());
    assertThat(open(first, OTHER_NAME, List.of()).toAwait()).containsExactly(KEEPER);
    assertThat(open(first, OTHER_NAME, List.of(7L)).toInquireOf()).containsExactly(KEEPER);
  }

  private List<ListedKeeper> awaitedAfterANeighboursRecall() throws IOException {
    KeeperList neighbour = open(second, OTHER_NAME, List.of());
    makeAcceptedFile(second);
    assertThat(neighbour.draft(List.of()).write().getAsBoolean()).isTrue();
    return open(second.resolveSibling("third"), CopyName.of("third"), List.of()).toAwait();
  }

  private KeeperList open(Path data, CopyName name, List<Long> stampsInData) {
    return new KeeperList(mirror, GENESIS, data, name, List.of(), stampsInData);
  }

  private static void makeAcceptedFile(Path data) throws IOException {
    Files.createFile(Files.createDirectories(Config.transactionsFolderIn(data)).resolve("journal"));
  }
}
