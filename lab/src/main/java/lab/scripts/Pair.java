package lab.scripts;

import java.util.List;
import java.util.function.Supplier;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import lab.Shrinker;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Two targets that should answer alike, and how to find the least script on which they do not. */
final class Pair implements AutoCloseable {
  /** C6. A target may give more fields. */
  private static final List<String> FIELDS =
      List.of(
          "head",
          "finalized",
          "set",
          "round",
          "caught_up",
          "diverged",
          "voting",
          "admitted",
          "claims",
          "signed");

  /** Both answers to one script. */
  record Answers(JsonNode first, JsonNode second) {
    /** The index of the first state that differs, or -1. No script should be an error. */
    int parting() {
      JsonNode ours = first.path("states");
      JsonNode theirs = second.path("states");
      for (int i = 0; i < Math.max(1, Math.max(ours.size(), theirs.size())); i++) {
        if (!differences(i).isEmpty()) {
          return i;
        }
      }
      return -1;
    }

    List<String> differences(int state) {
      JsonNode ours = first.path("states").path(state);
      JsonNode theirs = second.path("states").path(state);
      if (ours.isMissingNode() || theirs.isMissingNode()) {
        return List.of("error: " + first.path("error") + " against " + second.path("error"));
      }
      return FIELDS.stream()
          .filter(field -> !ours.path(field).equals(theirs.path(field)))
          .map(field -> field + ": " + ours.path(field) + " against " + theirs.path(field))
          .toList();
    }
  }

  private final TargetProcess first;
  private final TargetProcess second;

  Pair(String firstCommand, String secondCommand) {
    first = TargetProcess.start("the first target", firstCommand);
    second = TargetProcess.start("the second target", secondCommand);
  }

  /** Returns at once, so that the next script can be made while the targets work. */
  Supplier<Answers> send(ObjectNode script) {
    TargetProcess.Reply ours = first.send(script);
    TargetProcess.Reply theirs = second.send(script);
    return () -> new Answers(ours.get(), theirs.get());
  }

  /** Drops steps, batches' items, keys and logs for as long as the targets still part. */
  ObjectNode shrink(ObjectNode mismatch) {
    ObjectNode script = mismatch.deepCopy();
    int length;
    do {
      length = Json.toBytes(script).length;
      for (String field : List.of("steps", "seeds", "logs")) {
        thin(script, script.path(field));
      }
      for (JsonNode step : script.get("steps")) {
        step.forEach(value -> thin(script, value));
      }
    } while (Json.toBytes(script).length < length);
    return script;
  }

  /** Shrinks one list of the script, in place. */
  private void thin(ObjectNode script, JsonNode value) {
    if (value instanceof ArrayNode list) {
      List<JsonNode> needed =
          Shrinker.shrink(
              List.copyOf(list.values()),
              fewer -> {
                list.removeAll().addAll(fewer);
                Answers answers = send(script).get();
                // Without a jump that set the clock back, a later tick is an error to both.
                boolean isScript = answers.first().has("states") || answers.second().has("states");
                return isScript && answers.parting() >= 0;
              });
      list.removeAll().addAll(needed);
    }
  }

  @Override
  public void close() {
    first.close();
    second.close();
  }
}
