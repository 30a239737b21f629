package kestrel.conformance.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.conformance.compare.SpecVector;
import kestrel.execution.ExecutionOptions;
import kestrel.sandbox.WasmEngine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** C7: every vector of the spec, through the conformance target. */
class VectorsTest {
  static List<Path> files() throws IOException {
    try (Stream<Path> all =
        Files.list(Path.of(System.getProperty("repository.root"), "spec/vectors"))) {
      return all.filter(file -> file.toString().endsWith(".jsonl")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("files")
  void passWithCachesAndThreads(Path file) throws IOException {
    assertThat(failures(file, new ExecutionOptions(8, true))).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("files")
  void passWithNeither(Path file) throws IOException {
    assertThat(failures(file, new ExecutionOptions(1, false))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"calls", "hosts", "large", "witnesses", "stake"})
  void passOnTheInterpreter(String name) throws IOException {
    Path file = Path.of(System.getProperty("repository.root"), "spec/vectors", name + ".jsonl");
    assertThat(failures(file, new ExecutionOptions(1, true, WasmEngine.INTERPRETER))).isEmpty();
  }

  private static List<String> failures(Path file, ExecutionOptions options) throws IOException {
    List<String> lines = Files.readAllLines(file);
    assertThat(lines).isNotEmpty();
    List<String> failures = new ArrayList<>();
    try (ConformanceTarget target = new ConformanceTarget(options)) {
      for (String line : lines) {
        SpecVector vector = SpecVector.parse(line);
        JsonNode answer = JsonMapper.shared().readTree(target.answer(vector.request().toString()));
        vector.faultIn(answer).ifPresent(failures::add);
      }
    }
    return failures;
  }
}
