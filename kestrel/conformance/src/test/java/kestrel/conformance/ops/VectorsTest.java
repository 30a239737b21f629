package kestrel.conformance.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.execution.ExecutionOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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

  private static List<String> failures(Path file, ExecutionOptions options) throws IOException {
    List<String> lines = Files.readAllLines(file);
    assertThat(lines).isNotEmpty();
    List<String> failures = new ArrayList<>();
    try (ConformanceTarget target = new ConformanceTarget(options)) {
      for (String line : lines) {
        JsonNode vector = JsonMapper.shared().readTree(line);
        JsonNode expected = vector.get("expect");
        JsonNode answer =
            JsonMapper.shared().readTree(target.answer(vector.get("request").toString()));
        if (expected.has("error") ? !answer.has("error") : !matches(expected, answer)) {
          failures.add(
              "%s: expected %.300s, got %.300s%n".formatted(vector.get("name"), expected, answer));
        }
      }
    }
    return failures;
  }

  private static boolean matches(JsonNode expected, JsonNode actual) {
    if (expected.isObject()) {
      return actual.isObject()
          && expected
              .propertyStream()
              .allMatch(f -> matches(f.getValue(), actual.path(f.getKey())));
    }
    if (expected.isArray()) {
      boolean same = actual.isArray() && actual.size() == expected.size();
      for (int i = 0; same && i < expected.size(); i++) {
        same = matches(expected.get(i), actual.get(i));
      }
      return same;
    }
    return expected.equals(actual);
  }
}
