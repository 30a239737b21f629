package kestrel.signer;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** A folder in memory that knows what has been synced, so that its power can be cut. */
public final class MemoryDisk implements Disk {
  private static final class File {
    byte[] bytes = new byte[0];
    byte[] synced = new byte[0];
  }

  private Map<String, File> files = new TreeMap<>();
  private Map<String, File> syncedFiles = new TreeMap<>();
  private boolean locked;
  private long words;
  private long operationsLeft = Long.MAX_VALUE;

  private final Queue<Runnable> duringSyncs = new ArrayDeque<>();
  private long operationsToPause = -1;
  private Runnable duringPause = () -> {};

  /** After this many more changes and syncs, the caller is frozen for as long as this takes. */
  public void pauseAfter(long operations, Runnable meanwhile) {
    operationsToPause = operations;
    duringPause = meanwhile;
  }

  /** The next sync of a file hangs for as long as this takes. */
  public void duringNextSync(Runnable meanwhile) {
    duringSyncs.add(meanwhile);
  }

  /** Lets this many more changes and syncs succeed. The rest fail, until the power is cut. */
  public void failAfter(long operations) {
    operationsLeft = operations;
  }

  /**
   * Loses all that was not synced, except that up to this many appended bytes stay in each file.
   */
  public void cutPower(int tornBytes) {
    files = new TreeMap<>(syncedFiles);
    for (File file : files.values()) {
      int safe = file.synced.length;
      if (file.bytes.length > safe && Arrays.equals(file.bytes, 0, safe, file.synced, 0, safe)) {
        file.synced =
            Arrays.copyOf(file.bytes, safe + Math.min(tornBytes, file.bytes.length - safe));
      }
      file.bytes = file.synced;
    }
    locked = false;
    operationsLeft = Long.MAX_VALUE;
  }

  /** A backup of the files as they are now. */
  public MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk();
    copy.words = words;
    files.forEach((name, file) -> {
      File twin = new File();
      twin.bytes = file.bytes;
      twin.synced = file.bytes;
      copy.files.put(name, twin);
      copy.syncedFiles.put(name, twin);
    });
    return copy;
  }

  @Override
  public boolean lock() {
    boolean free = !locked;
    locked = true;
    return free;
  }

  @Override
  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  @Override
  public String uniqueWord() {
    return Long.toString(words++);
  }

  @Override
  public byte @Nullable [] read(String name) {
    File file = files.get(name);
    return file == null ? null : file.bytes.clone();
  }

  @Override
  public InputStream open(String name) {
    return new ByteArrayInputStream(files.getOrDefault(name, new File()).bytes);
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    operate();
    files.computeIfAbsent(name, _ -> new File()).bytes = bytes.clone();
  }

  @Override
  public void append(String name, byte[] bytes) throws IOException {
    File file = operateOn(name);
    file.bytes =
        new ScaleWriter(file.bytes.length + bytes.length).raw(file.bytes).raw(bytes).toBytes();
  }

  @Override
  public void sync(String name) throws IOException {
    File file = operateOn(name);
    file.synced = file.bytes;
    if (duringSyncs.poll() instanceof Runnable meanwhile) {
      meanwhile.run();
    }
  }

  @Override
  public void rename(String from, String to) throws IOException {
    File file = operateOn(from);
    files.remove(from);
    files.put(to, file);
  }

  @Override
  public void delete(String name) throws IOException {
    operate();
    files.remove(name);
  }

  @Override
  public void syncFolder() throws IOException {
    operate();
    syncedFiles = new TreeMap<>(files);
  }

  @Override
  public void begin(Runnable work) {
    work.run();
  }

  @Override
  public void close() {
    locked = false;
  }

  @Override
  public String toString() {
    return "memory";
  }

  private File operateOn(String name) throws IOException {
    operate();
    File file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private void operate() throws IOException {
    if (operationsToPause-- == 0) {
      duringPause.run();
    }
    if (operationsLeft == 0) {
      throw new IOException("the disk has failed");
    }
    operationsLeft--;
  }
}
