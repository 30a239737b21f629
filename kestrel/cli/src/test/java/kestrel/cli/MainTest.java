package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import kestrel.protocol.LocalFault;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MainTest {
  @Test
  void refusesAJvmThatCanCorruptCopiedBytes() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseCompactObjectHeaders",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--version")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("JDK-8380060");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void aFaultOnAnotherThreadStillGetsAdviceAndNoTrace() throws Exception {
    StringWriter said = new StringWriter();
    CommandLine command = new CommandLine(new ExplainCommand()).setErr(new PrintWriter(said, true));
    Exception thrown = new CompletionException(new LocalFault("a row is missing"));

    new PlainErrors().handleExecutionException(thrown, command, command.parseArgs("report.json"));

    assertThat(said.toString())
        .contains("a row is missing", "Check the disk")
        .doesNotContain("delete");
  }
}
