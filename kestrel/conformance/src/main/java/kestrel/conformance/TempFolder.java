package kestrel.conformance;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A temporary folder, made when first wanted. It goes on closing, on Ctrl-C or on SIGTERM. */
public final class TempFolder implements AutoCloseable {
  /** After a signal, a database may still be adding files while they are deleted. */
  private static final int MAX_PASSES = 10;

  private static final Set<TempFolder> OPEN = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> OPEN.forEach(TempFolder::close)));
  }

  private final String prefix;
  private @Nullable Path folder;

  public TempFolder(String prefix) {
    this.prefix = prefix;
  }

  public synchronized Path folder() {
    if (folder == null) {
      try {
        folder = Files.createTempDirectory(prefix);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot make a temporary folder", e);
      }
      OPEN.add(this);
    }
    return folder;
  }

  /** Leaves the folder for someone to look at. */
  public synchronized void keep() {
    folder = null;
    OPEN.remove(this);
  }

  @Override
  public synchronized void close() {
    for (int pass = 0; folder != null && Files.exists(folder) && pass < MAX_PASSES; pass++) {
      delete(folder.toFile());
    }
    OPEN.remove(this);
  }

  private static void delete(File entry) {
    File[] children = Files.isSymbolicLink(entry.toPath()) ? null : entry.listFiles();
    for (File child : children == null ? new File[0] : children) {
      delete(child);
    }
    entry.delete();
  }
}
