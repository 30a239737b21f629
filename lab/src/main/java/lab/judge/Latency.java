package lab.judge;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.DoubleStream;
import kestrel.conformance.Json;
import kestrel.protocol.block.Header;
import lab.load.Spread;
import lab.load.Stages;
import lab.load.Wait;
import lab.network.Client;
import lab.scenario.Traffic;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** How long clients waited. */
final class Latency {
  private final History history;
  private final Availability availability;
  private final Payments all;
  private final Payments scored;
  private final List<Wait> waits;
  private final Stages stages = new Stages();

  Latency(History history, Availability availability) {
    this.history = history;
    this.availability = availability;
    this.all = Payments.in(history);
    this.scored = all.scored();
    this.waits = scored.waits();
    for (JsonNode line : history.lines("times")) {
      stages.add(History.hash(line, "hash"), line.get("node").asString(), line.get("times"));
    }
  }

  static ObjectNode json(Spread spread) {
    ObjectNode json = Json.object().put("count", spread.count());
    return spread.count() == 0
        ? json
        : json.put("p50", spread.p50()).put("p99", spread.p99()).put("max", spread.max());
  }

  /** Of the whole stream, whether or not it is scored. Its goodput is for the time that it ran. */
  ObjectNode of(Traffic stream, long loadEndMillis) {
    long genesisMillis = history.params().genesisMillis();
    Period running =
        new Period(
            stream.name(),
            genesisMillis + stream.fromMillis(),
            Math.min(loadEndMillis, genesisMillis + stream.untilMillis()));
    Payments own = all.of(stream.name());
    return own.figures().put("goodput_per_s", own.goodput(List.of(running)));
  }

  List<Wait> waits() {
    return waits;
  }

  /** For the transactions meant to be sent, and the slots that started, in these periods. */
  ObjectNode during(List<Period> periods) {
    LongPredicate within = millis -> periods.stream().anyMatch(period -> period.holds(millis));
    List<Wait> sent = waits.stream().filter(wait -> within.test(wait.intendedMillis())).toList();
    long millis =
        periods.stream().mapToLong(period -> period.untilMillis() - period.fromMillis()).sum();
    ObjectNode json = Json.object().put("slots", millis / history.params().slotMillis());
    json.put(
        "finalized_per_s",
        millis == 0
            ? 0
            : 1e3 * sent.stream().filter(wait -> wait.notice() != null).count() / millis);
    json.setAll(scored.figuresDuring(periods));
    ObjectNode streams = json.putObject("streams");
    for (Traffic stream : history.plan().scenario().streams()) {
      streams.set(stream.name(), all.of(stream.name()).figuresDuring(periods));
    }
    ObjectNode split = json.putObject("stages_s");
    stages.split(sent).forEach((stage, spread) -> split.set(stage, json(spread)));
    double p99 = Spread.of(sent.stream().mapToDouble(Wait::seconds)).p99();
    ObjectNode slowest = json.putObject("slowest_stages_s");
    stages
        .split(sent.stream().filter(wait -> wait.seconds() >= p99).toList())
        .forEach((stage, spread) -> slowest.set(stage, json(spread)));
    return json.set("slot_to_finality_s", json(slotToFinality(within)));
  }

  /**
   * The same for a step's turns and the time after each. A fault hits a whole slot's transactions
   * alike, so each turn is one sample, and the worst is given too.
   */
  ObjectNode duringTurns(List<Period> turns, long aftermathMillis) {
    List<Period> periods = turns.stream().map(turn -> turn.longerBy(aftermathMillis)).toList();
    double[] each =
        periods.stream()
            .map(period ->
                Spread.of(
                    waits.stream()
                        .filter(wait -> period.holds(wait.intendedMillis()))
                        .mapToDouble(Wait::seconds)))
            .filter(spread -> spread.count() > 0)
            .mapToDouble(Spread::p99)
            .toArray();
    ObjectNode json = during(periods);
    Arrays.stream(each).forEach(json.putArray("turns_p99_s")::add);
    Arrays.stream(each).max().ifPresent(worst -> json.put("worst_turn_p99_s", worst));
    return json;
  }

  /**
   * From each return of a quorum until some node finalized a block of a slot that began after it.
   * If the quorum was lost again first, the wait until then is all that is known.
   */
  Spread resumption() {
    DoubleStream.Builder seconds = DoubleStream.builder();
    List<Period> stalls = availability.stalls();
    for (int i = 0; i < stalls.size() && stalls.get(i).untilMillis() != Long.MAX_VALUE; i++) {
      long back = stalls.get(i).untilMillis();
      double lostAgain =
          i + 1 < stalls.size()
              ? (double) stalls.get(i + 1).fromMillis()
              : Double.POSITIVE_INFINITY;
      double resumed =
          history.lines("finalized").stream()
              .filter(line -> History.time(line) >= back && slotStart(line) >= back)
              .mapToDouble(History::time)
              .findFirst()
              .orElse(Double.POSITIVE_INFINITY);
      seconds.add((Math.min(resumed, lostAgain) - back) / 1e3);
    }
    return Spread.of(seconds.build());
  }

  /** One sample for each block and Kestrel node (or each node, if none is) that was following. */
  private Spread slotToFinality(LongPredicate within) {
    boolean anyKestrel =
        history.plan().members().stream().anyMatch(node -> node.client() == Client.KESTREL);
    return Spread.of(
        history.lines("finalized").stream()
            .filter(line -> !anyKestrel || history.node(line).client() == Client.KESTREL)
            .filter(line ->
                line.get("number").asLong() > 0
                    && line.get("sent").asLong() < slotStart(line)
                    && within.test(slotStart(line)))
            .mapToDouble(line -> (History.time(line) - slotStart(line)) / 1e3));
  }

  private long slotStart(JsonNode notice) {
    return history.headers().get(History.hash(notice, "hash")) instanceof Header header
        ? history.params().slotStartMillis(header.slot())
        : 0;
  }
}
