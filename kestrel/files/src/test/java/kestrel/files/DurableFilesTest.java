package kestrel.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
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
  void aFileOfLikeNameIsLeftAlone(@TempDir Path folder) throws IOException {
    Path neighbour = Files.writeString(folder.resolve("backup.new"), "the only copy");

    DurableFiles.write(folder.resolve("backup"), "another");

    assertThat(neighbour).hasContent("the only copy");
  }

  @Test
  void aLongFileKeepsEveryByteAndGetsItsFirstOnesLast(@TempDir Path folder) throws IOException {
    byte[] bytes = new byte[2 * SyncingOutput.PIECE_BYTES + 5];
    new Random(1).nextBytes(bytes);
    Path file = folder.resolve("long");

    DurableFiles.write(file, out -> out.write(bytes, 0, bytes.length), () -> new byte[] {7});

    bytes[0] = 7;
    assertThat(Arrays.mismatch(Files.readAllBytes(file), bytes)).isEqualTo(-1);
  }

  @Test
  void whatAKilledProcessLeftCanBeSwept(@TempDir Path folder) throws IOException {
    Path left = Files.createFile(folder.resolve(".9.snapshot.unfinished"));
    Path whole = Files.createFile(folder.resolve("8.snapshot"));

    DurableFiles.deleteUnfinished(folder);

    assertThat(left).doesNotExist();
    assertThat(whole).exists();
  }
}
