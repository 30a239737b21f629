package lab;

import kestrel.cli.PlainErrors;
import kestrel.protocol.Version;
import lab.bench.BenchCommand;
import lab.diff.DiffCommand;
import lab.judge.JudgeCommand;
import lab.ledger.GenesisCommand;
import lab.mutants.MutantsCommand;
import lab.samples.SampleCommand;
import lab.scripts.ScriptsCommand;
import lab.scripts.VectorsCommand;
import lab.sim.SimCommand;
import lab.up.UpCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The command line of the lab. */
@Command(
    name = "lab",
    description = "Runs, tests and measures Tessera networks.",
    versionProvider = Main.VersionLine.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      BenchCommand.class,
      DiffCommand.class,
      GenesisCommand.class,
      HelpCommand.class,
      JudgeCommand.class,
      MutantsCommand.class,
      RunCommand.class,
      SampleCommand.class,
      UpCommand.class,
      ScriptsCommand.class,
      SimCommand.class,
      VectorsCommand.class,
    })
public final class Main {
  static final class VersionLine implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"lab " + Version.NUMBER};
    }
  }

  private Main() {}

  public static void main(String[] args) {
    // A virtual thread is never preempted, so streams that are behind would hold up the links.
    System.setProperty(
        "jdk.virtualThreadScheduler.parallelism",
        Integer.toString(Runtime.getRuntime().availableProcessors() + 8));
    System.exit(
        new CommandLine(new Main()).setExecutionExceptionHandler(new PlainErrors()).execute(args));
  }
}
