package lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import kestrel.protocol.block.ChainParams;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import lab.Folders;
import lab.network.Client;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@code lab bench member}: what one validator of 600 pays, and how quickly it votes and authors.
 */
@Command(
    name = "member",
    description = {
      "Times one real validator among 599 emulated ones, on the fast preset.",
      "The lab plays its peers, and brings it the payments, blocks and votes of the whole network."
          + " A wrong vote, block or state fails the run. See docs/benchmarks.md."
    },
    showDefaultValues = true,
    sortOptions = false)
final class MemberBench implements Callable<Integer> {
  private static final int MEMBERS = 600;

  /** The others must be a quorum, with room to spare. */
  private static final int MOST_KEYS = 100;

  /** Of a slot. Blocks that are later than this in the median are no longer the load asked for. */
  private static final double MOST_LATENESS = 0.1;

  @Option(names = "--client", description = "kestrel or ordo.")
  private Client client = Client.KESTREL;

  @Option(names = "--rate", description = "Payments a second. A block has a slot's worth.")
  private int rate = 4000;

  @Option(names = "--seconds", description = "How long it measures.")
  private int seconds = 60;

  @Option(names = "--warm-up-seconds", description = "Before that. The rate rises for half of it.")
  private int warmUpSeconds = 30;

  @Option(
      names = "--keys",
      description =
          "The node holds those that author most often. One has two or three turns in a minute,"
              + " so take ten to time authoring.")
  private int keys = 1;

  @Option(names = "--slowdown", description = "How many times slower the node's host is made.")
  private double slowdown = 1;

  @Option(
      names = "--supply",
      description = "mesh: 34 peers, as the spec has it. feed: everything once, from one peer.")
  private Supply supply = Supply.MESH;

  @Option(
      names = "--cores",
      description =
          "The node gets the first so many of the lab's, and the lab the rest. By default all but"
              + " two, up to eight.")
  private @Nullable Integer cores;

  // Gives a report on a crowded machine. Off, since votes that the lab sends late are then timed as
  // the node's. Turn it on to try the benchmark, and never for a figure. It gains no speed. See
  // journal/decisions/speed/two-paths.md.
  @Option(names = "--allow-late", description = "Pass even if the emulation did not keep up.")
  private boolean allowLate;

  @Mixin private SoloOptions options;
  @Mixin private Outputs outputs;

  @Override
  public Integer call() throws InterruptedException {
    return outputs.run(this::run);
  }

  private void run(Path folder, ObjectNode report) throws IOException, InterruptedException {
    Workload workload = options.workload(MEMBERS, 0);
    ChainParams params = workload.genesis().params();
    check(params);
    int nodeCores = cores != null ? cores : Math.clamp(Proc.self().cores().size() - 2, 1, 8);
    Cores shares = Cores.setAside(nodeCores);
    report.put("client", client.toString()).put("supply", supply.toString());
    report.put("seed", options.seed()).put("rate", rate).put("seconds", seconds);
    report.put("slot_millis", params.slotMillis()).put("keys", keys).put("cores_given", nodeCores);

    Workspace workspace = new Workspace(folder);
    report.put("state_bytes", workspace.makeState(workload, StoreOptions.defaults()).stateBytes());
    SoloNode.Kind kind = options.kind(client, nodeCores, Map.of());
    SoloNode.install(kind, workspace);
    long firstSlot = Timetable.slotsIn(warmUpSeconds, params);
    long endSlot = firstSlot + Timetable.slotsIn(seconds, params);
    try (Store store = workspace.openCopy(workspace.base(), StoreOptions.defaults())) {
      Committee committee =
          new Committee(workload, store.genesis()).givingNode(keys, firstSlot, endSlot);
      shares.confineLab();
      Timetable timetable = Timetable.startingIn(options.leadMillis(), params, firstSlot, endSlot);
      var mix =
          workload.traffic(workload.genesis().users(), store.genesis().hash(), options.seed());
      Emulation emulation =
          new Emulation(
              committee,
              timetable,
              supply,
              new PaymentStream(mix, rate, timetable),
              new Conduct(committee, timetable),
              options.seed());
      new MemberRun(emulation, workload, store, report).measure(kind, workspace, shares, slowdown);
    } finally {
      Folders.delete(workspace.scratch());
    }
    Folders.delete(workspace.node().resolve("data"));
    if (!allowLate
        && report.path("emulation_late_p50_ms").asDouble(0) > MOST_LATENESS * params.slotMillis()) {
      throw new IllegalStateException("the emulation did not keep up. Leave the lab more cores");
    }
  }

  private void check(ChainParams params) {
    if (rate < 0 || seconds < 1 || warmUpSeconds < 0 || (cores != null && cores < 1)) {
      throw new IllegalArgumentException("it needs a second and a core, and no count is negative");
    }
    if (keys < 1 || keys > MOST_KEYS || !(slowdown >= 1 && slowdown <= 10)) {
      throw new IllegalArgumentException(
          "--keys is from 1 to " + MOST_KEYS + ", and --slowdown from 1 to 10");
    }
    if (rate * params.slotMillis() > 1000L * params.maxTransactions()) {
      throw new IllegalArgumentException(
          "a block of %d transactions cannot hold a slot's payments. Raise --max-transactions"
              .formatted(params.maxTransactions()));
    }
  }
}
