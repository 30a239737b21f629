package kestrel.signer;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real folder, made when it is first used. */
public final class FileDisk implements Disk {
  /**
   * The folders that this process has locked. Closing any channel on a file drops the process's
   * POSIX lock on it, so a second attempt must not get as far as opening one.
   */
  private static final Set<Path> LOCKED = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private @Nullable FileChannel lock;

  public FileDisk(Path folder) {
    this.folder = folder.toAbsolutePath().normalize();
  }

  @Override
  public boolean lock() throws IOException {
    createDurably(folder);
    FileChannel channel = null;
    if (!LOCKED.add(folder)) {
      return false;
    }
    try {
      // Whoever could read the file could hold a lock on it, and keep the node from starting.
      var ownerOnly =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      channel = FileChannel.open(folder.resolve("lock"), Set.of(CREATE, WRITE), ownerOnly);
      lock = channel.tryLock() == null ? null : channel;
      return lock != null;
    } finally {
      if (lock == null) {
        release(channel);
      }
    }
  }

  @Override
  public List<String> names() throws IOException {
    createDurably(folder);
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    try {
      return Files.readAllBytes(folder.resolve(name));
    } catch (NoSuchFileException absent) {
      return null;
    }
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    createDurably(folder);
    Files.write(folder.resolve(name), bytes);
  }

  /** Opens the file by name each time, so that one deleted under the node is a failed write. */
  @Override
  public void append(String name, byte[] bytes) throws IOException {
    Files.write(folder.resolve(name), bytes, APPEND);
  }

  @Override
  public void sync(String name) throws IOException {
    try (FileChannel file = FileChannel.open(folder.resolve(name), WRITE)) {
      file.force(false);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void syncFolder() throws IOException {
    syncEntries(folder);
  }

  @Override
  public void close() throws IOException {
    FileChannel held = lock;
    if (held != null) {
      lock = null;
      release(held);
    }
  }

  @Override
  public String toString() {
    return folder.toString();
  }

  private void release(@Nullable FileChannel channel) throws IOException {
    try (channel) {
      // Closing the channel is all there is to do.
    } finally {
      LOCKED.remove(folder);
    }
  }

  /** A synced file is lost all the same if its folder's own entry is. */
  private static void createDurably(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDurably(parent);
      Files.createDirectories(path);
      syncEntries(parent);
    }
  }

  private static void syncEntries(Path path) throws IOException {
    try (FileChannel entries = FileChannel.open(path, READ)) {
      entries.force(true);
    }
  }
}
