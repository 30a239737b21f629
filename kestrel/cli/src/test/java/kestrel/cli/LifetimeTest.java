package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LifetimeTest {
  enum Trouble {
    THE_HEAP_RUNS_OUT,
    A_THREAD_DIES,
    CLOSING_HANGS_AFTER_A_FAILURE,
    CLOSING_HANGS_AFTER_A_SIGNAL
  }

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "THE_HEAP_RUNS_OUT, OutOfMemoryError",
    "A_THREAD_DIES, no more threads",
    "CLOSING_HANGS_AFTER_A_FAILURE, not stopped",
    "CLOSING_HANGS_AFTER_A_SIGNAL, not stopped"
  })
  void aProcessThatCannotGoOnExitsAndSaysWhy(Trouble trouble, String cause)
      throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("repository.root"), "kestrel", "jvm.options"),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                Stuck.class.getName(),
                trouble.name())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, MINUTES)).as("it has exited").isTrue();
      assertThat(process.exitValue()).isNotZero();
      assertThat(Files.readString(log, UTF_8)).contains(cause);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Meets the trouble, and then never closes. */
  static final class Stuck {
    private Stuck() {}

    static void main(String[] args) throws IOException, InterruptedException {
      try (Lifetime lifetime = new Lifetime(() -> {}, Duration.ofMillis(100))) {
        switch (Trouble.valueOf(args[0])) {
          case THE_HEAP_RUNS_OUT -> swallowTheEndOfTheHeap();
          case A_THREAD_DIES -> new Thread(Stuck::die).start();
          case CLOSING_HANGS_AFTER_A_FAILURE -> lifetime.ending();
          case CLOSING_HANGS_AFTER_A_SIGNAL ->
              new ProcessBuilder("sh", "-c", "kill " + ProcessHandle.current().pid()).start();
        }
        new CountDownLatch(1).await();
      }
    }

    private static void swallowTheEndOfTheHeap() {
      try {
        System.out.println(new byte[1 << 30].length);
      } catch (OutOfMemoryError _) {
        // As a library's event loop may.
      }
    }

    private static void die() {
      throw new OutOfMemoryError("no more threads");
    }
  }
}
