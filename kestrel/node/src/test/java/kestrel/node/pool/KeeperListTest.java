package kestrel.node.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.ListedKeeper;
import kestrel.files.Disk;
import kestrel.files.FaultyReads;
import kestrel.files.MemoryDisk;
import kestrel.files.RecordFile;
import kestrel.node.config.Config;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void note(@TempDir Path folder) throws IOException {
    first = folder.resolve("first");
    second = folder.resolve("second");
    KeeperList.Draft draft = open(first, NAME, List.of()).draft(List.of(KEEPER));
    assertThat(draft.write().getAsBoolean()).isTrue();
    stamps = draft.stamps();
  }

  @Test
  void aNewFolderTakesOverTheListOfOneThatIsGone() throws IOException {
    assertThat(open(second, OTHER_NAME, List.of()).toAwait()).containsExactly(KEEPER);
  }

  @Test
  void butNotThatOfANeighbourOrOfAnotherChain() throws IOException {
    assertThat(
            new KeeperList(
                    mirror, new ListOwner(Hash.ZERO, second, IDENTITY), NAME, List.of(), List.of())
                .toAwait())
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
  void aKeeperThatIsStruckIsStillAskedAtTheNextStart() throws IOException {
    KeeperList.Draft draft = open(first, NAME, stamps).draft(List.of());
    assertThat(draft.write().getAsBoolean()).isTrue();
    KeeperList next = open(first, NAME, List.of());
    assertThat(next.toAwait()).isEmpty();
    assertThat(next.toInquireOf()).containsExactly(KEEPER);
  }

  @Test
  void anExportCanTellThatItsFolderIsOld() throws IOException {
    assertThat(KeeperList.showsOld(mirror, owner(first, NAME), List.of(7L))).isTrue();
    assertThat(KeeperList.showsOld(mirror, owner(first, NAME), stamps)).isFalse();
  }

  @Test
  void aMovedFolderLeavesNoListBehindButAStrangerDeletesNone() throws IOException {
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
    mirror.write(owner(first, NAME).fileName(), new byte[100]);
    assertThat(open(first, OTHER_NAME, List.of()).toAwait()).containsExactly(ListedKeeper.UNKNOWN);
    assertThat(open(first, NAME, List.of()).toAwait()).containsExactly(ListedKeeper.UNKNOWN);
    assertThat(open(first, NAME, stamps).toAwait()).isEmpty();
  }

  @Test
  void aListOfFormat3IsReadWithTheNameThatItGave() throws IOException {
    ScaleWriter old = new ScaleWriter().put(NAME).u64(7).compact(1).u8(1).key(IDENTITY);
    mirror.delete(owner(first, NAME).fileName());
    new RecordFile(mirror, ListOwner.placeOf(GENESIS, first))
        .rewrite(old.compact(6).ascii("peer:1").bool(true).put(NAME).toBytes());
    assertThat(open(first, OTHER_NAME, List.of()).toAwait()).containsExactly(KEEPER);
    assertThat(open(first, OTHER_NAME, List.of(7L)).toInquireOf()).containsExactly(KEEPER);
  }

  @Test
  void aListOfFormat7GivesWayToOneThatIsNamedByItsIdentity() throws IOException {
    String own = owner(first, NAME).fileName();
    String earlier = ListOwner.placeOf(GENESIS, first);
    mirror.rename(own, earlier);
    assertThat(KeeperList.showsOld(mirror, owner(first, NAME), List.of())).isTrue();
    assertThat(open(first, NAME, List.of()).toAwait()).containsExactly(KEEPER);
    assertThat(open(first, OTHER_NAME, List.of()).draft(List.of()).write().getAsBoolean()).isTrue();

    ListedKeeper dead = new ListedKeeper(IDENTITY, new Address("gone", 1), true, OTHER_NAME);
    assertThat(open(second, OTHER_NAME, List.of()).draft(List.of(dead)).write().getAsBoolean())
        .isTrue();

    KeeperList upgraded = open(first, NAME, stamps);
    assertThat(upgraded.toAwait()).isEmpty();
    assertThat(upgraded.listed()).containsExactly(KEEPER);
    assertThat(mirror.names()).contains(earlier);
    assertThat(upgraded.draft(upgraded.listed()).write().getAsBoolean()).isTrue();
    assertThat(mirror.names()).contains(own).doesNotContain(earlier);
  }

  @Test
  void anotherMachineWithItsDataAtTheSamePathLeavesTheListAlone() throws IOException {
    assertThat(open(first, OTHER_NAME, List.of()).draft(List.of()).write().getAsBoolean()).isTrue();

    assertThat(open(first, NAME, List.of()).toAwait()).containsExactly(KEEPER);
    assertThat(open(first, CopyName.of("new"), List.of()).toAwait()).containsExactly(KEEPER);
  }

  @ParameterizedTest
  @CsvSource({"first, 0", "first, 1", "second, 0", "second, 1"})
  void aListingOrAReadThatFailsStopsTheStart(String folder, int soundReads) {
    ListOwner owner = owner(first.resolveSibling(folder), NAME);
    Disk faulty = new FaultyReads(mirror, soundReads);

    assertThatIOException()
        .isThrownBy(() -> new KeeperList(faulty, owner, NAME, List.of(), List.of()))
        .withMessageContaining("Input/output error");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesAnExportPassForThat(int soundReads) {
    Disk faulty = new FaultyReads(mirror, soundReads);

    assertThatIOException()
        .isThrownBy(() -> KeeperList.showsOld(faulty, owner(first, NAME), List.of()));
  }

  @Test
  void aDamagedListIsSetAside() throws IOException {
    String own = owner(first, NAME).fileName();
    mirror.write(own, new byte[100]);

    assertThat(open(first, NAME, stamps).draft(List.of()).write().getAsBoolean()).isTrue();
    assertThat(mirror.read(own + ".damaged")).isEqualTo(new byte[100]);
  }

  private List<ListedKeeper> awaitedAfterANeighboursRecall() throws IOException {
    KeeperList neighbour = open(second, OTHER_NAME, List.of());
    makeAcceptedFile(second);
    assertThat(neighbour.draft(List.of()).write().getAsBoolean()).isTrue();
    return open(second.resolveSibling("third"), CopyName.of("third"), List.of()).toAwait();
  }

  private KeeperList open(Path data, CopyName name, List<Long> stampsInData) throws IOException {
    return new KeeperList(mirror, owner(data, name), name, List.of(), stampsInData);
  }

  /** Each name belongs to an identity of its own. */
  private static ListOwner owner(Path data, CopyName name) {
    return new ListOwner(GENESIS, data, Key.fromBytes(Hash.of(name.encode()).toBytes()));
  }

  private static void makeAcceptedFile(Path data) throws IOException {
    Files.createFile(Files.createDirectories(Config.transactionsFolderIn(data)).resolve("journal"));
  }
}
