package lab.judge;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import lab.network.Client;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Counts of what happened, by which a scenario shows that it tested what it meant to. */
final class Happenings {
  private Happenings() {}

  static ObjectNode chain(History history) {
    List<Header> chain = history.finalizedChain();
    Set<Hash> finalized = chain.stream().map(Header::hash).collect(toSet());
    List<Header> upgrades = upgrades(history);
    return Json.object()
        .put("finalized_blocks", chain.size())
        .put(
            "orphaned_blocks",
            history.headers().values().stream()
                .filter(block -> isOrphan(block, chain, finalized))
                .count())
        .put("set_changes", chain.stream().filter(block -> block.announcement() != null).count())
        .put(
            "upgrades", upgrades.stream().filter(block -> finalized.contains(block.hash())).count())
        .put(
            "orphaned_upgrades",
            upgrades.stream().filter(block -> isOrphan(block, chain, finalized)).count())
        .put(
            "least_down_at_upgrade",
            upgrades.stream()
                .filter(block -> finalized.contains(block.hash()))
                .mapToLong(block -> notFollowing(history, history.firstSeen(block.hash())))
                .min()
                .orElse(0))
        .put(
            "longest_stall_blocks",
            lag(history).values().stream().mapToLong(lag -> lag).max().orElse(0));
  }

  /** The longest time in the period, in slots, for which no node finalized a new block. */
  static double longestPause(History history, Period period) {
    long highest = 0;
    long sinceMillis = period.fromMillis();
    long longestMillis = 0;
    for (JsonNode line : history.lines("finalized")) {
      if (line.get("number").asLong() > highest) {
        highest = line.get("number").asLong();
        if (period.holds(History.time(line))) {
          longestMillis = Math.max(longestMillis, History.time(line) - sinceMillis);
          sinceMillis = History.time(line);
        }
      }
    }
    longestMillis = Math.max(longestMillis, period.untilMillis() - sinceMillis);
    return (double) longestMillis / history.params().slotMillis();
  }

  /** How many transactions a second were finalized in the period, whenever they were sent. */
  static double throughput(History history, Period period) {
    long finalized =
        history.lines("transaction").stream()
            .filter(line -> line.get("outcome").asString().equals("finalized"))
            .filter(line -> period.holds(History.time(line)))
            .count();
    return 1e3 * finalized / Math.max(1, period.untilMillis() - period.fromMillis());
  }

  static ObjectNode transactions(History history) {
    Map<String, Long> counts =
        new TreeMap<>(
            Map.of(
                "finalized",
                0L,
                "lost",
                0L,
                "refused",
                0L,
                "invalid_refused",
                0L,
                "invalid_accepted",
                0L));
    for (JsonNode line : history.lines("transaction")) {
      String kind = line.path("expect").asString("").equals("never") ? "invalid_" : "";
      counts.merge(kind + line.get("outcome").asString(), 1L, Long::sum);
    }
    ObjectNode json = Json.object();
    counts.forEach(json::put);
    return json;
  }

  /**
   * A stream's transactions that were next in line at the end. The run need not wait for a stream,
   * so those of the load's last deadline count only if they must be finalized.
   */
  static long lost(History history, String stream, long loadEndMillis) {
    long dueMillis = loadEndMillis - history.plan().scenario().pass().finalityMillis();
    return history.lines("transaction").stream()
        .filter(line -> line.path("stream").asString("").equals(stream))
        .filter(line -> line.path("next_in_line").asBoolean(false))
        .filter(line -> line.has("expect") || line.get("sent").asLong() < dueMillis)
        .count();
  }

  /** What the steps measured, by step and figure. */
  static ObjectNode steps(History history) {
    ObjectNode json = Json.object();
    for (JsonNode line : history.lines("figure")) {
      double value = line.get("value").asDouble();
      ObjectNode figure =
          json.withObjectProperty(line.get("step").asString())
              .withObjectProperty(line.get("name").asString());
      figure.put("count", figure.path("count").asLong(0) + 1);
      figure.put("sum", figure.path("sum").asDouble(0) + value);
      figure.put("min", Math.min(figure.path("min").asDouble(value), value));
      figure.put("max", Math.max(figure.path("max").asDouble(value), value));
    }
    return json;
  }

  /** What the nodes of one client went through. */
  static ObjectNode of(History history, Client client) {
    ObjectNode json = Json.object().put("deepest_reorg_blocks", deepestReorg(history, client));
    for (String cause : List.of("kill", "power", "expected")) {
      json.put(
          "exits_" + cause,
          lines(history, "exit", client)
              .filter(line -> line.get("cause").asString().equals(cause))
              .count());
    }
    return json.put(
            "alarmed",
            nodesSaying(history, client, status -> status.path("alarm").asBoolean(false)))
        .put("diverged", nodesSaying(history, client, status -> status.hasNonNull("divergence")));
  }

  /** The blocks whose state has another version of the program than their parent's. */
  static List<Header> upgrades(History history) {
    Map<Hash, Integer> versions = new HashMap<>();
    history
        .lines("version")
        .forEach(line -> versions.put(History.hash(line, "at"), line.get("spec_version").asInt()));
    return history.headers().values().stream()
        .filter(block ->
            versions.get(block.hash()) instanceof Integer own
                && versions.get(block.parentHash()) instanceof Integer parents
                && !own.equals(parents))
        .toList();
  }

  /** The highest head less the highest finalized block, from each time on. */
  static NavigableMap<Long, Long> lag(History history) {
    NavigableMap<Long, Long> lag = new TreeMap<>();
    Map<String, Long> highest = new HashMap<>(Map.of("head", 0L, "finalized", 0L));
    Stream.concat(history.lines("head").stream(), history.lines("finalized").stream())
        .sorted(comparingLong(History::time))
        .forEach(line -> {
          String type = line.get("type").asString();
          if (line.get("number").asLong() > highest.getOrDefault(type, 0L)) {
            highest.put(type, line.get("number").asLong());
            lag.put(
                History.time(line),
                Math.max(
                    0, highest.getOrDefault("head", 0L) - highest.getOrDefault("finalized", 0L)));
          }
        });
    return lag;
  }

  private static boolean isOrphan(Header block, List<Header> chain, Set<Hash> finalized) {
    return block.number() > 0
        && block.number() <= chain.size()
        && !finalized.contains(block.hash());
  }

  /**
   * How many nodes had exited, and had not yet started again and reported a head. A notice that was
   * on its way when its node was killed is no sign of a return.
   */
  static long notFollowing(History history, long millis) {
    Set<String> stopped = new HashSet<>();
    Set<String> away = new HashSet<>();
    Stream.of("exit", "start", "head")
        .flatMap(type -> history.lines(type).stream())
        .filter(line -> History.time(line) < millis)
        .sorted(comparingLong(History::time))
        .forEach(line -> {
          String node = line.get("node").asString();
          switch (line.get("type").asString()) {
            case "exit" -> {
              stopped.add(node);
              away.add(node);
            }
            case "start" -> stopped.remove(node);
            default -> {
              if (!stopped.contains(node)) {
                away.remove(node);
              }
            }
          }
        });
    return away.size();
  }

  /**
   * The most blocks that a node gave up for another branch, which may be shorter. A head that only
   * goes back is measured once it has left the old branch, and a lost chain is no reorg.
   */
  static long deepestReorg(History history, Client client) {
    Map<String, Header> tips = new HashMap<>();
    long deepest = 0;
    List<JsonNode> lines =
        Stream.concat(lines(history, "start", client), lines(history, "head", client))
            .sorted(comparingLong(History::time))
            .toList();
    for (JsonNode line : lines) {
      String node = line.get("node").asString();
      if (line.path("lost").valueStream().anyMatch(part -> part.asString().equals("chain"))) {
        tips.remove(node);
      } else if (line.has("hash")
          && history.headers().get(History.hash(line, "hash")) instanceof Header head) {
        Header tip = tips.getOrDefault(node, head);
        long undone = blocksUndone(history, tip, head);
        boolean isOnOldBranch = undone > 0 && tip.number() - undone == head.number();
        if (!isOnOldBranch) {
          deepest = Math.max(deepest, undone);
          tips.put(node, head);
        }
      }
    }
    return deepest;
  }

  private static long blocksUndone(History history, Header from, Header to) {
    Header old = from;
    Header next = to;
    while (old != null && next != null && !old.equals(next)) {
      if (next.number() > old.number()) {
        next = history.headers().get(next.parentHash());
      } else {
        old = history.headers().get(old.parentHash());
      }
    }
    return old == null || next == null ? 0 : from.number() - old.number();
  }

  private static long nodesSaying(History history, Client client, Predicate<JsonNode> what) {
    return lines(history, "status", client)
        .filter(line -> what.test(line.get("status")))
        .map(line -> line.get("node"))
        .distinct()
        .count();
  }

  private static Stream<JsonNode> lines(History history, String type, Client client) {
    return history.lines(type).stream().filter(line -> history.node(line).client() == client);
  }
}
