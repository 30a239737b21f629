package lab.run;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.protocol.OperatorError;
import lab.load.Endpoint;
import lab.network.NodeProcess;
import lab.network.RpcClient;
import lab.record.Recorder;
import lab.scenario.Member;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A node of this host, through all its starts and stops, each of which it records. */
public final class LiveNode {
  private final Member member;
  private final Home home;
  private final Endpoint endpoint;
  private final RpcClient noise;
  private final Recorder record;
  private final Watcher watcher;
  private volatile @Nullable NodeProcess process;
  private volatile CompletableFuture<?> exitRecorded = CompletableFuture.completedFuture(null);
  private volatile String exitCause = "unplanned";
  private volatile long signalledMillis;
  private volatile boolean mayExit;

  LiveNode(Site site, Member member, Recorder record, Activities activities, ChainRecord chain) {
    this.member = member;
    this.home = new Home(site, member);
    this.endpoint = Endpoint.of(home.plan());
    this.noise = new RpcClient(home.plan().rpcUri());
    this.record = record;
    this.mayExit = home.isMutant();
    this.watcher = new Watcher(site, member.name(), home, record, activities, chain);
  }

  public Member member() {
    return member;
  }

  public String name() {
    return member.name();
  }

  public Home home() {
    return home;
  }

  /** A second connection, since a duplicate on the wallet's own would get error 1013 (R2.2). */
  RpcClient noise() {
    return noise;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  public Watcher watcher() {
    return watcher;
  }

  public boolean isRunning() {
    return !exitRecorded.isDone();
  }

  boolean hasStarted() {
    return process != null;
  }

  /** Says whether the process that is running now still is, whatever has been started since. */
  BooleanSupplier life() {
    return process instanceof NodeProcess now ? now::isAlive : () -> false;
  }

  /** The process, which must be running: a fault that finds none did not happen. */
  public NodeProcess process() {
    NodeProcess last = process;
    if (last == null || !last.isAlive()) {
      throw new OperatorError(name() + " is not running");
    }
    return last;
  }

  /**
   * @param lost the parts of its disk that were emptied or rolled back since its last start
   */
  public synchronized void start(Collection<String> lost) throws IOException {
    if (isRunning()) {
      throw new OperatorError(name() + " is already running");
    }
    ObjectNode line =
        Recorder.line("start").put("node", name()).put("client", home.client().toString());
    lost.forEach(line.putArray("lost")::add);
    if (!home.plant().isEmpty()) {
      line.put("plant", home.plant());
    }
    record.writeNow(line);
    exitCause = "unplanned";
    NodeProcess started = home.launch("run");
    process = started;
    exitRecorded = started.exit().thenAccept(this::recordExit);
    if (!home.isMutant()) {
      watcher.follow(started);
    }
  }

  public synchronized void stop() {
    end("stop", running -> NodeProcess.stopAll(List.of(running)));
  }

  public synchronized void stopIfRunning() {
    if (process instanceof NodeProcess last && last.isAlive()) {
      stop();
    }
    exitRecorded.join();
  }

  public synchronized void kill() {
    end("kill", NodeProcess::kill);
  }

  /** While this is set, the node may stop by itself without voiding the run. */
  public void expectExit(boolean expected) {
    mayExit = expected;
  }

  @Nullable NodeProcess lastProcess() {
    return process;
  }

  synchronized void shutDown() {
    stopIfRunning();
    endpoint.rpc().close();
    noise.close();
  }

  private void end(String cause, Consumer<NodeProcess> how) {
    NodeProcess running = process();
    exitCause = cause;
    signalledMillis = System.currentTimeMillis();
    how.accept(running);
    exitRecorded.join();
  }

  private void recordExit(int code) {
    String cause = mayExit && exitCause.equals("unplanned") ? "expected" : exitCause;
    ObjectNode line =
        Recorder.line("exit").put("node", name()).put("cause", cause).put("code", code);
    record.writeNow(exitCause.equals("unplanned") ? line : line.put("t", signalledMillis));
    if (cause.equals("unplanned")) {
      record.problem(
          "%s exited by itself with code %d; see %s".formatted(name(), code, home.folder()));
    }
  }
}
