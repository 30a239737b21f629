package kestrel.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void aSecretIsReplacedWhereItsLinkLeads(@TempDir Path keys) throws IOException {
    Path seeds = Files.writeString(keys.resolve("seeds"), "old");
    DurableFiles.writePrivate(Files.createSymbolicLink(keys.resolve("link"), seeds), "new");
    assertThat(seeds).hasContent("new");
  }

  @Test
  void aWriteThatFailsHalfWayLeavesWhatWasThere(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("evidence/proof.json");
    DurableFiles.write(file, "whole");
    DurableFiles.Contents failing =
        out -> {
          out.write(new byte[100_000]);
          throw new IOException("the disk is full");
        };

    assertThatThrownBy(() -> DurableFiles.write(file, failing)).hasMessage("the disk is full");
    assertThat(file).hasContent("whole");
    assertThat(folder.resolve("evidence")).isDirectoryNotContaining("glob:**.unfinished");
  }

  @Test
  void aLinkStaysALink(@TempDir Path folder) throws IOException {
    Path file = Files.createFile(folder.resolve("file"));
    Path link = Files.createSymbolicLink(folder.resolve("link"), file);

    DurableFiles.write(link, "through");

    assertThat(link).isSymbolicLink();
    assertThat(file).hasContent("through");
  }

  @Test
  void aPipeIsWrittenToAndNotReplaced(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    FutureTask<String> heard = new FutureTask<>(() -> Files.readString(pipe));
    Thread.ofPlatform().daemon().start(heard);

    DurableFiles.write(pipe, "through");

    assertThat(Files.isRegularFile(pipe)).isFalse();
    assertThat(heard.get()).isEqualTo("through");
  }

  @Test
  void aStoreThatIsHalfDeletedCanBeDeletedAgain(@TempDir Path path) throws IOException {
    StoreFolder folder = new StoreFolder(path);
    folder.claim();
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
      folder.claim();
    } finally {
      Files.setPosixFilePermissions(above, PosixFilePermissions.fromString("rwx------"));
    }

    assertThat(folder.chain()).isDirectory();
  }

  @Test
  void aFileOfLikeNameIsLeftAlone(@TempDir Path folder) throws IOException {
    Path neighbour = Files.writeString(folder.resolve("backup.new"), "the only copy");

    DurableFiles.write(folder.resolve("backup"), "another");

    assertThat(neighbour).hasContent("the only copy");
  }
}
