package lab.judge;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import lab.scenario.Member;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** When each node could do its duty, and when a quorum could. */
final class Availability {
  /** A node that has started may not sign for a while (S2, S5), nor is it held to. */
  private static final int COMEBACK_UNITS = 8;

  private static final long COMEBACK_MILLIS = 5_000;

  private final History history;
  private final Map<String, List<Period>> down = new HashMap<>();
  private final Map<Key, Member> owners = new HashMap<>();
  private final NavigableMap<Long, List<Set<String>>> partitions = new TreeMap<>();

  /** The set in force from each time on. */
  private final NavigableMap<Long, ValidatorSet> sets = new TreeMap<>();

  /** The times without a running, connected quorum. */
  private final List<Period> stalls = new ArrayList<>();

  Availability(History history) {
    this.history = history;
    for (Member node : history.plan().members()) {
      node.keys().forEach(key -> owners.putIfAbsent(key, node));
      down.put(node.name(), new ArrayList<>());
    }
    findOutages();
    partitions.put(0L, List.of());
    for (JsonNode line : history.lines("partition")) {
      partitions.put(History.time(line), sides(line));
    }
    sets.put(0L, requireNonNull(history.genesis().announcement()));
    Set<Hash> changes = new HashSet<>();
    for (JsonNode line : history.lines("finalized")) {
      if (history.headers().get(History.hash(line, "hash")) instanceof Header header
          && header.number() > 0
          && header.announcement() instanceof ValidatorSet set
          && changes.add(header.hash())) {
        sets.put(History.time(line), set);
      }
    }
    findStalls();
  }

  static List<Set<String>> sides(JsonNode partition) {
    return partition
        .get("sides")
        .valueStream()
        .map(side -> side.valueStream().map(JsonNode::asString).collect(toSet()))
        .toList();
  }

  @Nullable Member owner(Key key) {
    return owners.get(key);
  }

  ValidatorSet setAt(long millis) {
    return requireNonNull(sets.floorEntry(millis)).getValue();
  }

  List<Period> stalls() {
    return stalls;
  }

  /** Whether the node had been back for a while, with the network whole and able to finalize. */
  boolean isSettled(Member node, long fromMillis, long untilMillis) {
    long since =
        Math.max(
            history.params().genesisMillis(),
            fromMillis - COMEBACK_UNITS * history.params().unitMillis() - COMEBACK_MILLIS);
    return outages(node).stream().noneMatch(outage -> outage.overlaps(since, untilMillis))
        && stalls.stream().noneMatch(stall -> stall.overlaps(since, untilMillis))
        && partitions.subMap(partitions.floorKey(since), true, untilMillis, true).values().stream()
            .allMatch(List::isEmpty);
  }

  private List<Period> outages(Member node) {
    return requireNonNull(down.get(node.name()));
  }

  private void findOutages() {
    Map<String, Long> downSince = new HashMap<>();
    down.keySet().forEach(node -> downSince.put(node, 0L));
    Stream.concat(history.lines("exit").stream(), history.lines("start").stream())
        .sorted(comparingLong(History::time))
        .forEach(line -> {
          Member node = history.node(line);
          if (line.get("type").asString().equals("exit")) {
            downSince.put(node.name(), History.time(line));
          } else if (downSince.remove(node.name()) instanceof Long since) {
            outages(node).add(new Period(node.name(), since, History.time(line)));
          }
        });
    downSince.forEach((node, since) ->
        requireNonNull(down.get(node)).add(new Period(node, since, Long.MAX_VALUE)));
    for (JsonNode fault : history.lines("fault")) {
      for (JsonNode node : fault.get("nodes")) {
        requireNonNull(down.get(node.asString()))
            .add(
                new Period(
                    node.asString(),
                    History.time(fault),
                    fault.path("until").asLong(Long.MAX_VALUE)));
      }
    }
  }

  private void findStalls() {
    TreeSet<Long> moments = new TreeSet<>(partitions.keySet());
    moments.addAll(sets.keySet());
    moments.add(history.params().genesisMillis());
    down.values().stream()
        .flatMap(List::stream)
        .forEach(outage -> moments.addAll(List.of(outage.fromMillis(), outage.untilMillis())));
    long since = -1;
    for (long moment : moments.subSet(history.params().genesisMillis(), history.endMillis())) {
      boolean quorum = hasQuorum(moment);
      if (!quorum && since < 0) {
        since = moment;
      } else if (quorum && since >= 0) {
        stalls.add(new Period("stall", since, moment));
        since = -1;
      }
    }
    if (since >= 0) {
      stalls.add(new Period("stall", since, Long.MAX_VALUE));
    }
  }

  private boolean hasQuorum(long millis) {
    ValidatorSet set = setAt(millis);
    List<String> running =
        set.members().stream()
            .map(owners::get)
            .filter(node ->
                node != null && outages(node).stream().noneMatch(outage -> outage.holds(millis)))
            .map(Member::name)
            .toList();
    List<Set<String>> sides = requireNonNull(partitions.floorEntry(millis)).getValue();
    List<Long> counts =
        sides.stream().map(side -> running.stream().filter(side::contains).count()).toList();
    long onSides = counts.stream().mapToLong(count -> count).sum();
    long largest = counts.stream().mapToLong(count -> count).max().orElse(0);
    return running.size() - onSides + largest >= set.threshold();
  }
}
