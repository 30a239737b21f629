package lab.bench;

import java.util.List;
import java.util.concurrent.Callable;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import lab.network.Client;
import lab.wasm.Assembly;
import lab.wasm.CostlyShape;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code lab bench compile}. */
@Command(
    name = "compile",
    description = {
      "Times the first call of the largest and most awkward programs, each in a new process.",
      "That checks, compiles and runs all of the program. Kestrel has a heap of 1 GB."
    },
    showDefaultValues = true)
final class CompileBench implements Callable<Integer> {
  private static final String SMALL_HEAP = "export KESTREL_OPTS=\"-Xmx1g $KESTREL_OPTS\"; ";
  private static final long AMPLE_FUEL = 1_000_000_000;

  @Option(names = "--client", description = "kestrel or ordo.")
  private Client client = Client.KESTREL;

  @Option(names = "--shapes", split = ",", paramLabel = "SHAPE", description = "Which programs.")
  private List<CostlyShape> shapes = List.of(CostlyShape.values());

  @Override
  public Integer call() {
    double slowest = 0;
    for (CostlyShape shape : shapes) {
      byte[] code = shape.module();
      JsonNode request =
          Json.request("call")
              .put("code", Hex.encode(code))
              .put("entry", Assembly.ENTRIES.getFirst())
              .put("input", "0x")
              .put("fuel", AMPLE_FUEL);
      try (TargetProcess target =
          TargetProcess.start(client.toString(), SMALL_HEAP + client.conformCommand())) {
        // The process's own start is not timed.
        target.ask(Json.request("check_code").put("code", "0x"));
        long start = System.nanoTime();
        JsonNode answer = target.ask(request);
        double seconds = (System.nanoTime() - start) / 1e9;
        if (answer.path("aborted").asBoolean(true)) {
          System.err.println(shape + " did not return: " + answer);
          return ExitCode.SOFTWARE;
        }
        slowest = Math.max(slowest, seconds);
        System.out.printf(
            "%-22s %,10d bytes %,11d fuel %5.2f s%n",
            shape, code.length, answer.path("fuel").asLong(), seconds);
      }
    }
    System.out.printf("The slowest took %.2f s.%n", slowest);
    return ExitCode.OK;
  }
}
