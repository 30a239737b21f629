package lab.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import lab.Folders;

/** How much of a folder Linux holds in memory, which no figure of a process includes. */
final class PageCache {
  private static final MethodHandle PAGE_SIZE = function("getpagesize");
  private static final MethodHandle MINCORE = function("mincore", ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
  private static final MethodHandle ADVISE =
      function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);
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
      int descriptor = call(OPEN, arena.allocateFrom(file.toString()), READ_ONLY);
      call(ADVISE, descriptor, 0L, 0L, DONT_NEED);
      call(CLOSE, descriptor);
    }
  }

  private static long residentBytesOfFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      long pageBytes = call(PAGE_SIZE);
      MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      MemorySegment pages = arena.allocate(Math.ceilDiv(mapped.byteSize(), pageBytes));
      if (mapped.byteSize() > 0) {
        call(MINCORE, mapped, mapped.byteSize(), pages);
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

  private static MethodHandle function(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static int call(MethodHandle function, Object... arguments) throws IOException {
    int result;
    try {
      result = (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the C library could not be called", e);
    }
    if (result < 0) {
      throw new IOException("a call about the page cache failed: " + function);
    }
    return result;
  }
}
