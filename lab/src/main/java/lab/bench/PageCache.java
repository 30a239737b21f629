package lab.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import lab.Folders;

/** How much of a folder Linux holds in memory, which no figure of a process includes. */
final class PageCache {
  private static final Libc PAGE_SIZE = Libc.function("getpagesize");
  private static final Libc MINCORE = Libc.function("mincore", ADDRESS, JAVA_LONG, ADDRESS);
  private static final Libc OPEN = Libc.function("open", ADDRESS, JAVA_INT);
  private static final Libc ADVISE =
      Libc.function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final Libc CLOSE = Libc.function("close", JAVA_INT);
  private static final int READ_ONLY = 0;
  private static final int DONT_NEED = 4;

  private PageCache() {}

  /** Files may come and go meanwhile. Asking reads none of them. */
  static long residentBytes(Path path) throws IOException {
    File[] inside = path.toFile().listFiles();
    if (inside == null) {
      return residentBytesOfFile(path);
    }
    long bytes = 0;
    for (File entry : inside) {
      bytes += residentBytes(entry.toPath());
    }
    return bytes;
  }

  /** Leaves the folder as cold as after a reboot. */
  static void evict(Path folder) throws IOException {
    for (Path file : Folders.tree(folder).stream().filter(Files::isRegularFile).toList()) {
      try (FileChannel channel = FileChannel.open(file)) {
        channel.force(false);
      }
      dropFile(file);
    }
  }

  /**
   * Drops whole files until so many bytes are free, and says how many it freed. It picks them at
   * random, which serves a node worse than Linux would. Files may come and go meanwhile.
   */
  static long drop(Path path, long bytes) throws IOException {
    File[] inside = path.toFile().listFiles();
    if (inside == null) {
      long before = residentBytesOfFile(path);
      dropFile(path);
      return before - residentBytesOfFile(path);
    }
    Collections.shuffle(Arrays.asList(inside));
    long freed = 0;
    for (int i = 0; i < inside.length && freed < bytes; i++) {
      freed += drop(inside[i].toPath(), bytes - freed);
    }
    return freed;
  }

  /** Only pages that have been written out are dropped. */
  private static void dropFile(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = OPEN.call(arena.allocateFrom(file.toString()), READ_ONLY);
      ADVISE.call(descriptor, 0L, 0L, DONT_NEED);
      CLOSE.call(descriptor);
    }
  }

  private static long residentBytesOfFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      long pageBytes = PAGE_SIZE.call();
      MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      MemorySegment pages = arena.allocate(Math.ceilDiv(mapped.byteSize(), pageBytes));
      if (mapped.byteSize() > 0) {
        MINCORE.call(mapped, mapped.byteSize(), pages);
      }
      long resident = 0;
      for (byte page : pages.toArray(JAVA_BYTE)) {
        resident += page & 1;
      }
      return resident * pageBytes;
    } catch (NoSuchFileException deleted) {
      return 0;
    }
  }
}
