package lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lab.Folders;
import lab.load.Endpoint;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A node's folder and cores, on which one command runs at a time. Closing deletes its data. */
final class BenchNode implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final long POLL_MILLIS = 100;

  private final NodePlan plan;
  private final Path home;
  private final String cores;
  private final String javaOptions;
  private final Endpoint endpoint;
  private @Nullable NodeProcess process;

  BenchNode(NodePlan plan, Path homes, Path genesis, String cores, String javaOptions)
      throws IOException {
    this.plan = plan;
    this.home = homes.resolve(plan.name());
    this.cores = cores;
    this.javaOptions = javaOptions;
    this.endpoint = Endpoint.of(plan);
    plan.requireFreePorts();
    plan.writeTo(home, genesis);
  }

  NodePlan plan() {
    return plan;
  }

  Endpoint endpoint() {
    return endpoint;
  }

  Path data() {
    return home.resolve("data");
  }

  /** Stops the command before it. */
  NodeProcess start(String... command) {
    stop();
    Map<String, String> environment = Map.of("KESTREL_OPTS", javaOptions);
    process = NodeProcess.startOn(cores, plan.client(), home, environment, command);
    return process;
  }

  void complete(String... command) {
    requireSuccess(start(command));
  }

  void requireSuccess(NodeProcess command) {
    if (command.exit().join() != 0) {
      throw failure("failed");
    }
  }

  JsonNode call(String method, Object... params) {
    return endpoint.rpc().call(method, params).join();
  }

  /** Asks until the node's status satisfies the condition, and gives that status. */
  JsonNode awaitStatus(String what, Predicate<JsonNode> condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (process != null && process.isAlive() && System.nanoTime() < deadlineNanos) {
      JsonNode status = endpoint.rpc().call("tessera_status").exceptionally(_ -> null).join();
      if (status != null && condition.test(status)) {
        return status;
      }
      Thread.sleep(POLL_MILLIS);
    }
    throw failure("did not " + what);
  }

  IllegalStateException failure(String what) {
    return new IllegalStateException(
        "%s %s. With --dir, its log is kept in %s".formatted(plan.name(), what, home));
  }

  void kill() {
    requireNonNull(process).kill();
  }

  Proc proc() {
    return new Proc(requireNonNull(process).pid());
  }

  private void stop() {
    if (process != null) {
      NodeProcess.stopAll(List.of(process));
    }
  }

  @Override
  public void close() throws IOException {
    endpoint.rpc().close();
    stop();
    Folders.delete(data());
  }
}
