package lab.judge;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import lab.scenario.Member;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import lab.scenario.Step;
import tools.jackson.databind.JsonNode;

/** Finds the reasons why a run shows nothing, chiefly faults that did not happen. */
final class Voiding {
  /** How far a fault done from outside may be from its stated time. */
  private static final long EXTERNAL_SLACK_MILLIS = 30_000;

  private final History history;
  private final Plan plan;
  private final LostHosts lost;
  private final List<String> reasons = new ArrayList<>();

  private Voiding(History history) {
    this.history = history;
    this.plan = history.plan();
    this.lost = LostHosts.of(history);
  }

  static List<String> reasons(History history) {
    Voiding voiding = new Voiding(history);
    history.lines("problem").forEach(line -> voiding.reasons.add(line.get("text").asString()));
    voiding.checkHosts();
    history.plan().scenario().steps().forEach(voiding::checkTaken);
    history.plan().scenario().steps("power-cut").forEach(voiding::checkPowerCut);
    voiding.checkPartitions();
    voiding.checkChain();
    return voiding.reasons;
  }

  private void checkHosts() {
    if (!lost.areAllowed()) {
      reasons.add("hosts " + lost.hosts() + " did not record to the end");
    }
  }

  private void checkTaken(Step step) {
    long due = (long) (plan.hosts() - lost.hosts().size()) * step.times() * (step.lasts() ? 2 : 1);
    long done =
        linesOf(step).filter(line -> !lost.hosts().contains(line.path("host").asInt(0))).count();
    if (done < due) {
      reasons.add(
          "step %s was not taken in full: %d of its %d beginnings and ends happened"
              .formatted(step.name(), done, due));
    }
  }

  private void checkPowerCut(Step step) {
    for (int turn = 0; turn < step.times(); turn++) {
      int number = turn;
      long due =
          linesOf(step)
              .filter(line -> line.get("turn").asInt() == number)
              .mapToLong(History::time)
              .min()
              .orElse(0);
      Set<String> cut =
          history.lines("exit").stream()
              .filter(line ->
                  line.get("cause").asString().equals("power")
                      && Math.abs(History.time(line) - due) < EXTERNAL_SLACK_MILLIS)
              .map(line -> line.get("node").asString())
              .collect(toSet());
      if (!plan.targetOf(step, turn).stream().map(Member::name).allMatch(cut::contains)) {
        reasons.add(
            "turn %d of step %s did not cut the power of all its nodes"
                .formatted(turn, step.name()));
      }
    }
  }

  /** No block that is new in the middle half of a cut may become a head on two sides within it. */
  private void checkPartitions() {
    List<JsonNode> cuts = history.lines("partition");
    for (int i = 0; i < cuts.size(); i++) {
      JsonNode cut = cuts.get(i);
      long until = i + 1 < cuts.size() ? History.time(cuts.get(i + 1)) : history.endMillis();
      long quarter = (until - History.time(cut)) / 4;
      Period middle =
          new Period(cut.get("name").asString(), History.time(cut) + quarter, until - quarter);
      if (!cut.get("one_way").asBoolean() && leaks(Availability.sides(cut), middle)) {
        reasons.add("blocks crossed the partition of step " + middle.name());
      }
    }
  }

  private boolean leaks(List<Set<String>> sides, Period period) {
    // Nodes on no side carry blocks across, as they are meant to.
    if (sides.stream().mapToInt(Set::size).sum() < plan.members().size()) {
      return false;
    }
    Map<Hash, Set<String>> firstSide = new HashMap<>();
    for (JsonNode line : history.lines("head")) {
      Hash block = History.hash(line, "hash");
      if (period.holds(History.time(line)) && period.holds(history.firstSeen(block))) {
        String node = line.get("node").asString();
        Set<String> side =
            firstSide.computeIfAbsent(
                block,
                _ -> sides.stream().filter(each -> each.contains(node)).findFirst().orElseThrow());
        if (!side.contains(node)) {
          return true;
        }
      }
    }
    return false;
  }

  private void checkChain() {
    Scenario scenario = plan.scenario();
    long scheduled = scenario.steps("upgrade").count();
    if (Happenings.upgrades(history).size() < scheduled) {
      reasons.add("not all of the " + scheduled + " upgrades were enacted, on any fork");
    }
    if (Stream.concat(scenario.steps("bond"), scenario.steps("unbond")).findAny().isPresent()
        && history.headers().values().stream()
            .noneMatch(block -> block.number() > 0 && block.announcement() != null)) {
      reasons.add("stakes changed, but no new set was elected");
    }
  }

  private Stream<JsonNode> linesOf(Step step) {
    return history.lines("step").stream()
        .filter(line -> line.get("name").asString().equals(step.name()));
  }
}
