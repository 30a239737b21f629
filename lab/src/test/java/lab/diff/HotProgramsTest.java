package lab.diff;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.conformance.compare.Answers;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import lab.network.Client;
import lab.wasm.HotProgram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Kestrel as it is shipped, but waiting for its compilers, so that no result rests on a race. */
class HotProgramsTest {
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "miscompiled.csv", maxCharsPerColumn = -1)
  void aProgramThatTheOptimizingCompilerGetsWrongRunsAsInOrdo(String name, String code) {
    JsonNode call =
        ProgramChecks.calling(Hex.decode(code), new byte[0], List.of(), HotProgram.AMPLE_FUEL);
    try (TargetProcess kestrel = TargetProcess.start("kestrel", kestrelWith(""));
        TargetProcess ordo = TargetProcess.start("ordo", Client.ORDO.conformCommand())) {
      JsonNode right = ordo.ask(call);
      assertThat(right.path("aborted").asBoolean(true)).isFalse();
      for (int i = 0; i < 6; i++) {
        assertThat(Answers.firstDifference(right, kestrel.ask(call))).as(name).isEmpty();
      }
    }
  }

  @Test
  void randomProgramsGetHotAndOnlyTheSimpleCompilerTakesThem(@TempDir Path folder)
      throws IOException {
    Path log = folder.resolve("compiled.xml");
    String kestrel = kestrelWith("-XX:+LogCompilation -XX:LogFile=" + log);
    StringWriter said = new StringWriter();

    int status =
        new CommandLine(new DiffCommand())
            .setOut(new PrintWriter(said))
            .execute("--hot-programs=20", "--accounts=10", "--first", kestrel);

    assertThat(status).as(said.toString()).isZero();
    assertThat(said.toString()).contains("20  programs: hot, returned");
    assertThat(Files.readAllLines(log))
        .filteredOn(line -> line.startsWith("<nmethod ") && line.contains("method='program."))
        .noneMatch(line -> line.contains("compiler='c2'"))
        .filteredOn(line -> line.contains("level='1'"))
        .hasSizeGreaterThanOrEqualTo(100);
  }

  private static String kestrelWith(String flags) {
    return "KESTREL_OPTS='-Xbatch " + flags + "' " + Client.KESTREL.conformCommand();
  }
}
