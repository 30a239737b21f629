package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import kestrel.protocol.LocalFault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class MainTest {
  private static final Path OPTIONS =
      Path.of(System.getProperty("repository.root"), "kestrel", "jvm.options");

  @ParameterizedTest
  @CsvSource({
    "-XX:+UseCompactObjectHeaders, JDK-8380060",
    "-XX:+SplitIfBlocks, -XX:-SplitIfBlocks",
    "'-XX:CompileCommand=MaxNodeLimit,*::*,80000', 80000",
    "'-XX:CompileCommand=inline,program.Gate::run', =inline",
    "'-XX:CompileCommand=dontinline,program.Gate::run,false', false",
    "'-XX:CompileCommand=ControlIntrinsic,*::*,+_compareUnsigned_i', ControlIntrinsic",
    "-XX:CompileCommandFile=/dev/null, CompileCommandFile",
    "-XX:-TieredCompilation, TieredCompilation=false",
    "-XX:CompilationMode=high-only, high-only"
  })
  void refusesAFlagThatUndoesItsOwn(String flag, String words) throws Exception {
    assertThat(refusalOf(Main.class, "@" + OPTIONS, flag)).contains(words);
  }

  @ParameterizedTest
  @ValueSource(classes = {Main.class, SignerCommand.class})
  void refusesAJvmThatWouldOptimizePrograms(Class<?> main) throws Exception {
    assertThat(refusalOf(main, "-XX:-SplitIfBlocks"))
        .contains("MaxNodeLimit", "program.Gate::run", "DisableIntrinsic", "@jvm.options");
  }

  private static String refusalOf(Class<?> main, String... flags)
      throws IOException, InterruptedException {
    List<String> line = new ArrayList<>(List.of(flags));
    line.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    line.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName(), "--help"));
    Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isEqualTo(1);
    return said;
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
