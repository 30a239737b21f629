package kestrel.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "log-level", description = "Sets how much a running node logs, until it restarts.")
final class LogLevelCommand implements Callable<Integer> {
  @Mixin private RunningNode node;

  @Parameters(paramLabel = "LEVEL", description = "error, warn, info or debug.")
  private String level;

  @Override
  public Integer call() throws InterruptedException {
    String before = node.askAsOperator("tessera_setLogLevel", level).asString();
    System.out.println(
        PlainErrors.printable("The level was %s, and is now %s.".formatted(before, level)));
    return 0;
  }
}
