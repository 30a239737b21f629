package lab.judge;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import lab.load.Spread;
import lab.load.Wait;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The report as one page that needs no other file. */
record Page(History history, Latency latency, JsonNode report) {
  private static final int MAX_POINTS = 400;

  /** A figure, or a small table of them, on one line. */
  static String plain(JsonNode figure) {
    if (figure.isObject()) {
      return figure
          .propertyStream()
          .map(each -> each.getKey() + " " + plain(each.getValue()))
          .collect(joining(", "));
    }
    return figure.isFloatingPointNumber()
        ? String.format(Locale.ROOT, "%.3f", figure.doubleValue())
        : figure.asString(figure.toString());
  }

  String html() {
    String title =
        "%s, seed %s: %s"
            .formatted(
                report.get("scenario").asString(),
                report.get("seed"),
                report.get("passed").asBoolean() ? "passed" : "failed");
    String failures =
        Stream.of("void", "missed", "open_bugs")
            .flatMap(kind -> report.get(kind).valueStream())
            .map(reason -> "<li>" + escape(reason.asString()))
            .collect(joining());
    List<Chart.Mark> marks =
        Period.ofSteps(history).stream()
            .map(turn ->
                new Chart.Mark(
                    escape(turn.name()),
                    history.secondsSinceGenesis(turn.fromMillis()),
                    history.secondsSinceGenesis(turn.untilMillis())))
            .toList();
    double seconds = history.secondsSinceGenesis(history.endMillis());
    return """
    <!doctype html>
    <meta charset="utf-8">
    <title>%1$s</title>
    <style>
      body { font: 15px system-ui, sans-serif; max-width: 960px; margin: 2em auto; padding: 0 1em }
      svg { font-size: 11px; width: 100%% }
      th, td { text-align: left; vertical-align: top; padding: 2px 1em 2px 0 }
    </style>
    <h1>%1$s</h1>
    <ul>%2$s</ul>
    <h2>Finality lag, in blocks</h2>
    %3$s
    <h2>Seconds from submit to finalized, by time of submission</h2>
    %4$s
    %5$s
    """
        .formatted(
            escape(title),
            failures,
            new Chart(seconds, List.of(lag())).svg(marks),
            new Chart(seconds, waits()).svg(marks),
            tables());
  }

  private Chart.Line lag() {
    List<Chart.Point> points = new ArrayList<>();
    Happenings.lag(history)
        .forEach((millis, blocks) -> {
          double at = history.secondsSinceGenesis(millis);
          points.add(new Chart.Point(at, points.isEmpty() ? 0 : points.getLast().value()));
          points.add(new Chart.Point(at, blocks));
        });
    return new Chart.Line("best head less best finalized", "#1c7ed6", points);
  }

  private List<Chart.Line> waits() {
    long genesisMillis = history.params().genesisMillis();
    long slotMillis = history.params().slotMillis();
    long bucket =
        slotMillis * (1 + (history.endMillis() - genesisMillis) / slotMillis / MAX_POINTS);
    List<Chart.Point> medians = new ArrayList<>();
    List<Chart.Point> tails = new ArrayList<>();
    new TreeMap<>(
            latency.waits().stream()
                .collect(groupingBy(wait -> (wait.intendedMillis() - genesisMillis) / bucket)))
        .forEach((index, waits) -> {
          Spread spread = Spread.of(waits.stream().mapToDouble(Wait::seconds));
          medians.add(new Chart.Point((index + 0.5) * bucket / 1e3, spread.p50()));
          tails.add(new Chart.Point((index + 0.5) * bucket / 1e3, spread.p99()));
        });
    return List.of(
        new Chart.Line("p50", "#1c7ed6", medians), new Chart.Line("p99", "#ae3ec9", tails));
  }

  private String tables() {
    ObjectNode checks = Json.object();
    for (JsonNode check : report.get("checks")) {
      checks.put(
          check.get("name").asString(),
          "%s: %s %s"
              .formatted(
                  check.get("verdict").asString(),
                  check.path("evidence"),
                  check.path("unit").asString("")));
    }
    ObjectNode run = (ObjectNode) report.deepCopy();
    List<String> apart = List.of("stages_s", "windows", "kestrel", "ordo");
    run.remove(apart).remove(List.of("void", "missed", "open_bugs", "checks", "nodes"));
    return table("the run", run)
        + table("promises", checks)
        + apart.stream().map(name -> table(name, report.get(name))).collect(joining());
  }

  private static String table(String title, JsonNode figures) {
    return "<h2>" + title + "</h2>" + cell(figures) + "\n";
  }

  private static String cell(JsonNode figure) {
    if (!figure.isObject()
        || (figure.size() <= 4 && figure.valueStream().allMatch(JsonNode::isNumber))) {
      return escape(plain(figure));
    }
    return figure
        .propertyStream()
        .map(each -> "<tr><th>" + escape(each.getKey()) + "<td>" + cell(each.getValue()))
        .collect(joining("", "<table>", "</table>"));
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
