package kestrel.signer;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real folder, made when it is first used. */
public final class FileDisk implements Disk {
  /**
   * The folders that this process has locked. Closing any channel on a file drops the process's
   * POSIX lock on it, so a second attempt must not get as far as opening one.
   */
  private static final Set<Path> LOCKED = ConcurrentHashMap.newKeySet();

  private static final Executor WRITERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-writer").daemon().factory());

  private final Path folder;

  /**
   * Linux is sure to report a failed write only to descriptors that were open when it failed. So
   * the one that wrote stays open until it has been synced.
   */
  private final Map<String, FileChannel> unsynced = new ConcurrentHashMap<>();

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
  public String uniqueWord() {
    return UUID.randomUUID().toString();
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
  public InputStream open(String name) throws IOException {
    try {
      return Files.newInputStream(folder.resolve(name));
    } catch (NoSuchFileException absent) {
      return InputStream.nullInputStream();
    }
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    createDurably(folder);
    forget(name);
    writeAll(channelOf(name, CREATE, TRUNCATE_EXISTING, WRITE), bytes);
  }

  /** Opens the file by name after each sync, so that one deleted under the node fails a write. */
  @Override
  public void append(String name, byte[] bytes) throws IOException {
    writeAll(channelOf(name, APPEND), bytes);
  }

  @Override
  public void sync(String name) throws IOException {
    try {
      channelOf(name, APPEND).force(false);
    } finally {
      forget(name);
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    forget(to);
    if (unsynced.remove(from) instanceof FileChannel moved) {
      unsynced.put(to, moved);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    forget(name);
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void syncFolder() throws IOException {
    syncEntries(folder);
  }

  @Override
  public void begin(Runnable work) {
    WRITERS.execute(work);
  }

  @Override
  public void close() throws IOException {
    for (String name : unsynced.keySet()) {
      forget(name);
    }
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

  private FileChannel channelOf(String name, OpenOption... options) throws IOException {
    FileChannel channel = unsynced.get(name);
    if (channel == null) {
      channel = FileChannel.open(folder.resolve(name), options);
      unsynced.put(name, channel);
    }
    return channel;
  }

  private void forget(String name) throws IOException {
    if (unsynced.remove(name) instanceof FileChannel channel) {
      channel.close();
    }
  }

  private static void writeAll(FileChannel channel, byte[] bytes) throws IOException {
    // In pieces, since the JDK copies what it writes into native memory, and keeps that.
    new ByteArrayInputStream(bytes).transferTo(Channels.newOutputStream(channel));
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
