package lab.scripts;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import kestrel.conformance.Json;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import tools.jackson.databind.JsonNode;

/** How often scripts made a node do each thing, as far as its answers show (C6). */
final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  synchronized Map<String, Long> counts() {
    return new TreeMap<>(counts);
  }

  synchronized void add(JsonNode request, JsonNode answer) {
    JsonNode states = answer.path("states");
    for (int i = 0; i < states.size(); i++) {
      states.get(i).get("signed").forEach(signed -> count(nameOf(signed), true));
      if (i > 0) {
        add(request.get("steps").get(i - 1), states.get(i - 1), states.get(i));
      }
    }
  }

  /**
   * C6 does not say which rule fired. A round that rises by two or more counts as a jump; a key
   * that starts voting on a tick or on heartbeats, with F and the round unchanged, as resuming.
   */
  private void add(JsonNode step, JsonNode before, JsonNode after) {
    count("steps", true);
    if (step.has("restart")) {
      count("restarts", true);
      count("restarts_with_empty_chain", step.has("chain"));
      count("restarts_with_other_logs", step.has("logs"));
      return;
    }
    Predicate<String> changed = field -> !before.get(field).equals(after.get(field));
    long rounds = after.get("round").longValue() - before.get("round").longValue();
    int keys = after.get("voting").size() - before.get("voting").size();
    boolean inPlace = !changed.test("finalized") && rounds == 0;
    boolean resumed = inPlace && (step.has("tick") || step.has("heartbeats") || step.has("roll"));
    count("seeded_heads", changed.test("head") && isSeeded(step));
    count("head_changes", changed.test("head"));
    count("finalizations", changed.test("finalized"));
    count("finalizations_by_justification", changed.test("finalized") && step.has("justification"));
    count("set_changes", changed.test("set"));
    count("rounds_left", !changed.test("set") && rounds == 1);
    count("jumps", !changed.test("set") && rounds > 1);
    count("resumes", keys > 0 && resumed);
    count("rejoins", keys > 0 && !resumed);
    count("silencings", keys < 0);
    int admitted = after.get("admitted").size() - before.get("admitted").size();
    count("admissions", admitted > 0);
    count("ended_terms", admitted < 0);
    count("claims_drawn", after.get("claims").size() > before.get("claims").size());
    count(
        "claims_dropped",
        admitted == 0 && after.get("claims").size() < before.get("claims").size());
    count("catch_ups", changed.test("caught_up"));
    count("clock_jumps", step.has("jump"));
    count("divergences", changed.test("diverged"));
  }

  private static boolean isSeeded(JsonNode step) {
    return step.has("block") && Header.decode(Json.bytes(step.get("block"))).seed() != null;
  }

  private void count(String name, boolean happened) {
    counts.merge(name, happened ? 1L : 0L, Long::sum);
  }

  private static String nameOf(JsonNode signed) {
    if (signed.has("vote")) {
      VoteKind kind = Vote.decode(Json.bytes(signed.get("vote"))).ballot().kind();
      return kind.name().toLowerCase(Locale.ROOT) + "s_signed";
    }
    return signed.has("header") ? "blocks_signed" : "heartbeats_signed";
  }
}
