package kestrel.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import kestrel.chain.HighestFinalized;
import kestrel.files.DurableFiles;
import kestrel.files.FileDisk;
import kestrel.protocol.block.Header;
import kestrel.store.SnapshotFile;
import kestrel.store.Store;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.StoreOptions;
import kestrel.store.disk.PagedFile;
import kestrel.store.disk.StoreFolder;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Only a power cut shows a missing sync, so these ask the JVM's flight recorder which files and
 * folders were synced, and in what order. A name is durable once the folder that holds it is.
 */
class SyncsTest {
  private interface Work {
    void run() throws IOException;
  }

  @TempDir Path top;

  @Test
  void aDurableFileIsSyncedBeforeItTakesItsNameAndEachNameAfter() throws IOException {
    Path file = top.resolve("a/b/file");

    assertThat(syncedBy(() -> DurableFiles.write(file, "first")))
        .containsExactly("", "a", "a/b/.file.unfinished", "a/b");
    assertThat(syncedBy(() -> DurableFiles.write(file, "second")))
        .containsExactly("a/b/.file.unfinished", "a/b");
    assertThat(syncedBy(() -> DurableFiles.delete(file))).containsExactly("a/b");
    assertThat(syncedBy(() -> DurableFiles.delete(file))).isEmpty();
  }

  @Test
  void aSnapshotIsSyncedInPiecesAndThenItsName() throws IOException {
    Header block = TestNetwork.writeGenesis(top, 1, 0);
    State nineMebibytes =
        State.of(
            IntStream.range(0, 9)
                .mapToObj(key -> new KeyValue(new byte[] {(byte) key}, new byte[1 << 20]))
                .toList());
    Path file = top.resolve("snapshot");

    assertThat(
            syncedBy(() -> SnapshotFile.write(file, block.hash(), block, nineMebibytes, () -> {})))
        .containsExactly(
            ".snapshot.unfinished", ".snapshot.unfinished", ".snapshot.unfinished", "");
  }

  @Test
  void aGenesisFileIsSyncedAndThenItsName() throws IOException {
    assertThat(syncedBy(() -> TestNetwork.writeGenesis(top, 1, 0)))
        .containsExactly(".genesis.bin.unfinished", "");
  }

  @Test
  void theDiskOfASigningLogSyncsWhatItIsToldToAndTheFoldersThatItMakes() throws IOException {
    try (FileDisk disk = new FileDisk(top.resolve("a/b"))) {
      assertThat(syncedBy(() -> disk.write("log", new byte[1]))).containsExactly("", "a");
      assertThat(syncedBy(() -> disk.sync("log"))).containsExactly("a/b/log");
      assertThat(syncedBy(disk::syncFolder)).containsExactly("a/b");
    }
    try (FileDisk disk = new FileDisk(top.resolve("a/locked"))) {
      assertThat(syncedBy(disk::lock)).containsExactly("a");
    }
    assertThat(syncedBy(new FileDisk(top.resolve("a/listed"))::names)).isEmpty();
    assertThat(top.resolve("a/listed")).doesNotExist();
  }

  /** Another descriptor may never be told that a write failed. */
  @Test
  void theDescriptorThatWroteALogStaysOpenUntilItIsSynced() throws IOException {
    try (FileDisk disk = new FileDisk(top)) {
      disk.write("log.new", new byte[] {1});
      disk.rename("log.new", "log");
      disk.append("log", new byte[] {2});
      assertThat(descriptorsOf("log")).isEqualTo(1);
      disk.sync("log");
      assertThat(descriptorsOf("log")).isZero();

      disk.append("log", new byte[] {3});
      assertThat(descriptorsOf("log")).isEqualTo(1);
      assertThat(disk.read("log")).containsExactly(1, 2, 3);
    }
    assertThat(descriptorsOf("log")).isZero();
  }

  @Test
  void aNewStoreSyncsItsMarkAndEveryFolderOnTheWayToIt() throws IOException {
    assertThat(syncedBy(new StoreFolder(top.resolve("a/store"))::markAsStore))
        .startsWith("a/store/FORMAT", "a/store", "a", "");
  }

  @Test
  void aFileOfRowsIsSyncedAndThenItsName() throws IOException {
    try (PagedFile.Output file = new PagedFile.Output(top.resolve("rows"), false)) {
      file.write(ByteBuffer.allocate(10));

      assertThat(syncedBy(file::finish)).containsExactly("rows", "");
    }
  }

  @Test
  void aLaunchThatHasBeenUsedStaysUsed() throws IOException {
    Launch launch = new Launch(top.resolve("genesis"));
    launch.declare();

    assertThat(syncedBy(() -> launch.take(List.of(), top))).containsExactly("genesis.launch");
  }

  @Test
  void theNoteOfTheHighestFinalizedBlockIsSyncedForEachBlock() throws IOException {
    Header genesis = TestNetwork.writeGenesis(top, 1, 0);
    try (Store store =
        Store.open(top.resolve("chain"), top.resolve("genesis.bin"), StoreOptions.defaults())) {
      new HighestFinalized(top, store).follow();
      List<FinalHeader> block = List.of(new FinalHeader(genesis, null, store.blocks().setId()));

      assertThat(syncedBy(() -> store.blocks().finalizeAll(block))).contains("highest-finalized");
    }
  }

  private long descriptorsOf(String name) throws IOException {
    File file = top.resolve(name).toFile().getCanonicalFile();
    long count = 0;
    for (File descriptor : requireNonNull(new File("/proc/self/fd").listFiles())) {
      count += descriptor.getCanonicalFile().equals(file) ? 1 : 0;
    }
    return count;
  }

  private List<String> syncedBy(Work work) throws IOException {
    Path events = Files.createTempFile(top, "events", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.run();
      recording.dump(events);
    }
    Path real = top.toRealPath();
    return RecordingFile.readAllEvents(events).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(top) || path.startsWith(real))
        .map(path -> (path.startsWith(top) ? top : real).relativize(path).normalize().toString())
        .toList();
  }
}
