package kestrel.signer;

import static java.util.Objects.requireNonNull;
import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import kestrel.files.Disk;
import kestrel.files.FileDisk;
import kestrel.files.MemoryDisk;
import kestrel.files.RecordFile;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SigningLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S10: no process undoes what another has written, wherever either is frozen. */
class SharedMirrorTest {
  private MemoryDisk disk = new MemoryDisk();

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aProcessThatIsFrozenAtAnyStepUndoesNothing(boolean frozenRewrites, boolean otherRewrites)
      throws IOException {
    AtomicBoolean wasFrozen = new AtomicBoolean(true);
    for (int steps = 0; wasFrozen.getAndSet(false); steps++) {
      disk = new MemoryDisk();
      Mirror frozen = open(disk);
      Mirror other = open(disk);
      seal(frozenRewrites ? frozen : other, 1, true);
      seal(frozenRewrites ? other : frozen, 2, true);
      disk.pauseAfter(
          steps,
          () -> {
            wasFrozen.set(true);
            assertDoesNotThrow(() -> seal(other, 3, otherRewrites));
          });

      seal(frozen, 4, frozenRewrites);

      disk.cutPower(0);
      assertThat(slotsIn(disk))
          .as("frozen after %d steps", steps)
          .isEqualTo(wasFrozen.get() ? List.of(1L, 2L, 3L, 4L) : List.of(1L, 2L, 4L));
    }
  }

  @Test
  void aFileThatGoesAndComesBackDuringATakeoverIsOnlyALostRace() throws IOException {
    Mirror writer = open(disk);
    Mirror late = open(disk);
    seal(writer, 1, true);
    String name = disk.names().getFirst();
    Disk racing =
        (Disk)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("rename") && arguments[0].equals(name)) {
                    seal(late, 2, true);
                    seal(writer, 3, false);
                    throw new NoSuchFileException(name);
                  }
                  return method.invoke(disk, arguments);
                });

    seal(open(racing), 4, true);

    assertThat(slotsIn(disk)).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void processesThatWriteRealFilesAtOnceLoseNothing(@TempDir Path folder) throws IOException {
    List<CompletableFuture<Void>> writers =
        LongStream.range(0, 3)
            .mapToObj(writer ->
                CompletableFuture.runAsync(
                    () -> assertDoesNotThrow(() -> sealEveryThird(folder, writer + 1)),
                    Thread.ofPlatform()::start))
            .toList();
    writers.forEach(CompletableFuture::join);

    assertThat(slotsIn(new FileDisk(folder))).hasSize(60);
  }

  private static void sealEveryThird(Path folder, long first) throws IOException {
    try (Disk own = new FileDisk(folder)) {
      Mirror mirror = open(own);
      for (long slot = first; slot <= 60; slot += 3) {
        seal(mirror, slot, slot % 4 == 0);
        assertThat(slotsIn(own)).contains(slot);
      }
    }
  }

  @Test
  void restartsLeaveOneFile() throws SignerException {
    Machine machine = Machine.trusted();
    for (int round = 1; round < 5; round++) {
      machine.start().carryOut(prevote(round, 1));
    }

    assertThat(machine.mirrorDisk.names()).hasSize(1);
  }

  @Test
  void aFileThatNobodyHasTakenOverMustNotVanish() throws IOException {
    Mirror mirror = open(disk);
    seal(mirror, 1, true);
    disk.delete(disk.names().getFirst());

    assertThatThrownBy(() -> seal(mirror, 2, false)).isInstanceOf(IOException.class);
  }

  @Test
  void aProcessOfRelease020KeepsItsFileAndIsHeard() throws IOException {
    RecordFile common = new RecordFile(disk, Machine.commonMirrorName());
    common.rewrite(changeOfRelease020(1));
    seal(open(disk), 2, true);

    common.append(changeOfRelease020(3));

    assertThat(slotsIn(disk)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aTornOrDamagedFileOfRelease020IsToldOfOnce() throws IOException {
    String name = Machine.commonMirrorName();
    new RecordFile(disk, name).rewrite(changeOfRelease020(1));
    disk.append(name, new byte[3]);
    assertThat(open(disk).isTorn()).isTrue();
    seal(open(disk), 2, true);
    assertThat(open(disk).isTorn()).isFalse();

    disk.write(name, new byte[3]);
    assertThat(open(disk).isDamaged()).isTrue();
    seal(open(disk), 3, true);
    assertThat(open(disk).isDamaged()).isFalse();
    assertThat(slotsIn(disk)).containsExactly(1L, 2L, 3L);
  }

  private static byte[] changeOfRelease020(long slot) {
    return new ScaleWriter().u64(0).put(new SigningHistory(GENESIS, sealed(slot))).toBytes();
  }

  private static Mirror open(Disk disk) throws IOException {
    return new Mirror(disk, GENESIS, List.of(KEY));
  }

  private static void seal(Mirror mirror, long slot, boolean rewrites) throws IOException {
    if (rewrites) {
      mirror.rewrite(sealed(slot));
    } else {
      mirror.append(sealed(slot), () -> sealed(slot));
    }
  }

  private static List<SigningHistory.Entry> sealed(long slot) {
    SigningLog log = SigningLog.empty(KEY, true).withSlots(0, List.of(slot));
    return List.of(new SigningHistory.Entry(log, false));
  }

  private static List<Long> slotsIn(Disk disk) throws IOException {
    return requireNonNull(open(disk).find(KEY)).log().slots();
  }
}
