package kestrel.store.disk;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static kestrel.store.disk.RocksDatabase.Table.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.LocalFault;
import kestrel.store.TestChain;
import kestrel.store.api.StoreOptions.Purpose;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to a closed database, whose first two writes are in tables and whose last is in a log. */
class RocksDatabaseTest {
  private static final char KIND = 'n';
  private static final int WRITES = 3;
  private static final int LENGTH_AT = 4;
  private static final int TYPE_AT = 6;
  private static final int HEADER_BYTES = 7;

  @TempDir Path folder;

  @BeforeEach
  void writeOnceInEachRun() {
    for (long number : LongStream.range(0, WRITES).toArray()) {
      try (RocksDatabase database = open()) {
        database.writeDurably(
            batch -> batch.put(RECORDS, DatabaseKeys.of(KIND, number), new byte[1]));
      }
    }
  }

  @Test
  void aManifestThatIsCutShortNeverLeavesAHole(@TempDir Path copies) throws IOException {
    byte[] whole = Files.readAllBytes(file("MANIFEST"));
    List<String> faults = new ArrayList<>();
    for (int end : recordStarts(whole)) {
      Path copy = copyTo(copies.resolve("cut-" + end));
      // Earlier versions left no note of the length.
      Files.delete(copy.resolve("LENGTH"));
      Files.write(copy.resolve(file("MANIFEST").getFileName()), Arrays.copyOf(whole, end));
      try (RocksDatabase database = new RocksDatabase(copy, TestChain.SMALL)) {
        List<Long> numbers = numbersIn(database);
        assertThat(numbers).isEqualTo(LongStream.range(0, numbers.size()).boxed().toList());
      } catch (LocalFault fault) {
        faults.add(String.valueOf(fault.getMessage()));
      }
    }
    assertThat(faults).anyMatch(fault -> fault.contains("lost some earlier writes"));
  }

  @Test
  void aDamagedLengthInTheManifestIsNamedAndCostsNoTable() throws IOException {
    Path manifest = file("MANIFEST");
    for (int start : recordStarts(Files.readAllBytes(manifest))) {
      flip(manifest, start + LENGTH_AT + 1, 0x10);
      assertThatThrownBy(this::open).hasMessageContaining(manifest.getFileName().toString());
      flip(manifest, start + LENGTH_AT + 1, 0x10);
    }
    assertIsWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST", ".log"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDamagedTypeDoesNotHangTheStart(String name) throws IOException {
    Path file = file(name);
    flip(file, recordStarts(Files.readAllBytes(file)).getLast() + TYPE_AT, 0x04);
    assertIsWhole();
  }

  @Test
  void aLookMendsNoRecord() throws IOException {
    Path log = file(".log");
    flip(log, recordStarts(Files.readAllBytes(log)).getLast() + TYPE_AT, 0x04);
    byte[] damaged = Files.readAllBytes(log);

    assertThatThrownBy(() -> new RocksDatabase(folder, TestChain.SMALL.withPurpose(Purpose.LOOK)))
        .hasMessageContaining("the type of a record");

    assertThat(log).hasBinaryContent(damaged);
    assertIsWhole();
  }

  @Test
  void aSecondOpeningWritesNothingIntoTheLogOfTheFirst() throws IOException {
    try (RocksDatabase first = open()) {
      first.writeDurably(batch -> batch.putNumber('s', 1));
      Path log = file(".log");
      flip(log, recordStarts(Files.readAllBytes(log)).getLast() + TYPE_AT, 0x04);
      byte[] before = Files.readAllBytes(log);

      assertThatThrownBy(this::open).hasMessageContaining("in use by another node");

      assertThat(log).hasBinaryContent(before);
    }
  }

  @Test
  void aLostListOfFilesIsNotTakenForANewDatabase() throws IOException {
    Path current = file("CURRENT");
    Path aside = Files.move(current, folder.resolve("aside"));
    assertThatThrownBy(this::open).hasMessageContaining("CURRENT is missing");
    Files.move(aside, current);
    assertIsWhole();
  }

  @Test
  void aPowerCutThatKeepsANewLogButNotTheEndOfTheOldOneCostsOnlyUnsyncedWrites(@TempDir Path disk)
      throws IOException {
    Path cut = disk.resolve("cut");
    try (RocksDatabase database = open()) {
      database.writeDurably(batch -> batch.putNumber('s', 1));
      copyTo(cut);
      // This fills the table's buffer, so the next write begins a new log.
      byte[] large = new byte[TestChain.SMALL.bufferBytes()];
      database.write(batch -> batch.put(RECORDS, DatabaseKeys.of('l'), large));
      database.write(batch -> batch.putNumber('s', 2));
    }
    Files.copy(file(".log"), cut.resolve(file(".log").getFileName()));

    try (RocksDatabase database = new RocksDatabase(cut, TestChain.SMALL)) {
      assertThat(database.number('s', 0)).isEqualTo(1);
      assertThat(numbersIn(database)).hasSize(WRITES);
    }
  }

  @Test
  void aDatabaseWithNoLogOpensAsItWasBeforeThatLog() throws IOException {
    Files.delete(file(".log"));
    try (RocksDatabase database = open()) {
      assertThat(numbersIn(database)).hasSize(WRITES - 1);
    }
  }

  @Test
  void aManifestThatIsCutBetweenRecordsIsRefusedAndCostsNoTable() throws IOException {
    Path manifest = file("MANIFEST");
    byte[] whole = Files.readAllBytes(manifest);
    for (int end : recordStarts(whole).reversed()) {
      Files.write(manifest, Arrays.copyOf(whole, end));
      assertThatThrownBy(this::open).hasMessageContaining("is cut short");
    }
    Files.write(manifest, whole);
    assertIsWhole();
  }

  @Test
  void aLookDropsNoWriteOfADamagedLog() throws IOException {
    Path log = file(".log");
    int lastByte = (int) Files.size(log) - 1;
    flip(log, lastByte, 1);

    assertThatThrownBy(() -> new RocksDatabase(folder, TestChain.SMALL.withPurpose(Purpose.LOOK)))
        .hasMessageContaining("checksum mismatch");
    flip(log, lastByte, 1);
    assertIsWhole();
  }

  /** The next few tables find no room, while RocksDB sees that the disk has some. */
  @Test
  @Timeout(120)
  void afterAFullDiskNothingIsWrittenUntilTheNextStart() throws Exception {
    try (RocksDatabase database = open()) {
      int next = Integer.parseInt(file(".log").getFileName().toString().replace(".log", ""));
      for (int number = next; number < next + 7; number++) {
        Path table = folder.resolve("%06d.sst".formatted(number));
        Files.createSymbolicLink(table, Path.of("/dev/full"));
      }
      byte[] large = new byte[TestChain.SMALL.bufferBytes()];
      database.write(batch -> batch.put(RECORDS, DatabaseKeys.of('l'), large));
      ThrowingCallable write = () -> database.write(batch -> batch.putNumber('s', 1));
      while (catchThrowable(write) == null) {
        Thread.sleep(10);
      }
      Path log = file(".log");
      // Its own recovery would begin after a second.
      Thread.sleep(3_000);

      assertThat(file(".log")).isEqualTo(log);
      assertThatThrownBy(write).hasMessageContaining("No space left");
    }
    assertIsWhole();
  }

  @Test
  @Timeout(120)
  void aWriterThatOutrunsTheFlushesIsCountedAsStalled() {
    byte[] large = new byte[TestChain.SMALL.bufferBytes()];
    new Random(1).nextBytes(large);
    try (RocksDatabase database = open()) {
      assertThat(database.stallMicros()).isZero();
      for (int i = 0; i < 1000 && database.stallMicros() == 0; i++) {
        database.write(batch -> batch.put(RECORDS, DatabaseKeys.of('l'), large));
      }

      assertThat(database.stallMicros()).isPositive();
    }
  }

  private RocksDatabase open() {
    return new RocksDatabase(folder, TestChain.SMALL);
  }

  private void assertIsWhole() {
    try (RocksDatabase database = open()) {
      assertThat(numbersIn(database)).hasSize(WRITES);
    }
  }

  private static List<Long> numbersIn(RocksDatabase database) {
    return database.scan(DatabaseKeys.of(KIND), DatabaseKeys.after(KIND)).stream()
        .map(record -> DatabaseKeys.numberIn(record.key()))
        .toList();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  /** The newest with this in its name. */
  private Path file(String name) throws IOException {
    return files().stream()
        .filter(file -> file.getFileName().toString().contains(name))
        .toList()
        .getLast();
  }

  private Path copyTo(Path copy) throws IOException {
    Files.createDirectory(copy);
    for (Path file : files()) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    return copy;
  }

  private static List<Integer> recordStarts(byte[] bytes) {
    ByteBuffer records = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    List<Integer> starts = new ArrayList<>();
    for (int at = 0; at < bytes.length; at += HEADER_BYTES + records.getShort(at + LENGTH_AT)) {
      starts.add(at);
    }
    return starts;
  }

  private static void flip(Path file, int at, int bit) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= (byte) bit;
    Files.write(file, bytes);
  }
}
