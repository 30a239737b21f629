package lab.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.protocol.wire.Address;
import lab.Folders;
import lab.ledger.Genesis;
import lab.network.Build;
import lab.network.Client;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import lab.network.RpcClient;

/** The one real node of a benchmark that runs in real time, of either client, on its own cores. */
final class SoloNode implements AutoCloseable {
  /**
   * @param settings more lines for its configuration
   * @param javaOptions more flags for Kestrel's JVM
   */
  record Kind(Client client, Build build, Map<String, Object> settings, String javaOptions) {}

  private final NodePlan plan;
  private final NodeProcess process;
  private final RpcClient rpc;

  /** Launches the network, from a folder that has been {@link #install}ed. */
  SoloNode(
      Kind kind,
      Workspace workspace,
      Cores cores,
      List<byte[]> seeds,
      List<Address> peers,
      Timetable timetable)
      throws IOException {
    Map<String, Object> settings = new TreeMap<>();
    settings.put("network.discovery", false);
    settings.put("network.max_peers", Math.max(25, 2 * peers.size()));
    settings.put("test.clock_offset_millis", timetable.clockOffsetMillis());
    settings.putAll(kind.settings);
    Path home = workspace.node();
    plan = MeasuredNode.planOf(kind.client, seeds, peers, settings);
    plan.writeTo(home, home.resolve("genesis.bin"));
    Genesis.declareLaunch(home.resolve("genesis.bin"));
    rpc = new RpcClient(plan.rpcUri());
    process =
        NodeProcess.startUnder(
            List.of("taskset", "-c", cores.measured()),
            kind.build,
            kind.client,
            home,
            Map.of("KESTREL_OPTS", kind.javaOptions),
            "run");
  }

  /** Gives the node the first state, so that it starts at once. */
  static void install(Kind kind, Workspace workspace) throws IOException {
    Path home = workspace.node();
    if (kind.client == Client.KESTREL) {
      workspace.install(home);
      return;
    }
    System.err.println("Ordo is loading the state...");
    Folders.delete(home);
    Path genesis = Files.createDirectories(home).resolve("genesis.bin");
    Files.move(workspace.writeGenesisFile(), genesis);
    MeasuredNode.planOf(kind.client, List.of(), List.of(), Map.of()).writeTo(home, genesis);
    NodeProcess init =
        NodeProcess.startUnder(List.of(), kind.build, kind.client, home, Map.of(), "init");
    if (init.exit().join() != 0) {
      throw new IllegalStateException(
          "Ordo did not load the state:\n" + MeasuredNode.endOf(init.log()));
    }
  }

  RpcClient rpc() {
    return rpc;
  }

  URI rpcUri() {
    return plan.rpcUri();
  }

  Proc proc() {
    return new Proc(process.pid());
  }

  /** The one that runs consensus. */
  String mainThread() {
    return plan.client() == Client.KESTREL ? "consensus" : CpuTimes.FIRST_THREAD;
  }

  /**
   * Waits for slot 0. A node that starts later must first be admitted, which is no steady state.
   */
  void awaitLaunch(Timetable timetable) throws InterruptedException {
    Timetable.sleepUntil(timetable.startOf(0));
    requireAlive();
    if (!rpc.call("tessera_status")
        .handle((status, _) -> status != null && status.path("caughtUp").asBoolean(false))
        .join()) {
      throw new IllegalStateException("the node was not ready at slot 0. Raise --lead-seconds");
    }
  }

  void requireAlive() {
    if (!process.isAlive()) {
      throw new IllegalStateException("the node has exited:\n" + MeasuredNode.endOf(process.log()));
    }
  }

  /** It is asked to stop, so that a profiler writes its file. */
  @Override
  public void close() {
    rpc.close();
    NodeProcess.stopAll(List.of(process));
  }
}
