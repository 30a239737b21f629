package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import kestrel.conformance.Json;
import kestrel.conformance.explain.DivergenceReport;
import kestrel.conformance.explain.Replay;
import kestrel.conformance.ops.ConformanceTarget;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.ExecutionTrace;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.Witness;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Justification;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class ExplainTest {
  private static final ExecutionOptions OPTIONS = new ExecutionOptions(1, true);

  private final Witness witness = witnessWithATransaction();
  private final ConformanceTarget honest = new ConformanceTarget(OPTIONS);
  @TempDir private Path folder;

  @Test
  void aReportReplaysWithNoDatabaseAndAChangedRecordIsNoticed() throws IOException {
    ExecutionTrace report = new BlockExecutor(OPTIONS).execute(witness, Detail.CALLS);
    byte[] empty = new ScaleWriter().u64(1).put(witness.block().header().id()).u16(0).toBytes();
    Path file = folder.resolve("evidence/report.json");
    new DivergenceReport(witness, report)
        .writeJustified(file, ScaleReader.decode(empty, Justification::read), 7);
    assertThat(explain(file.toString())).contains("what the node recorded, call for call");

    JsonNode json = Json.parse(Files.readString(file));
    assertThat(json.at("/result/calls/1/writes")).isNotEmpty();
    ((ObjectNode) json.at("/result/calls/2")).put("fuel", 1);
    Json.write(file, json);
    assertThat(explain(file.toString())).contains("recorded something else", "/calls/2/fuel");
    assertThat(explain(file.toString(), "--against", "true")).contains("ended without answering");
  }

  @Test
  void aFileThatIsNoReportGetsAPlainMessage() throws IOException {
    Path file = Files.writeString(folder.resolve("other.json"), "{}");
    assertThat(explain(file.toString())).contains("holds no witness").doesNotContain("\tat ");
  }

  @Test
  void aClientThatAgreesIsSaidTo() {
    assertThat(against(this::ask)).contains("agrees with Kestrel");
  }

  @Test
  void theFirstDifferingTransactionHostCallAndKeyAreNamed() {
    String findings = against(request -> overcharged(ask(request), "/calls/2"));
    assertThat(findings).contains(dispatchOfFirst(), "ext_storage_set_version_1 on key 0x");
  }

  @Test
  void aClientThatLeavesTheWitnessIsTakenThroughEachCallAlone() {
    String findings =
        against(request -> {
          if (request.has("witness")) {
            return Json.object().put("error", "a node is missing");
          }
          boolean dispatch = request.get("entry").asString().equals("Tessera_dispatch");
          return dispatch ? overcharged(ask(request), "") : ask(request);
        });
    assertThat(findings).contains(dispatchOfFirst(), "ext_storage_set_version_1 on key 0x");
  }

  private String dispatchOfFirst() {
    return "Tessera_dispatch of transaction 0, "
        + witness.block().body().transactions().getFirst().hash();
  }

  private static JsonNode overcharged(JsonNode answer, String call) {
    for (JsonNode made : answer.at(call + "/host")) {
      if (made.get("name").asString().contains("storage_set")) {
        ((ObjectNode) made).put("fuel", made.get("fuel").asInt() + 1);
      }
    }
    return answer;
  }

  private String against(UnaryOperator<JsonNode> other) {
    return String.join("\n", new Replay(witness, Substitutes.NONE).against(other));
  }

  private JsonNode ask(JsonNode request) {
    return Json.parse(new String(honest.answer(request.toString()), UTF_8));
  }

  private static String explain(String... arguments) {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    CommandLine command = new CommandLine(new ExplainCommand()).setOut(out).setErr(out);
    command.setExecutionExceptionHandler(new PlainErrors()).execute(arguments);
    return text.toString();
  }

  private static Witness witnessWithATransaction() {
    Path file = Path.of(System.getProperty("repository.root"), "spec/vectors/witnesses.jsonl");
    try {
      return Files.readAllLines(file).stream()
          .map(Json::parse)
          .filter(vector -> vector.at("/expect/receipts/0/outcome").asInt(-1) == 0)
          .map(vector -> Witness.decode(Json.bytes(vector.at("/request/witness"))))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new AssertionError("the spec's vectors cannot be read", e);
    }
  }
}
