package kestrel.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.conformance.explain.Replay;
import kestrel.crypto.Hex;
import kestrel.execution.host.Substitutes;
import kestrel.node.config.Config;
import kestrel.protocol.LocalFault;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Witness;
import kestrel.protocol.scale.DecodeException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

@Command(
    name = "explain",
    description = "Replays a divergence report, and finds where another client parts from Kestrel.")
public final class ExplainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A report, or any JSON with a \"witness\" field.")
  private Path file;

  @Option(
      names = "--against",
      paramLabel = "COMMAND",
      description = "A shell command that starts a conformance target, such as 'ordo conform'.")
  private @Nullable String against;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The node's settings, if they name substitutes for a program.")
  private @Nullable Path config;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    Substitutes substitutes =
        config == null ? Substitutes.NONE : Config.read(config, Map.of()).substitutes().load();
    JsonNode report;
    Replay replay;
    try {
      report = Json.parse(Files.readString(file));
      replay =
          new Replay(
              Witness.decode(Hex.decode(report.required("witness").asString())), substitutes);
    } catch (JacksonException | IllegalArgumentException | DecodeException | LocalFault e) {
      throw new OperatorError(
          file + " holds no witness that can be replayed: " + e.getMessage(), e);
    }
    replay.summary().forEach(out::println);
    if (report.has("result")) {
      replay.againstRecord(report.get("result")).forEach(out::println);
    }
    if (against == null) {
      out.println("To find where another client parts, add --against 'OTHER-CLIENT conform'.");
      return ExitCode.OK;
    }
    try (TargetProcess other = TargetProcess.start("'" + against + "'", against)) {
      replay.against(other::ask).forEach(out::println);
      return ExitCode.OK;
    } catch (TargetProcess.Failure e) {
      throw new OperatorError(
          e.getMessage() + ". It must speak spec/interfaces/conformance.md.", e);
    }
  }
}
