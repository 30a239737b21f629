package kestrel.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreFolderTest {
  @Test
  void aStoreThatIsHalfDeletedCanBeDeletedAgain(@TempDir Path path) throws IOException {
    StoreFolder folder = new StoreFolder(path);
    folder.markAsStore();
    Files.delete(folder.chain());

    folder.delete();

    assertThat(path).isEmptyDirectory();
  }

  /** It cannot be opened to be synced, unless by root. */
  @Test
  void aStoreMayLieBelowAFolderThatCanOnlyBePassedThrough(@TempDir Path above) throws IOException {
    StoreFolder folder = new StoreFolder(Files.createDirectory(above.resolve("store")));
    Files.setPosixFilePermissions(above, PosixFilePermissions.fromString("--x------"));
    try {
      folder.markAsStore();
    } finally {
      Files.setPosixFilePermissions(above, PosixFilePermissions.fromString("rwx------"));
    }

    assertThat(folder.chain()).isDirectory();
  }
}
