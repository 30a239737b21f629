package lab.judge;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import lab.Repository;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "judge",
    description = "Merges the records of a run's hosts, checks them, and reports.",
    showDefaultValues = true)
public final class JudgeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "Each host's --out, or folders that hold them.")
  private List<Path> folders;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "For the merged record and the reports.")
  private Path out = Repository.path("runs", "judged");

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Also writes the report here, as JSON.")
  private @Nullable Path report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return new Judge(folders, out).judge(report) ? 0 : 1;
  }
}
