package kestrel.files;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What is left on a folder's disk. Unlike {@link java.io.File}, it never gives 0 for a failure. */
public final class FreeSpace {
  private final Path folder;

  /** Finding it reads the table of mounts. */
  private volatile @Nullable FileStore disk;

  public FreeSpace(Path folder) {
    this.folder = folder;
  }

  public long bytes() throws IOException {
    FileStore found = disk;
    if (found == null) {
      found = Files.getFileStore(folder);
      disk = found;
    }
    return found.getUsableSpace();
  }
}
