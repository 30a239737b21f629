package lab.diff;

import java.util.List;
import java.util.Optional;
import lab.conform.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares answers by the fields that the spec defines. A target may add any others (C1). */
final class Answers {
  /** Causes come before their effects, so that the first difference is the most telling. */
  private static final List<String> FIELDS =
      List.of(
          "error",
          "calls",
          "verdict",
          "rule",
          "valid",
          "entry",
          "transaction",
          "host",
          "name",
          "args",
          "aborted",
          "outcome",
          "fuel",
          "begin_fuel",
          "receipts",
          "admit_fuel",
          "dispatch_fuel",
          "output",
          "end_fuel",
          "writes",
          "root",
          "hash",
          "block",
          "value",
          "values",
          "keys");

  private static final int SHOWN_CHARS = 140;

  /** Where two answers first differ, as a JSON pointer, and what each has there. */
  record Difference(String pointer, JsonNode first, JsonNode second) {
    Difference under(Object step) {
      return new Difference("/" + step + pointer, first, second);
    }
  }

  private Answers() {}

  static boolean isValid(JsonNode result) {
    return result.path("verdict").asString("").equals("valid");
  }

  /** The answer as a vector would expect it (C7): spec fields only, and any error alike. */
  static JsonNode essence(JsonNode answer) {
    if (answer.isArray()) {
      ArrayNode items = Json.array();
      answer.forEach(item -> items.add(essence(item)));
      return items;
    }
    if (!answer.isObject()) {
      return answer;
    }
    if (answer.has("error")) {
      return Json.object().put("error", true);
    }
    ObjectNode fields = Json.object();
    FIELDS.stream()
        .filter(answer::has)
        .forEach(name -> fields.set(name, essence(answer.get(name))));
    return fields;
  }

  static Optional<Difference> firstDifference(JsonNode first, JsonNode second) {
    if (first.equals(second) || (first.has("error") && second.has("error"))) {
      return Optional.empty();
    }
    if (first.isObject() && second.isObject()) {
      return FIELDS.stream()
          .flatMap(name ->
              firstDifference(first.path(name), second.path(name)).map(d -> d.under(name)).stream())
          .findFirst();
    }
    if (first.isArray() && second.isArray()) {
      for (int i = 0; i < Math.max(first.size(), second.size()); i++) {
        Optional<Difference> difference = firstDifference(first.path(i), second.path(i));
        if (difference.isPresent()) {
          return Optional.of(difference.get().under(i));
        }
      }
      return Optional.empty();
    }
    return Optional.of(new Difference("", first, second));
  }

  static String brief(JsonNode node) {
    String text = node.isMissingNode() ? "nothing" : node.toString();
    return text.length() <= SHOWN_CHARS ? text : text.substring(0, SHOWN_CHARS) + "...";
  }
}
