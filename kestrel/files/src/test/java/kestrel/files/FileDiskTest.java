package kestrel.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  /** Takes the folder, says whether it could, and holds it until its input ends. */
  static final class OtherProcess {
    private OtherProcess() {}

    static void main(String[] folder) throws IOException {
      try (FileDisk disk = new FileDisk(Path.of(folder[0]))) {
        System.out.write(disk.lock() ? 'y' : 'n');
        System.out.flush();
        System.in.transferTo(System.out);
      }
    }
  }

  @TempDir Path folder;

  @Test
  void noOtherUserCanOpenTheLock() throws IOException {
    try (FileDisk disk = new FileDisk(folder)) {
      assertThat(disk.lock()).isTrue();
      assertThat(Files.getPosixFilePermissions(folder.resolve("lock")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void aFolderOfSigningLogsIsHeldByOneProcessAtATime() throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process other =
        new ProcessBuilder(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                OtherProcess.class.getName(),
                folder.toString())
            .start();
    try (FileDisk disk = new FileDisk(folder)) {
      assertThat(other.getInputStream().read()).isEqualTo('y');
      assertThat(disk.lock()).isFalse();

      other.getOutputStream().close();
      other.waitFor();
      assertThat(disk.lock()).isTrue();
    } finally {
      other.destroy();
    }
  }

  @Test
  void closingADiskThatNeverGotTheFolderDoesNotFreeIt() throws IOException {
    try (FileDisk holder = new FileDisk(folder);
        FileDisk third = new FileDisk(folder)) {
      assertThat(holder.lock()).isTrue();
      new FileDisk(folder).close();

      assertThat(third.lock()).isFalse();
    }
  }
}
