package kestrel.conformance.compare;

import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import tools.jackson.databind.JsonNode;

/** C7: one line of a file of vectors, and how an answer to it is judged. */
public record SpecVector(String name, JsonNode request, JsonNode expected) {
  public static SpecVector parse(String line) {
    JsonNode vector = Json.parse(line);
    return new SpecVector(
        vector.required("name").stringValue(),
        vector.required("request"),
        vector.required("expect"));
  }

  /** The first place at which the answer is not as expected, if there is one. */
  public Optional<String> faultIn(JsonNode answer) {
    if (expected.has("error") && answer.has("error")) {
      return Optional.empty();
    }
    if (answer.has("error")) {
      return Optional.of(name + ": got the error " + answer.get("error"));
    }
    return faults("answer", expected, answer).findFirst().map(fault -> name + ": " + fault);
  }

  private static Stream<String> faults(String path, JsonNode expected, JsonNode actual) {
    if (expected.isObject() && actual.isObject()) {
      return expected.propertyNames().stream()
          .flatMap(field -> faults(path + "." + field, expected.get(field), actual.path(field)));
    }
    if (expected.isArray() && actual.isArray() && expected.size() == actual.size()) {
      return IntStream.range(0, expected.size())
          .boxed()
          .flatMap(i -> faults(path + "[" + i + "]", expected.get(i), actual.get(i)));
    }
    if (expected.equals(actual)) {
      return Stream.empty();
    }
    Object got = actual.isMissingNode() ? "missing" : actual;
    return Stream.of("%s should be %.2000s, but is %.2000s".formatted(path, expected, got));
  }
}
