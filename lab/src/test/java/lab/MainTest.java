package lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class MainTest {
  private static final String HUGE = "-123456789012345678901234567890";

  @Test
  void aSeedIsAnyInteger() {
    for (String command : "up,diff,sim,scripts,run any.toml,bench import".split(",", -1)) {
      String[] words = (command + " --seed " + HUGE).split(" ", -1);
      CommandLine innermost =
          new CommandLine(Main.class).parseArgs(words).asCommandLineList().getLast();
      Object seed = innermost.getCommandSpec().findOption("--seed").getValue();
      assertThat(seed).as(command).isEqualTo(new BigInteger(HUGE).longValue());
    }
  }

  @Test
  void aReportMakesItsFolder(@TempDir Path folder) {
    Path report = folder.resolve("new/report.json");
    new CommandLine(Main.class).execute("sim", "--runs", "1", "--report", report.toString());
    assertThat(report).isNotEmptyFile();
  }
}
