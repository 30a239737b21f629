package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import kestrel.protocol.Setback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

class LifetimeTest {
  enum Trouble {
    THE_HEAP_RUNS_OUT,
    DIRECT_MEMORY_RUNS_OUT_ON_A_CONNECTION,
    DIRECT_MEMORY_RUNS_OUT_IN_A_LIBRARY,
    NOBODY_READS_THE_LOG,
    A_THREAD_DIES,
    CLOSING_HANGS_AFTER_A_FAILURE,
    CLOSING_HANGS_AFTER_A_SIGNAL
  }

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "THE_HEAP_RUNS_OUT, OutOfMemoryError",
    "DIRECT_MEMORY_RUNS_OUT_ON_A_CONNECTION, direct buffer memory",
    "DIRECT_MEMORY_RUNS_OUT_IN_A_LIBRARY, direct buffer memory",
    "A_THREAD_DIES, no more threads",
    "CLOSING_HANGS_AFTER_A_FAILURE, not stopped",
    "CLOSING_HANGS_AFTER_A_SIGNAL, not stopped"
  })
  void aProcessThatCannotGoOnExitsAndSaysWhy(Trouble trouble, String cause)
      throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    Process process =
        meeting(trouble).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(process.waitFor(2, MINUTES)).as("it has exited").isTrue();
      assertThat(process.exitValue()).isNotZero();
      assertThat(Files.readString(log, UTF_8)).contains(cause);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLogThatNobodyReadsStopsNoThreadAndLaterSaysWhatItLost() throws Exception {
    Process process = meeting(Trouble.NOBODY_READS_THE_LOG).start();
    try (BufferedReader out = process.inputReader(UTF_8);
        BufferedReader log = process.errorReader(UTF_8)) {
      assertThat(out.readLine()).isEqualTo("all logged");

      List<String> lines = log.lines().takeWhile(line -> !line.contains("were dropped")).toList();
      assertThat(lines).isNotEmpty().allMatch(line -> line.matches(".* INFO  Line \\d+ of many"));
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void norDoesItKeepTheProcessFromEnding() throws Exception {
    Process process = meeting(Trouble.NOBODY_READS_THE_LOG).start();
    try (BufferedReader out = process.inputReader(UTF_8)) {
      assertThat(out.readLine()).isEqualTo("all logged");
      // Process.destroy would close the pipe as well.
      process.toHandle().destroy();

      assertThat(process.waitFor()).isEqualTo(1);
    } finally {
      process.destroyForcibly();
    }
  }

  private static ProcessBuilder meeting(Trouble trouble) {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "@" + Path.of(System.getProperty("repository.root"), "kestrel", "jvm.options"),
        "-Xmx64m",
        "-cp",
        System.getProperty("java.class.path"),
        Stuck.class.getName(),
        trouble.name());
  }

  /** Meets the trouble, and then never closes. */
  static final class Stuck {
    private Stuck() {}

    static void main(String[] args) throws IOException, InterruptedException {
      try (Lifetime lifetime = new Lifetime(() -> {}, Duration.ofMillis(100))) {
        switch (Trouble.valueOf(args[0])) {
          case THE_HEAP_RUNS_OUT -> swallowTheEndOfTheHeap();
          case DIRECT_MEMORY_RUNS_OUT_ON_A_CONNECTION ->
              Setback.PEER_CONNECTION.note(new IOException(endOfDirectMemory()));
          case DIRECT_MEMORY_RUNS_OUT_IN_A_LIBRARY ->
              LoggerFactory.getLogger("io.netty").warn("A task failed", endOfDirectMemory());
          case NOBODY_READS_THE_LOG -> logMuch();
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

    private static Throwable endOfDirectMemory() {
      return assertThrows(OutOfMemoryError.class, () -> ByteBuffer.allocateDirect(1 << 30));
    }

    private static void logMuch() {
      for (int line = 0; line < 200_000; line++) {
        LoggerFactory.getLogger(Stuck.class).info("Line {} of many", line);
      }
      System.out.println("all logged");
    }

    private static void die() {
      throw new OutOfMemoryError("no more threads");
    }
  }
}
