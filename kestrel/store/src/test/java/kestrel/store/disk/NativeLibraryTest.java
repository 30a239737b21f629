package kestrel.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class NativeLibraryTest {
  @Test
  void withNoFolderToRunItFromTheErrorSaysWhatToChange() throws IOException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Duser.home=/dev/null",
                "-Djava.io.tmpdir=/dev/null",
                "--class-path=" + System.getProperty("java.class.path"),
                NativeLibraryTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream())
        .asString(UTF_8)
        .contains("StoreRefused", "-Djava.io.tmpdir=FOLDER");
  }

  public static void main(String[] arguments) {
    NativeLibrary.load();
  }
}
