package lab.run.actions;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Section;
import lab.scenario.Step;
import tools.jackson.databind.JsonNode;

/** Waits until each node's status says something. One that takes too long fails the run. */
final class Await implements Action {
  private static final long POLL_MILLIS = 250;

  /** A field that is missing voids the run, or it would pass for calm, silence and the like. */
  private static final Map<String, Predicate<JsonNode>> STATES =
      new TreeMap<>(
          Map.of(
              "alarmed", status -> status.required("alarm").asBoolean(),
              "calm", status -> !status.required("alarm").asBoolean(),
              "catching-up", status -> !status.required("caughtUp").asBoolean(),
              "caught-up", status -> status.required("caughtUp").asBoolean(),
              "diverged", status -> !status.required("divergence").isNull(),
              "not-diverged", status -> status.required("divergence").isNull(),
              "silent", status -> status.required("keys").valueStream().noneMatch(Await::isVoting),
              "voting", Await::allKeysVote));

  private final List<String> states;
  private final long withinMillis;

  Await(Step step) {
    Section in = step.options();
    states = in.texts("state");
    withinMillis = in.millis("within", "0 s");
    if (states.isEmpty() || !STATES.keySet().containsAll(states)) {
      throw in.wrong("state", "must be some of: " + String.join(", ", STATES.keySet()));
    }
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> await(turn, node, states, withinMillis));
  }

  static void await(Turn turn, LiveNode node, List<String> states, long withinMillis)
      throws InterruptedException {
    long sinceMillis = System.currentTimeMillis();
    while (!isIn(node, states)) {
      if (System.currentTimeMillis() > sinceMillis + withinMillis) {
        turn.miss(
            node, "was not %s within %d ms".formatted(String.join(" and ", states), withinMillis));
        return;
      }
      Thread.sleep(POLL_MILLIS);
    }
    turn.measure("waited_s", (System.currentTimeMillis() - sinceMillis) / 1e3);
  }

  private static boolean isIn(LiveNode node, List<String> states) {
    try {
      JsonNode status = node.watcher().askStatus(node.endpoint().rpc());
      return states.stream().allMatch(state -> requireNonNull(STATES.get(state)).test(status));
    } catch (CompletionException notListeningYet) {
      return false;
    }
  }

  private static boolean allKeysVote(JsonNode status) {
    JsonNode keys = status.required("keys");
    return !keys.isEmpty() && keys.valueStream().allMatch(Await::isVoting);
  }

  private static boolean isVoting(JsonNode key) {
    return key.required("voting").asBoolean();
  }
}
