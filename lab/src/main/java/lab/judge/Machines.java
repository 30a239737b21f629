package lab.judge;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import kestrel.conformance.Json;
import lab.load.Spread;
import lab.network.Client;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What the hosts' cores and the validators' threads did in a period. */
final class Machines {
  private static final List<String> USES = List.of("programs", "kernel", "disk", "stolen", "idle");
  private static final double SLOW_PROBE = 1.5;
  private static final double SLOW_STOLEN = 0.1;

  private record Host(int index, double probeMicros, Map<String, Double> shares) {
    double share(String use) {
      return shares.getOrDefault(use, 0.0);
    }
  }

  private Machines() {}

  /** The share of each host's cores that went to each use, as a spread over the hosts. */
  static ObjectNode hosts(History history, Period period) {
    List<Host> hosts = measure(history, period);
    ObjectNode json = Json.object();
    for (String use : USES) {
      json.set(use, Latency.json(Spread.of(hosts.stream().mapToDouble(host -> host.share(use)))));
    }
    slowHosts(history, period).stream().sorted().forEach(json.putArray("slow")::add);
    return json;
  }

  /** Those that took half as long again as the median host for the same work, or lost a tenth. */
  static Set<Integer> slowHosts(History history, Period period) {
    List<Host> hosts = measure(history, period);
    double usual = Spread.of(hosts.stream().mapToDouble(Host::probeMicros)).p50();
    return hosts.stream()
        .filter(
            host -> host.probeMicros() > SLOW_PROBE * usual || host.share("stolen") > SLOW_STOLEN)
        .map(Host::index)
        .collect(toSet());
  }

  /** For a mean validator of a client: the cores that each kind of thread used, and waited for. */
  static ObjectNode threads(History history, Period period, Client client) {
    Map<String, double[]> micros = new TreeMap<>();
    double allMicros = 0;
    for (List<JsonNode> samples : byField(history, "usage", period, "pid", "node").values()) {
      if (history.node(samples.getFirst()).client() != client
          || history.node(samples.getFirst()).secrets().isEmpty()) {
        continue;
      }
      allMicros += 1e3 * (History.time(samples.getLast()) - History.time(samples.getFirst()));
      // Each sample counts from the one before it.
      for (JsonNode sample : samples.subList(1, samples.size())) {
        for (Map.Entry<String, JsonNode> thread : sample.path("threads").properties()) {
          double[] sums = micros.computeIfAbsent(thread.getKey(), _ -> new double[2]);
          sums[0] += thread.getValue().get(0).asDouble();
          sums[1] += thread.getValue().get(1).asDouble();
        }
      }
    }
    ObjectNode json = Json.object();
    for (Map.Entry<String, double[]> kind : micros.entrySet()) {
      json.putObject(kind.getKey())
          .put("running", kind.getValue()[0] / allMicros)
          .put("queued", kind.getValue()[1] / allMicros);
    }
    return json;
  }

  private static List<Host> measure(History history, Period period) {
    return byField(history, "machine", period, "host").values().stream()
        .filter(samples -> samples.size() > 1)
        .map(Machines::host)
        .toList();
  }

  private static Host host(List<JsonNode> samples) {
    JsonNode first = samples.getFirst().get("ticks");
    JsonNode last = samples.getLast().get("ticks");
    Map<String, Double> shares = new TreeMap<>();
    USES.forEach(use -> shares.put(use, last.get(use).asDouble() - first.get(use).asDouble()));
    double all = shares.values().stream().mapToDouble(Double::doubleValue).sum();
    shares.replaceAll((_, ticks) -> ticks / all);
    return new Host(
        samples.getFirst().get("host").asInt(),
        Spread.of(samples.stream().mapToDouble(line -> line.get("probe_micros").asDouble())).p50(),
        shares);
  }

  private static Map<List<JsonNode>, List<JsonNode>> byField(
      History history, String type, Period period, String... fields) {
    return history.lines(type).stream()
        .filter(line -> period.holds(History.time(line)))
        .collect(groupingBy(line -> List.of(fields).stream().map(line::path).toList()));
  }
}
