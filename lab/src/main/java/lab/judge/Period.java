package lab.judge;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** A named part of a run, in Unix milliseconds. */
record Period(String name, long fromMillis, long untilMillis) {
  /** Each turn of each step, from its beginning on the first host to its end on the last. */
  static List<Period> ofSteps(History history) {
    Map<String, Period> turns = new LinkedHashMap<>();
    for (JsonNode line : history.lines("step")) {
      String name = line.get("name").asString();
      long millis = History.time(line);
      turns.merge(
          name + " " + line.get("turn"),
          new Period(name, millis, millis),
          (first, _) -> new Period(name, first.fromMillis(), millis));
    }
    return List.copyOf(turns.values());
  }

  Period longerBy(long millis) {
    return new Period(name, fromMillis, untilMillis + millis);
  }

  boolean holds(long millis) {
    return millis >= fromMillis && millis < untilMillis;
  }

  boolean overlaps(long from, long until) {
    return from < untilMillis && until > fromMillis;
  }
}
