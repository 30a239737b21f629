package lab.judge;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.protocol.OperatorError;
import lab.Folders;
import lab.network.Client;
import lab.record.Lines;
import lab.record.RunInfo;
import lab.run.Activities;
import lab.scenario.Member;
import lab.scenario.Pass;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import lab.scenario.Step;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Merges records into a folder, and leaves the reports beside them. */
public final class Judge {
  private static final int MAX_DEPTH = 4;

  private final List<Path> hostFolders = new ArrayList<>();
  private final Path out;
  private final RunInfo info;
  private final Plan plan;

  public Judge(List<Path> folders, Path out) throws IOException {
    this.out = out;
    for (Path folder : folders) {
      try (Stream<Path> found =
          Files.find(folder, MAX_DEPTH, (path, _) -> path.endsWith(RunInfo.FILE))) {
        found.map(Path::getParent).forEach(hostFolders::add);
      }
    }
    Set<RunInfo> runs =
        hostFolders.stream()
            .map(folder -> Json.read(folder.resolve(RunInfo.FILE), RunInfo.class))
            .collect(toSet());
    if (runs.size() != 1) {
      throw new OperatorError(
          "these folders hold the records of " + runs.size() + " runs, not of one");
    }
    this.info = runs.iterator().next();
    this.plan = info.plan();
  }

  /** Returns whether the run passed. */
  public boolean judge(@Nullable Path copy) throws IOException, InterruptedException {
    Path record = out.resolve("record");
    System.out.printf("Merging the records of %d hosts into %s%n", hostFolders.size(), record);
    History history = merge(record);
    Availability availability = new Availability(history);
    Latency latency = new Latency(history, availability);
    ObjectNode figures = measure(history, availability, latency);
    ObjectNode report = verdict(history, figures, Checker.check(plan, record));
    Path page = out.resolve("report.html");
    Json.write(out.resolve("report.json"), report);
    Files.writeString(page, new Page(history, latency, report).html());
    if (copy != null) {
      Json.write(copy, report);
    }
    summarize(report, page);
    if (!report.get("passed").asBoolean()) {
      System.out.println("Its record is kept in " + record);
    }
    return report.get("passed").asBoolean();
  }

  private History merge(Path record) throws IOException, InterruptedException {
    if (Files.exists(record.resolve("genesis.bin"))) {
      Folders.delete(record);
    }
    Files.createDirectories(record);
    History history =
        new History(plan, plan.writeGenesis(record.resolve("genesis.bin"), info.genesisMillis()));
    // A host's folder may have been fetched twice; the longer copy of a file is the later.
    Map<Path, Path> files = new HashMap<>();
    for (Path folder : hostFolders) {
      for (Path file : Lines.files(folder)) {
        files.merge(
            file.getFileName(),
            file,
            (one, other) -> one.toFile().length() >= other.toFile().length() ? one : other);
      }
    }
    Activities.onAll(
        files.values(),
        file -> {
          Path copy = Files.copy(file, record.resolve(file.getFileName()));
          Lines.read(copy, line -> history.add(Json.parse(line)));
        });
    history.sort();
    LostHosts.of(history).addFaults(record);
    return history;
  }

  private ObjectNode measure(History history, Availability availability, Latency latency) {
    long genesisMillis = info.genesisMillis();
    long loadEnd =
        history.lines("load_end").stream()
            .mapToLong(History::time)
            .min()
            .orElse(history.endMillis());
    Period measured =
        new Period("run", genesisMillis + plan.scenario().periods().warmup(), loadEnd);
    ObjectNode figures = latency.during(List.of(measured));
    figures.set("resumption_s", Latency.json(latency.resumption()));
    figures.set("transactions", Happenings.transactions(history));
    figures.set(
        "chain",
        Happenings.chain(history)
            .put("longest_pause_slots", Happenings.longestPause(history, measured)));
    ObjectNode steps = figures.putObject("steps").setAll(Happenings.steps(history));
    // So that a scenario can demand that what a step waits for never happens.
    for (Step step : plan.scenario().steps()) {
      steps
          .withObjectProperty(step.name())
          .withObjectProperty("waited_s")
          .putIfAbsent("count", steps.numberNode(0));
    }
    Fees fees = new Fees(history, latency);
    figures.set("price", fees.ofPrice()).set("streams", fees.ofStreams(loadEnd));

    ObjectNode windows = figures.putObject("windows");
    Phases phases = new Phases(history);
    for (Scenario.Window window : plan.scenario().windows()) {
      Period period =
          new Period(
              window.name(),
              genesisMillis + window.fromMillis(),
              Math.min(loadEnd, genesisMillis + window.untilMillis()));
      ObjectNode during = latency.during(List.of(period));
      during.put("throughput_per_s", Happenings.throughput(history, period));
      ObjectNode used = Resources.byNode(history, period);
      ObjectNode byValidators =
          used.deepCopy()
              .retain(
                  plan.members().stream()
                      .filter(node -> !node.secrets().isEmpty())
                      .map(Member::name)
                      .toList());
      for (Client client : Client.values()) {
        during.set(client.toString(), Resources.ofClient(used, client));
        during
            .withObjectProperty("validators")
            .set(
                client.toString(),
                Resources.ofClient(byValidators, client)
                    .set("threads", Machines.threads(history, period, client)));
      }
      during.set("nodes", used);
      during.set("phases", phases.during(period));
      during.set("hosts", Machines.hosts(history, period));
      windows.set(window.name(), during);
    }
    Map<String, List<Period>> turns =
        Period.ofSteps(history).stream().collect(groupingBy(Period::name));
    plan.scenario().steps().stream()
        .filter(Step::lasts)
        .forEach(step ->
            windows.set(
                step.name(),
                latency.duringTurns(
                    turns.getOrDefault(step.name(), List.of()), step.aftermathMillis())));

    Duties duties = new Duties(history, availability, measured);
    ObjectNode nodes = Resources.byNode(history, measured);
    for (Client client : Client.values()) {
      figures.set(
          client.toString(),
          Resources.ofClient(nodes, client)
              .setAll(duties.of(client.toString()))
              .setAll(Happenings.of(history, client)));
    }
    plan.members()
        .forEach(node -> nodes.withObjectProperty(node.name()).setAll(duties.of(node.name())));
    return figures.set("nodes", nodes);
  }

  private ObjectNode verdict(History history, ObjectNode figures, JsonNode checks) {
    List<String> voiding = new ArrayList<>(Voiding.reasons(history));
    if (checks.isMissingNode()) {
      voiding.add("the history checker made no report");
    }
    List<String> missed =
        Stream.concat(
                history.lines("miss").stream().map(line -> line.get("text").asString()),
                plan.scenario().pass().bounds().stream()
                    .flatMap(bound -> miss(bound, figures).stream()))
            .toList();
    ObjectNode report =
        Json.object()
            .put("scenario", plan.scenario().name())
            .put("seed", info.seed())
            .put(
                "passed",
                voiding.isEmpty() && missed.isEmpty() && checks.path("passed").asBoolean(false))
            .put("violations", checks.path("violations").asInt(0))
            .put("processes", plan.members().size())
            .put("hosts", plan.hosts())
            .set("finality_p99_s", figures.get("latency_s").get("p99"));
    LostHosts.of(history).hosts().forEach(report.putArray("lost_hosts")::add);
    report.putArray("open_bugs").addAll(checks.path("open_bugs").valueStream().toList());
    voiding.forEach(report.putArray("void")::add);
    missed.forEach(report.putArray("missed")::add);
    return report.setAll(figures).set("checks", checks.get("checks"));
  }

  private static Optional<String> miss(Pass.Bound bound, JsonNode figures) {
    JsonNode figure = figures.at("/" + bound.figure().replace('.', '/'));
    if (!figure.isNumber()) {
      return Optional.of(bound.figure() + " was not measured");
    }
    double value = figure.doubleValue();
    if (value >= bound.least() && value <= bound.most()) {
      return Optional.empty();
    }
    String limit = value < bound.least() ? "below " + bound.least() : "above " + bound.most();
    return Optional.of("%s is %s, which is %s".formatted(bound.figure(), value, limit));
  }

  private static void summarize(JsonNode report, Path page) {
    for (String figure :
        List.of("latency_s", "slot_to_finality_s", "resumption_s", "transactions", "chain")) {
      System.out.printf("%-19s %s%n", figure, Page.plain(report.get(figure)));
    }
    report.get("void").forEach(reason -> System.out.println("Void: " + reason.asString()));
    report
        .get("open_bugs")
        .forEach(bug -> System.out.println("An open bug broke a promise: " + bug.asString()));
    report.get("missed").forEach(bound -> System.out.println("Missed: " + bound.asString()));
    System.out.printf(
        "%s %s with seed %s: %s violations. See %s%n",
        report.get("scenario").asString(),
        report.get("passed").asBoolean() ? "passed" : "FAILED",
        report.get("seed"),
        report.get("violations"),
        page);
  }
}
