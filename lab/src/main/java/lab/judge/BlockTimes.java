package lab.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import lab.scenario.Member;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** When each validator reached each step of each finalized block, by its own account (R1). */
final class BlockTimes {
  /** In seconds from the slot's start. A step that the node never told of is infinitely late. */
  record Sighting(Member node, double received, double imported, double finalized) {}

  /** Its building, in seconds from the slot's start, is unknown if its author did not tell. */
  record Timeline(
      Header header, long slotMillis, Optional<Building> building, List<Sighting> sightings) {}

  record Building(Member author, double started, double ended) {}

  private BlockTimes() {}

  static List<Timeline> of(History history) {
    Map<Hash, Map<String, JsonNode>> told = new HashMap<>();
    for (JsonNode line : history.lines("times")) {
      told.computeIfAbsent(History.hash(line, "hash"), _ -> new HashMap<>())
          .putIfAbsent(line.get("node").asString(), line.get("times"));
    }
    List<Member> validators =
        history.plan().members().stream().filter(node -> !node.secrets().isEmpty()).toList();
    return history.finalizedChain().stream()
        .map(header ->
            timeline(
                header,
                history.params().slotStartMillis(header.slot()),
                validators,
                told.getOrDefault(header.hash(), Map.of())))
        .toList();
  }

  private static Timeline timeline(
      Header header, long slotMillis, List<Member> validators, Map<String, JsonNode> told) {
    Optional<Building> building = Optional.empty();
    List<Sighting> sightings = new ArrayList<>();
    for (Member node : validators) {
      JsonNode times = told.getOrDefault(node.name(), MissingNode.getInstance());
      double built = seconds(times, "built", slotMillis);
      if (Double.isFinite(built)) {
        building =
            Optional.of(new Building(node, seconds(times, "buildStarted", slotMillis), built));
      }
      // An author holds its block, executed, as soon as it is built.
      sightings.add(
          new Sighting(
              node,
              Math.min(built, seconds(times, "received", slotMillis)),
              Math.min(built, seconds(times, "imported", slotMillis)),
              seconds(times, "finalized", slotMillis)));
    }
    return new Timeline(header, slotMillis, building, sightings);
  }

  private static double seconds(JsonNode times, String step, long slotMillis) {
    return times.hasNonNull(step)
        ? (times.get(step).asLong() - slotMillis) / 1e3
        : Double.POSITIVE_INFINITY;
  }
}
