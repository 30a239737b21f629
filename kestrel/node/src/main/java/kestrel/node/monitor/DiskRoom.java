package kestrel.node.monitor;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** How much room is left on the disks that the node writes to. Asking may block on a bad one. */
public final class DiskRoom {
  /** Most of a day's full blocks. */
  private static final long LOW_BYTES = 4L << 30;

  /** A small disk is low only once this little of it is left. */
  private static final int LOW_PERCENT = 10;

  private static final long LOOK_MILLIS = 5_000;

  record Disk(long freeBytes, long totalBytes) {
    boolean isLow() {
      return freeBytes < Math.min(LOW_BYTES, totalBytes / 100 * LOW_PERCENT);
    }
  }

  private final Supplier<List<Disk>> measure;
  private final Executor background;
  private final AtomicBoolean isLooking = new AtomicBoolean();
  private volatile List<Disk> disks;
  private long nextLookMillis = Long.MIN_VALUE;

  public DiskRoom(List<Path> folders, Executor background) {
    this(() -> disksOf(folders), background);
  }

  DiskRoom(Supplier<List<Disk>> measure, Executor background) {
    this.measure = measure;
    this.background = background;
    this.disks = measure.get();
  }

  private static List<Disk> disksOf(List<Path> folders) {
    List<Disk> disks = new ArrayList<>();
    for (Path folder : folders) {
      try {
        FileStore disk = Files.getFileStore(folder);
        disks.add(new Disk(disk.getUsableSpace(), disk.getTotalSpace()));
      } catch (IOException _) {
        // A full node may have no mirror, and a disk that does not answer is not known to be low.
      }
    }
    return disks;
  }

  /** Call on one thread, as often as you like. */
  void look(long nowMillis) {
    if (nowMillis >= nextLookMillis && isLooking.compareAndSet(false, true)) {
      nextLookMillis = nowMillis + LOOK_MILLIS;
      background.execute(() -> {
        disks = measure.get();
        isLooking.set(false);
      });
    }
  }

  boolean isLow() {
    return disks.stream().anyMatch(Disk::isLow);
  }

  /** On the fullest of the disks. */
  long freeBytes() {
    return disks.stream().mapToLong(Disk::freeBytes).min().orElse(0);
  }
}
