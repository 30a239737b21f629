package lab.network;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import lab.Repository;
import lab.hooks.HookedKestrel;
import lab.hooks.KestrelMutants;

/** One run of a node's program. None outlives the lab, however the lab ends. */
public final class NodeProcess {
  /** The environment of nodes that share a machine, so that none sizes itself to all of it. */
  public static final Map<String, String> SHARING =
      Map.of(
          "KESTREL_OPTS",
          System.getenv().getOrDefault("KESTREL_OPTS", "-Xmx1g -XX:ActiveProcessorCount=4"));

  private static final int STOP_SECONDS = 10;

  /** A JVM that records for a start-up cache writes all its classes as it exits. */
  private static final int RECORDING_STOP_SECONDS = 120;

  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");
  private static final Set<NodeProcess> RUNNING = ConcurrentHashMap.newKeySet();

  /** Linux kills a child when the thread that started it ends, so one lasting thread starts all. */
  private static final Executor PARENT =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("parent").daemon().factory());

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAll(RUNNING)));
  }

  private final Process process;
  private final Path log;
  private final int stopSeconds;

  private NodeProcess(Process process, Path log, int stopSeconds) {
    this.stopSeconds = stopSeconds;
    this.process = process;
    this.log = log;
  }

  /** Runs a command of the client, such as {@code run}, on the configuration in this folder. */
  public static NodeProcess start(
      Client client, Path folder, Map<String, String> environment, String... command) {
    return startUnder(List.of(), client, folder, environment, command);
  }

  /** The same, held to some cores, which are listed as {@code taskset} takes them. */
  public static NodeProcess startOn(
      String cores,
      Client client,
      Path folder,
      Map<String, String> environment,
      String... command) {
    return startUnder(List.of("taskset", "-c", cores), client, folder, environment, command);
  }

  /** The same, by way of a program that then becomes the node, as {@code taskset} does. */
  public static NodeProcess startUnder(
      List<String> launcher,
      Client client,
      Path folder,
      Map<String, String> environment,
      String... command) {
    return startUnder(launcher, Build.CURRENT, client, folder, environment, command);
  }

  /** The same, for any build. */
  public static NodeProcess startUnder(
      List<String> launcher,
      Build build,
      Client client,
      Path folder,
      Map<String, String> environment,
      String... command) {
    List<String> line = new ArrayList<>(launcher);
    if (Files.isExecutable(SETPRIV)) {
      line.addAll(List.of(SETPRIV.toString(), "--pdeathsig", "KILL"));
    }
    line.add(build.script(client.toString()).toString());
    line.addAll(List.of(command));
    line.addAll(List.of("--config", folder.resolve("node.toml").toString()));
    Path log = folder.resolve("node.log");
    ProcessBuilder builder =
        Repository.command(line).redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));

    builder.environment().putAll(environment);
    if (List.of(command).equals(List.of("run"))
        && Files.exists(folder.resolve(HookedKestrel.FILE))) {
      builder.environment().put("KESTREL_HOOKS", "1");
      if (Files.exists(folder.resolve(KestrelMutants.FOLDER))) {
        builder
            .environment()
            .put("FIRST_CLASSES", folder.resolve(KestrelMutants.FOLDER).toString());
      }
    }
    boolean records = environment.getOrDefault("KESTREL_OPTS", "").contains("-XX:AOTMode=record");
    Process process = CompletableFuture.supplyAsync(() -> launch(builder), PARENT).join();
    NodeProcess node =
        new NodeProcess(process, log, records ? RECORDING_STOP_SECONDS : STOP_SECONDS);
    RUNNING.add(node);
    node.process.onExit().thenRun(() -> RUNNING.remove(node));
    return node;
  }

  /** Asks all to stop, then kills any that have not. */
  public static void stopAll(Collection<NodeProcess> nodes) {
    List<NodeProcess> stopping = List.copyOf(nodes);
    stopping.forEach(node -> node.process.destroy());
    int seconds = stopping.stream().mapToInt(node -> node.stopSeconds).max().orElse(0);
    CompletableFuture.allOf(
            stopping.stream().map(NodeProcess::exit).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, seconds, SECONDS)
        .join();
    stopping.forEach(NodeProcess::kill);
  }

  public long pid() {
    return process.pid();
  }

  public Path log() {
    return log;
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Completes with the exit code. */
  public CompletableFuture<Integer> exit() {
    return process.onExit().thenApply(Process::exitValue);
  }

  /** Sends a signal such as {@code STOP}, and says whether the process was there to take it. */
  public boolean signal(String name) {
    Process sender = launch(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid()));
    return sender.onExit().join().exitValue() == 0;
  }

  /** SIGKILL, and waits until the process is gone. */
  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  private static Process launch(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
