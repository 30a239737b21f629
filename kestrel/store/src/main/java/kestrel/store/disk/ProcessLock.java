package kestrel.store.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A POSIX lock on a file, which ends with its process at the latest. */
public final class ProcessLock implements Closeable {
  /**
   * The files that this process has locked. Closing any channel on a file drops the process's lock
   * on it, so a second attempt must not get as far as opening one.
   */
  private static final Set<Path> LOCKED = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private ProcessLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Null if it is taken. The folder must exist. */
  public static @Nullable ProcessLock tryToTake(Path folder, String name) throws IOException {
    Path file = folder.toRealPath().resolve(name);
    if (!LOCKED.add(file)) {
      return null;
    }
    FileChannel channel = null;
    boolean isHeld = false;
    try {
      // Whoever could read the file could hold a lock on it, and keep the node from starting.
      var ownerOnly =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      channel = FileChannel.open(file, Set.of(CREATE, WRITE), ownerOnly);
      isHeld = channel.tryLock() != null;
      return isHeld ? new ProcessLock(file, channel) : null;
    } finally {
      if (!isHeld) {
        release(file, channel);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      release(file, channel);
    }
  }

  private static void release(Path file, @Nullable FileChannel channel) throws IOException {
    try (channel) {
      // Closing the channel is all there is to do.
    } finally {
      LOCKED.remove(file);
    }
  }
}
