package lab;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import kestrel.conformance.Json;
import kestrel.protocol.OperatorError;
import lab.judge.Judge;
import lab.network.Build;
import lab.record.FailedRuns;
import lab.record.Lines;
import lab.record.RunInfo;
import lab.run.Action;
import lab.run.Host;
import lab.run.Site;
import lab.run.Venue;
import lab.run.actions.Actions;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import lab.scenario.ScenarioFile;
import lab.scenario.Step;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "run",
    description = "Runs a scenario on real processes and judges its record. See docs/scenarios.md.",
    showDefaultValues = true,
    sortOptions = false)
final class RunCommand implements Callable<Integer> {
  private static final long MAX_LEAD_MILLIS = 600_000;

  @Parameters(paramLabel = "SCENARIO", description = "A TOML file, such as those in lab/scenarios.")
  private Path file;

  @Option(
      names = "--seed",
      converter = AnySeed.class,
      description = "Decides the keys, the traffic and the faults.")
  private long seed = 1;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Overrides a key of the file.")
  private List<String> overrides = new ArrayList<>();

  @Option(names = "--report", paramLabel = "FILE", description = "Writes the report, as JSON.")
  private @Nullable Path report;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "For the nodes' data. Default: runs/NAME-SEED.")
  private @Nullable Path folder;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "For the record. Default: out, in --dir.")
  private @Nullable Path out;

  @Option(
      names = "--port",
      description = "The first port. One machine uses seven; several use three a node.")
  private int port = 12_100;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "All hosts of a run on several machines.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--host-index", paramLabel = "I", description = "Which of them this is, from 0.")
  private int host = 0;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_MS",
      description = "When slot 0 starts, with --hosts.")
  private @Nullable Long startMillis;

  @Option(names = "--dry-run", description = "Only checks the scenario, and lists its nodes.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode tree = ScenarioFile.read(file, overrides);
    Scenario scenario = Scenario.of(tree);
    Map<String, Action> actions = Actions.of(scenario);
    Plan plan = new Plan(scenario, seed, Math.max(1, hosts.size()));
    if (dryRun) {
      plan.members()
          .forEach(node ->
              System.out.printf(
                  "%-20s %-8s host %d %s%n",
                  node.name(), node.client(), node.host(), node.region()));
      System.out.printf(
          "Bodies are kept on hosts %s, and votes on %s.%n", plan.bodyHosts(), plan.voteHosts());
      return 0;
    }
    buildCommits(scenario, actions);
    Path data =
        Files.createDirectories(
                folder != null ? folder : Repository.path("runs", scenario.name() + "-" + seed))
            .toAbsolutePath();
    if (hosts.isEmpty()) {
      FailedRuns.setAside(data)
          .ifPresent(
              kept -> System.out.println("The last run here did not pass. It is kept in " + kept));
    }
    Path record =
        Files.createDirectories(out != null ? out : data.resolve(FailedRuns.RECORD))
            .toAbsolutePath();
    if (!hosts.isEmpty()) {
      runShare(tree, plan, actions, data, record);
      return 0;
    }
    runAll(tree, plan, actions, data, record);
    return new Judge(List.of(record), data.resolve(FailedRuns.JUDGED)).judge(report) ? 0 : 1;
  }

  private static void buildCommits(Scenario scenario, Map<String, Action> actions)
      throws IOException {
    Set<Build> builds = new HashSet<>(List.of(scenario.chain().build()));
    scenario.groups().forEach(group -> builds.add(group.build()));
    actions.values().forEach(action -> builds.addAll(action.builds()));
    for (Build build : builds) {
      build.ensure();
    }
  }

  private void runShare(
      JsonNode tree, Plan plan, Map<String, Action> actions, Path data, Path record)
      throws IOException, InterruptedException {
    if (startMillis == null || host < 0 || host >= hosts.size()) {
      throw new OperatorError("--hosts needs --start-at, and a --host-index below their number");
    }
    if (plan.scenario().steps("partition").anyMatch(step -> !step.external())) {
      throw new OperatorError(
          "the lab cannot cut hosts apart; do that from outside, and mark the step external");
    }
    RunInfo info = new RunInfo(tree, seed, hosts, startMillis);
    Path described = record.resolve(RunInfo.FILE);
    if (Lines.files(record).isEmpty()) {
      Json.write(described, info);
    } else if (Json.read(described, RunInfo.class).genesisMillis() != info.genesisMillis()) {
      throw new OperatorError(record + " holds the record of another run. Choose another --out.");
    }
    try (Host share =
        new Host(
            new Site(
                plan, new Venue.Hosts(hosts, port), host, data, record, info.genesisMillis()))) {
      share.startNodes(actions);
      share.run(actions);
    }
    System.out.printf("Done. Gather %s from every host, and give them to `lab judge`.%n", record);
  }

  private void runAll(JsonNode tree, Plan plan, Map<String, Action> actions, Path data, Path record)
      throws IOException, InterruptedException {
    Scenario scenario = plan.scenario();
    if (scenario.steps().stream().anyMatch(Step::external)) {
      throw new OperatorError("this scenario has external steps, so it needs --hosts");
    }
    boolean relayed =
        !scenario.links().isEmpty() || scenario.steps("partition").findAny().isPresent();
    for (long lead = Host.leadMillis(plan); lead < MAX_LEAD_MILLIS; lead *= 2) {
      for (Path earlier : Lines.files(record)) {
        Files.delete(earlier);
      }
      RunInfo info =
          new RunInfo(tree, seed, List.of("localhost"), System.currentTimeMillis() + lead);
      Json.write(record.resolve(RunInfo.FILE), info);
      System.out.printf(
          "Starting %s with seed %d: %d nodes in %s%n",
          scenario.name(), seed, plan.members().size(), data);
      try (Venue venue = Venue.OneMachine.reserve(plan.members().size(), port, relayed);
          Host all = new Host(new Site(plan, venue, 0, data, record, info.genesisMillis()))) {
        all.startNodes(actions);
        if (all.startedInTime()) {
          all.run(actions);
          return;
        }
      }
      System.out.println("The nodes were slow to start; trying again with a later genesis.");
    }
    throw new OperatorError("this machine is too busy to start that many nodes");
  }
}
