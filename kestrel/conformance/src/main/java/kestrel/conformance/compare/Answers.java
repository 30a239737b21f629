package kestrel.conformance.compare;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares answers by the fields that the spec defines. A target may add any others (C1). */
public final class Answers {
  /** Causes come before their effects, so that the first difference is the most telling. */
  private static final List<String> FIELDS =
      List.of(
          ("error calls verdict rule valid host aborted fuel begin_fuel receipts output end_fuel"
                  + " writes root hash block value values keys")
              .split(" "));

  /** The fields of the objects in each list. */
  private static final Map<String, List<String>> NESTED_FIELDS =
      Map.of(
          "calls", List.of("entry", "transaction", "host", "aborted", "fuel"),
          "host", List.of("name", "args", "fuel"),
          "receipts", List.of("outcome", "admit_fuel", "dispatch_fuel", "output"));

  private static final int SHOWN_CHARS = 140;
  private static final String OPENING = "\"0x";

  /** Where two answers first differ, as a JSON pointer, and what each has there. */
  public record Difference(String pointer, JsonNode first, JsonNode second) {
    Difference under(Object step) {
      return new Difference("/" + step + pointer, first, second);
    }

    /** One of the two, cut down to where they differ if it is long. */
    String show(JsonNode side) {
      String text = side.isMissingNode() ? "nothing" : side.toString();
      int differs =
          Arrays.mismatch(first.toString().toCharArray(), second.toString().toCharArray());
      if (side.isString() && differs > SHOWN_CHARS / 2 && differs < text.length()) {
        int fromByte = (differs - OPENING.length()) / 2;
        text =
            "from byte %d, %s"
                .formatted(
                    fromByte, text.substring(OPENING.length() + 2 * fromByte, text.length() - 1));
      }
      return text.length() <= SHOWN_CHARS ? text : text.substring(0, SHOWN_CHARS) + "...";
    }
  }

  private Answers() {}

  public static boolean isValid(JsonNode result) {
    return result.path("verdict").asString("").equals("valid");
  }

  /** The answer as a vector would expect it (C7): spec fields only, and any error alike. */
  public static JsonNode essence(JsonNode answer) {
    return answer.has("error") ? Json.object().put("error", true) : essence(answer, FIELDS);
  }

  public static Optional<Difference> firstDifference(JsonNode first, JsonNode second) {
    return first.has("error") && second.has("error")
        ? Optional.empty()
        : compare(first, second, FIELDS);
  }

  private static JsonNode essence(JsonNode node, List<String> fields) {
    if (node.isArray()) {
      ArrayNode items = Json.array();
      node.forEach(item -> items.add(essence(item, fields)));
      return items;
    }
    if (!node.isObject()) {
      return node;
    }
    ObjectNode kept = Json.object();
    fields.stream()
        .filter(node::has)
        .forEach(name -> kept.set(name, essence(node.get(name), within(name))));
    return kept;
  }

  private static Optional<Difference> compare(
      JsonNode first, JsonNode second, List<String> fields) {
    if (first.equals(second)) {
      return Optional.empty();
    }
    if (first.isObject() && second.isObject()) {
      return fields.stream()
          .flatMap(name ->
              compare(first.path(name), second.path(name), within(name))
                  .map(d -> d.under(name))
                  .stream())
          .findFirst();
    }
    if (first.isArray() && second.isArray()) {
      return IntStream.range(0, Math.max(first.size(), second.size()))
          .boxed()
          .flatMap(
              i -> compare(first.path(i), second.path(i), fields).map(d -> d.under(i)).stream())
          .findFirst();
    }
    return Optional.of(new Difference("", first, second));
  }

  private static List<String> within(String field) {
    return NESTED_FIELDS.getOrDefault(field, List.of());
  }
}
