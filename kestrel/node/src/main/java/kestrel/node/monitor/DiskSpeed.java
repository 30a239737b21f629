package kestrel.node.monitor;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import kestrel.files.FileDisk;
import kestrel.files.LosableFiles;
import kestrel.store.disk.PagedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The two things that a node waits for: scattered reads for a block, and a sync for each vote. */
public record DiskSpeed(long readsPerSecond, double syncMillis) {
  /** A full block that the pool has not seen needs about 5,000 reads of a large state. */
  private static final long MIN_READS_PER_SECOND = 10_000;

  private static final double MAX_SYNC_MILLIS = 20;

  /** A smaller chain stays in memory. */
  private static final long LARGE_CHAIN_BYTES = 1L << 30;

  private static final int PAGE_BYTES = 4096;
  private static final int PAGES = 4096;
  private static final int READERS = 16;
  private static final int SYNCS = 9;

  /** Long enough to outlast the burst that a rented disk is allowed. */
  private static final long READING_NANOS = 2_000_000_000L;

  private static final int MAX_READS_EACH = 2_000;
  private static final Logger log = LoggerFactory.getLogger(DiskSpeed.class);

  /** Logs the speed, measuring it only the first time that the chain is large at a start. */
  public static void report(Path data, Path chain) {
    try {
      if (Files.exists(noteIn(data))) {
        JsonMapper.shared().readValue(noteIn(data), DiskSpeed.class).log();
      } else if (Files.exists(chain) && bytesIn(chain) > LARGE_CHAIN_BYTES) {
        measure(data).log();
      }
    } catch (IOException
        | UncheckedIOException
        | JacksonException
        | UnsupportedOperationException e) {
      log.info("The disk's speed is unknown: {}", e.toString());
    }
  }

  /** Takes up to a few seconds, and notes the result in the folder. */
  public static DiskSpeed measure(Path data) throws IOException {
    Path file = Files.createDirectories(data).resolve("disk-speed.scratch");
    try {
      double syncMillis = fillAndSync(file);
      DiskSpeed speed = new DiskSpeed(readAtRandom(file), syncMillis);
      LosableFiles.write(noteIn(data), JsonMapper.shared().writeValueAsBytes(speed));
      return speed;
    } finally {
      Files.deleteIfExists(file);
    }
  }

  public Optional<String> complaint() {
    if (readsPerSecond >= MIN_READS_PER_SECOND && syncMillis <= MAX_SYNC_MILLIS) {
      return Optional.empty();
    }
    return Optional.of(
        ("A node with a large state needs %,d reads a second and syncs within %.0f ms, or its votes"
                + " will be late. See \"What to buy\" in docs/operating.md.")
            .formatted(MIN_READS_PER_SECOND, MAX_SYNC_MILLIS));
  }

  @Override
  public String toString() {
    return "The disk gave %,d reads a second, and synced in %.1f ms."
        .formatted(readsPerSecond, syncMillis);
  }

  private void log() {
    complaint()
        .ifPresentOrElse(
            why -> log.warn("SLOW DISK: {} {} kestrel db measure tries again.", this, why),
            () -> log.info("{}", this));
  }

  /** Gives the median time of a small write and its sync. */
  private static double fillAndSync(Path file) throws IOException {
    byte[] noise = new byte[PAGES * PAGE_BYTES];
    ThreadLocalRandom.current().nextBytes(noise);
    LosableFiles.write(file, noise);
    byte[] page = Arrays.copyOf(noise, PAGE_BYTES);
    String name = file.getFileName().toString();
    double[] millis = new double[SYNCS];
    try (FileDisk disk = new FileDisk(file.resolveSibling(""))) {
      for (int i = 0; i < SYNCS; i++) {
        long startNanos = System.nanoTime();
        disk.append(name, page);
        disk.sync(name);
        millis[i] = (System.nanoTime() - startNanos) / 1e6;
      }
    }
    Arrays.sort(millis);
    return millis[SYNCS / 2];
  }

  private static long readAtRandom(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, PagedFile.directOption());
        ExecutorService threads = Executors.newFixedThreadPool(READERS)) {
      long startNanos = System.nanoTime();
      List<Future<Integer>> readers = new ArrayList<>();
      for (int i = 0; i < READERS; i++) {
        readers.add(threads.submit(() -> read(channel, startNanos)));
      }
      long reads = 0;
      for (Future<Integer> reader : readers) {
        reads += reader.get();
      }
      return reads * 1_000_000_000 / (System.nanoTime() - startNanos);
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("cannot read " + file, e);
    }
  }

  private static int read(FileChannel channel, long startNanos) throws IOException {
    ByteBuffer page = ByteBuffer.allocateDirect(2 * PAGE_BYTES - 1).alignedSlice(PAGE_BYTES);
    int reads = 0;
    for (; reads < MAX_READS_EACH && System.nanoTime() - startNanos < READING_NANOS; reads++) {
      channel.read(page.clear(), (long) ThreadLocalRandom.current().nextInt(PAGES) * PAGE_BYTES);
    }
    return reads;
  }

  private static Path noteIn(Path data) {
    return data.resolve("disk-speed.json");
  }

  private static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
