package kestrel.store.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.LocalFault;
import kestrel.store.TestChain;
import kestrel.store.api.StoreOptions;
import kestrel.store.disk.RocksDatabase;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskRowsTest {
  private static final int ROWS = 1000;
  private static final StoreOptions OPTIONS = TestChain.SMALL.withFileBytes(100_000);

  @TempDir Path state;
  @TempDir Path folder;
  private final NewRows added = randomRows();
  private RocksDatabase database;
  private DiskRows disk;

  /** Of every length from none to many pages, with runs of zeros. */
  private static NewRows randomRows() {
    Random random = new Random(1);
    List<@Nullable Row> rows = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < ROWS; i++) {
      byte[] row = new byte[i == 501 ? 1_500_000 : 3 * i];
      random.nextBytes(row);
      Arrays.fill(row, row.length / 3, row.length / 2, (byte) 0);
      rows.add(Row.of(row));
      bytes += row.length;
    }
    return new NewRows(7, rows, bytes, new long[0], new long[0]);
  }

  @BeforeEach
  void store() {
    open(OPTIONS);
    database.write(batch -> disk.put(batch, added));
  }

  private void open(StoreOptions options) {
    database = new RocksDatabase(state, options);
    disk = new DiskRows(database, folder, options);
    disk.deleteUnnamedFiles();
  }

  @AfterEach
  void close() {
    disk.close();
    database.close();
  }

  @Test
  void theSmallestFilesMoveIntoTheDatabaseWhenThereAreTooMany() {
    NewRows small = new NewRows(8, added.rows().subList(0, 400), 240_000, new long[0], new long[0]);
    database.write(batch -> disk.put(batch, small));
    disk.keepAtMost(1);
    close();
    open(OPTIONS);

    assertThat(folder.toFile().list()).hasSize(1);
    assertThat(disk.liveInFiles()).hasSize(ROWS);
    assertThat(read(NewRows.id(8, 399))).isEqualTo(small.row(399).toBytes());
  }

  @Test
  void aFileThatTheDatabaseDoesNotNameYetIsNotMoved() {
    NewRows small = new NewRows(8, added.rows().subList(0, 400), 240_000, new long[0], new long[0]);
    database.write(batch -> {
      disk.put(batch, small);
      disk.keepAtMost(1);
    });
    close();
    open(OPTIONS);

    assertThat(read(NewRows.id(8, 399))).isEqualTo(small.row(399).toBytes());
  }

  @Test
  void aFileShrinksAndAtLastMovesIntoTheDatabaseUnderAReader() throws IOException {
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> {
          while (!done.get()) {
            assertRows(place -> place % 100 == 0);
          }
        });
    long before = Files.size(folder.resolve("7-0.rows"));
    delete(place -> place % 2 == 1);
    disk.awaitIdle();
    assertThat(fileNames()).containsExactly("7-1.rows");
    assertThat(Files.size(folder.resolve("7-1.rows"))).isLessThan(before / 2);
    assertRows(place -> place % 2 == 0);
    assertThat(read(id(1))).isNull();

    delete(place -> place % 2 == 0 && place % 100 != 0);
    disk.awaitIdle();
    done.set(true);
    reader.join();
    assertThat(fileNames()).isEmpty();
    assertRows(place -> place % 100 == 0);
    assertThat(read(id(2))).isNull();
  }

  @Test
  void filesAreMergedAndAJoinDeletesOnlyItsOwnUpdatesFromTheResult() throws IOException {
    for (long serial = 8; serial <= 10; serial++) {
      NewRows more = new NewRows(serial, added.rows(), added.bytes(), new long[0], new long[0]);
      int kept = serial == 10 ? 3 : 150;
      long[] dead = LongStream.range(NewRows.id(serial, kept), NewRows.id(serial, ROWS)).toArray();
      database.write(batch -> disk.put(batch, more));
      database.write(batch -> disk.delete(batch, dead));
    }
    disk.awaitIdle();
    close();
    open(OPTIONS);

    assertThat(fileNames()).hasSize(2);
    assertThat(disk.liveInFiles()).hasSize(ROWS + 300);
    assertThat(read(NewRows.id(8, 149))).isEqualTo(added.row(149).toBytes());
    assertThat(read(NewRows.id(8, 150))).isNull();
    assertThat(read(NewRows.id(10, 2))).isEqualTo(added.row(2).toBytes());

    disk.deleteSerials(0, 9, _ -> {});
    close();
    open(OPTIONS);

    assertThat(disk.liveInFiles()).hasSize(150).allMatch(id -> NewRows.serialOf(id) == 9);
    assertThat(read(NewRows.id(9, 149))).isEqualTo(added.row(149).toBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void aPatchedRowIsItsBaseWithItsChangesAndIsGoneWithoutIt(int claimedBytes) {
    byte[] wanted = added.row(333).toBytes().clone();
    byte[] mask = Patch.maskAfter(added.row(333));
    for (int at : new int[] {0, 500, wanted.length - 1}) {
      wanted[at]++;
      Patch.mark(mask, at, 1);
    }
    Row row =
        new Row(Arrays.copyOf(wanted, Row.extent(wanted.length, true)), 0, wanted.length, true);
    Patch.writeHead(row, id(333), mask);
    NewRows patched =
        new NewRows(
            8,
            Collections.<@Nullable Row>singletonList(row),
            claimedBytes,
            new long[0],
            new long[0]);
    database.write(batch -> disk.put(batch, patched));
    delete(place -> place % 2 == 1 && place != 333);
    disk.awaitIdle();

    assertThat(read(NewRows.id(8, 0))).isEqualTo(wanted);

    delete(place -> place % 2 == 0 || place == 333);
    disk.awaitIdle();
    assertThat(read(NewRows.id(8, 0))).isNull();
  }

  @Test
  void aCrashInARewriteLeavesTheOldFileAndTheNotes() throws IOException {
    delete(place -> place % 2 == 1);
    close();
    Files.write(folder.resolve("7-1.rows"), new byte[10]);
    Files.write(folder.resolve("8-0.rows"), new byte[10]);
    open(OPTIONS);
    assertThat(fileNames()).containsExactly("7-0.rows");
    disk.awaitIdle();
    assertThat(fileNames()).containsExactly("7-1.rows");
    assertRows(place -> place % 2 == 0);
  }

  @Test
  void aFlippedBitIsAFaultAndIsNeverCopied() throws IOException {
    close();
    flipABitOfTheFirstRow();
    open(OPTIONS);
    assertThatThrownBy(() -> disk.read(id(0))).hasMessageContaining("7-0.rows is damaged");
    delete(place -> place % 2 == 1);
    assertThatThrownBy(disk::awaitIdle).isInstanceOf(LocalFault.class);
  }

  @Test
  void aMissingFileIsAFaultAtTheStart() throws IOException {
    disk.close();
    Files.delete(folder.resolve("7-0.rows"));
    assertThatThrownBy(() -> new DiskRows(database, folder, OPTIONS))
        .isInstanceOf(LocalFault.class)
        .hasMessageContaining("7-0.rows");
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void aBatchBringsTheRowsThatAreSoundAndPassesOverTheRest() throws IOException {
    close();
    flipABitOfTheFirstRow();
    open(OPTIONS.withDirectReads(true));
    Map<Long, Row> fetched = new HashMap<>();
    long[] absent = {id(ROWS), NewRows.id(8, 0)};
    disk.prefetch(absent, fetched::put);
    disk.prefetch(IntStream.range(0, ROWS).mapToLong(this::id).toArray(), fetched::put);
    assertThat(fetched).hasSize(ROWS - 2).doesNotContainKeys(id(0), id(501));
    fetched.forEach((id, row) -> assertThat(row.toBytes()).isEqualTo(added.row(id).toBytes()));
  }

  @Test
  void anInterruptedReaderSpoilsNothing() {
    Thread.currentThread().interrupt();
    assertRows(place -> place < 3);
    assertThat(Thread.interrupted()).isTrue();
    assertRows(_ -> true);
  }

  private void flipABitOfTheFirstRow() throws IOException {
    Path file = folder.resolve("7-0.rows");
    byte[] bytes = Files.readAllBytes(file);
    bytes[4] ^= 1;
    Files.write(file, bytes);
  }

  private void delete(IntPredicate which) {
    long[] ids = IntStream.range(0, ROWS).filter(which).mapToLong(this::id).toArray();
    database.write(batch -> disk.delete(batch, ids));
  }

  private void assertRows(IntPredicate which) {
    IntStream.range(0, ROWS)
        .filter(which)
        .forEach(place -> assertThat(read(id(place))).isEqualTo(added.row(place).toBytes()));
  }

  private byte @Nullable [] read(long id) {
    return disk.read(id) instanceof Row row ? row.toBytes() : null;
  }

  private long id(int place) {
    return NewRows.id(added.serial(), place);
  }

  private List<String> fileNames() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }
}
