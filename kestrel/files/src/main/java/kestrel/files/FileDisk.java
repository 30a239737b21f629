package kestrel.files;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real folder, made when it is first locked or written to. */
public final class FileDisk implements Disk {
  private static final Executor WRITERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-writer").daemon().factory());

  private final Path folder;

  /**
   * Linux is sure to report a failed write only to descriptors that were open when it failed. So
   * the one that wrote stays open until it has been synced.
   */
  private final Map<String, FileChannel> unsynced = new ConcurrentHashMap<>();

  private @Nullable ProcessLock lock;

  public FileDisk(Path folder) {
    this.folder = folder.toAbsolutePath().normalize();
  }

  @Override
  public boolean lock() throws IOException {
    DurableFiles.createFolder(folder);
    ProcessLock taken = ProcessLock.tryToTake(folder.resolve("lock"));
    lock = taken == null ? lock : taken;
    return taken != null;
  }

  @Override
  public List<String> names() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException absent) {
      return List.of();
    } catch (UncheckedIOException halfway) {
      throw halfway.getCause();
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
    } catch (FileSystemException named) {
      throw named;
    } catch (IOException e) {
      throw new IOException(folder.resolve(name) + ": " + e.getMessage(), e);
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
    DurableFiles.createFolder(folder);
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
    DurableFiles.sync(folder);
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
    ProcessLock held = lock;
    if (held != null) {
      lock = null;
      held.close();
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
}
