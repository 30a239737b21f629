package lab.judge;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import kestrel.conformance.Json;
import kestrel.crypto.Key;
import kestrel.protocol.vote.VoteKind;
import lab.judge.BlockTimes.Building;
import lab.judge.BlockTimes.Sighting;
import lab.judge.BlockTimes.Timeline;
import lab.load.Spread;
import lab.network.Client;
import tools.jackson.databind.node.ObjectNode;

/**
 * When half of the validators had finished each phase of a block, when two thirds had, when nine
 * tenths, and when the last. Each is in seconds from the slot's start, as a spread over the blocks.
 */
final class Phases {
  private record Share(String name, double ofAll) {}

  private static final List<Share> SHARES =
      List.of(
          new Share("half", 0.5),
          new Share("two_thirds", 2.0 / 3),
          new Share("nine_tenths", 0.9),
          new Share("last", 1));

  private final History history;
  private final List<Timeline> timelines;
  private final Rounds rounds;

  /** For each kind and key: when it was first heard to vote as high as each number. */
  private final Map<VoteKind, Map<Key, NavigableMap<Long, Long>>> reached = new HashMap<>();

  Phases(History history) {
    this.history = history;
    this.timelines = BlockTimes.of(history);
    this.rounds = new Rounds(history, timelines);
    history.votes().stream().sorted(comparingLong(History.Heard::atMillis)).forEach(this::note);
  }

  ObjectNode during(Period period) {
    List<Timeline> blocks =
        timelines.stream().filter(block -> period.holds(block.slotMillis())).toList();
    ObjectNode json = Json.object().put("blocks", blocks.size());
    json.set("received_s", bySighting(blocks, Sighting::received));
    json.set("imported_s", bySighting(blocks, Sighting::imported));
    json.set("prevote_heard_s", byShare(blocks, block -> heard(block, VoteKind.PREVOTE)));
    json.set("precommit_heard_s", byShare(blocks, block -> heard(block, VoteKind.PRECOMMIT)));
    json.set("finalized_s", bySighting(blocks, Sighting::finalized));
    json.set("rounds", rounds.during(period));
    for (Client client : Client.values()) {
      json.set(client.toString(), ofClient(blocks, client));
    }
    return json.set("last_tenth", LastTenth.of(blocks, Machines.slowHosts(history, period)));
  }

  private void note(History.Heard vote) {
    NavigableMap<Long, Long> heights =
        reached
            .computeIfAbsent(vote.ballot().kind(), _ -> new HashMap<>())
            .computeIfAbsent(vote.voter(), _ -> new TreeMap<>());
    long number = vote.ballot().target().number();
    if (heights.ceilingKey(number) == null) {
      heights.put(number, vote.atMillis());
    }
  }

  /** These times include the vote's way to a listening peer. */
  private DoubleStream heard(Timeline block, VoteKind kind) {
    return reached.getOrDefault(kind, Map.of()).values().stream()
        .map(heights -> heights.ceilingEntry(block.header().number()))
        .mapToDouble(first ->
            first == null
                ? Double.POSITIVE_INFINITY
                : (first.getValue() - block.slotMillis()) / 1e3);
  }

  private static ObjectNode ofClient(List<Timeline> blocks, Client client) {
    List<Building> own =
        blocks.stream()
            .flatMap(block -> block.building().stream())
            .filter(building -> building.author().client() == client)
            .toList();
    DoubleStream imports =
        blocks.stream()
            .flatMap(block -> block.sightings().stream())
            .filter(each -> each.node().client() == client && Double.isFinite(each.received()))
            .mapToDouble(each -> each.imported() - each.received());
    return Json.object()
        .set("build_started_s", spread(own.stream().mapToDouble(Building::started)))
        .set("built_s", spread(own.stream().mapToDouble(Building::ended)))
        .set("import_takes_s", spread(imports));
  }

  private static ObjectNode bySighting(List<Timeline> blocks, ToDoubleFunction<Sighting> step) {
    return byShare(blocks, block -> block.sightings().stream().mapToDouble(step));
  }

  private static ObjectNode byShare(List<Timeline> blocks, Function<Timeline, DoubleStream> times) {
    List<double[]> sorted = blocks.stream().map(times).map(all -> all.sorted().toArray()).toList();
    ObjectNode json = Json.object();
    for (Share share : SHARES) {
      json.set(
          share.name(),
          spread(sorted.stream().mapToDouble(all -> Spread.rank(all, share.ofAll()))));
    }
    return json;
  }

  private static ObjectNode spread(DoubleStream seconds) {
    return Latency.json(Spread.of(seconds));
  }
}
