package lab.judge;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.conformance.Json;
import lab.scenario.Traffic;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the price did, and what each stream paid and waited. */
record Fees(History history, Latency latency) {
  private static final double UNITS_PER_TOKEN = 1e12;

  /** Empty unless some stream signs as a stock wallet or a bot. */
  ObjectNode ofPrice() {
    List<JsonNode> blocks = history.lines("fees");
    ObjectNode json = Json.object();
    if (!blocks.isEmpty()) {
      json.put("peak", blocks.stream().mapToDouble(Fees::price).max().orElseThrow());
      json.put("slots_to_base", slotsToBase(blocks));
    }
    return json;
  }

  ObjectNode ofStreams(long loadEndMillis) {
    ObjectNode streams = Json.object();
    for (Traffic stream : history.plan().scenario().streams()) {
      ObjectNode json = latency.of(stream, loadEndMillis);
      streams.set(stream.name(), json);
      json.put("lost", Happenings.lost(history, stream.name(), loadEndMillis));
      List<JsonNode> sums =
          history.lines("fees").stream()
              .map(block -> block.get("streams").path(stream.name()))
              .filter(JsonNode::isObject)
              .toList();
      if (!sums.isEmpty()) {
        if (stream.signing().kind() == Traffic.Signing.Kind.BOT) {
          json.put("offered", sum(sums, "offered")).put("accepted", sum(sums, "accepted"));
        }
        json.put("finalized", sum(sums, "finalized"));
        json.put("most_in_a_block", each(sums, "finalized").max().orElseThrow());
        json.put("paid_tokens", sum(sums, "paid") / UNITS_PER_TOKEN);
        sums.stream()
            .filter(each -> each.has("over_quote"))
            .mapToDouble(each -> each.get("over_quote").asDouble())
            .max()
            .ifPresent(most -> json.put("most_over_quote", most));
      }
    }
    return streams;
  }

  /** From the end of the last flood until the first block after which the price stayed there. */
  private double slotsToBase(List<JsonNode> blocks) {
    if (price(blocks.getLast()) > 1) {
      return Double.POSITIVE_INFINITY;
    }
    long floodEndMillis =
        history.plan().scenario().streams().stream()
            .filter(stream -> stream.signing().kind() == Traffic.Signing.Kind.BOT)
            .mapToLong(Traffic::untilMillis)
            .max()
            .orElse(0);
    long lastDearMillis =
        blocks.stream().filter(block -> price(block) > 1).mapToLong(History::time).max().orElse(0);
    long afterMillis = lastDearMillis - history.params().genesisMillis() - floodEndMillis;
    return Math.max(0, Math.floorDiv(afterMillis, history.params().slotMillis()) + 1);
  }

  private static double price(JsonNode block) {
    return block.get("price").asDouble();
  }

  private static long sum(List<JsonNode> lines, String field) {
    return each(lines, field).sum();
  }

  private static LongStream each(List<JsonNode> lines, String field) {
    return lines.stream().mapToLong(line -> line.path(field).asLong(0));
  }
}
