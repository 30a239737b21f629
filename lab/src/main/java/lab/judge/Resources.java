package lab.judge;

import static java.util.stream.Collectors.groupingBy;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import kestrel.conformance.Json;
import lab.network.Client;
import lab.scenario.Member;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What each node used, on average while it ran and at its peak. */
final class Resources {
  private static final List<String> FIGURES =
      List.of(
          "cores",
          "peak_resident_mb",
          "peak_anonymous_mb",
          "sent_kb_per_s",
          "received_kb_per_s",
          "sent_packets_per_s");

  private Resources() {}

  static ObjectNode byNode(History history, Period period) {
    Map<String, List<JsonNode>> samples =
        history.lines("usage").stream()
            .filter(line -> period.holds(History.time(line)))
            .collect(groupingBy(line -> line.get("node").asString()));
    ObjectNode json = Json.object();
    for (Member node : history.plan().members()) {
      json.set(
          node.name(),
          of(samples.getOrDefault(node.name(), List.of())).put("client", node.client().toString()));
    }
    return json;
  }

  /** The mean and the greatest of each figure, over one client's nodes. */
  static ObjectNode ofClient(ObjectNode byNode, Client client) {
    List<JsonNode> nodes =
        byNode
            .valueStream()
            .filter(node -> node.get("client").asString().equals(client.toString()))
            .toList();
    ObjectNode json = Json.object().put("nodes", nodes.size());
    for (String figure : FIGURES) {
      DoubleSummaryStatistics all =
          nodes.stream()
              .filter(node -> node.has(figure))
              .mapToDouble(node -> node.get(figure).asDouble())
              .summaryStatistics();
      if (all.getCount() > 0) {
        json.putObject(figure).put("mean", all.getAverage()).put("max", all.getMax());
      }
    }
    return json;
  }

  private static ObjectNode of(List<JsonNode> samples) {
    double millis = 0;
    double cpuMillis = 0;
    double sent = 0;
    double received = 0;
    double packets = 0;
    for (int i = 1; i < samples.size(); i++) {
      JsonNode before = samples.get(i - 1);
      JsonNode sample = samples.get(i);
      if (before.get("pid").equals(sample.get("pid"))) {
        millis += History.time(sample) - History.time(before);
        cpuMillis += sample.get("cpu_millis").asLong() - before.get("cpu_millis").asLong();
        sent += sample.path("sent_bytes").asLong(0);
        packets += sample.path("sent_packets").asLong(0);
        received += sample.path("received_bytes").asLong(0);
      }
    }
    ObjectNode json = Json.object();
    if (millis > 0) {
      json.put("cores", cpuMillis / millis)
          .put("peak_resident_mb", peakMb(samples, "resident_kb"))
          .put("peak_anonymous_mb", peakMb(samples, "anonymous_kb"));
    }
    return sent > 0
        ? json.put("sent_kb_per_s", sent / millis)
            .put("received_kb_per_s", received / millis)
            .put("sent_packets_per_s", 1000 * packets / millis)
        : json;
  }

  private static double peakMb(List<JsonNode> samples, String field) {
    return samples.stream().mapToLong(sample -> sample.get(field).asLong()).max().orElse(0)
        * 1024
        / 1e6;
  }
}
