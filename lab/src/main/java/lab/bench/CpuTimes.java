package lab.bench;

import static java.util.Comparator.reverseOrder;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** How long a process and each of its threads had run, at one moment or between two. */
record CpuTimes(long wallNanos, long totalNanos, Map<Path, OfThread> threads) {
  /** The name that a process's first thread is given here. */
  static final String FIRST_THREAD = "main";

  private static final double LEAST_CORES_SHOWN = 0.005;

  /**
   * @param name without its number, so that a pool's threads are summed
   * @param queuedNanos for how long it could have run, and had no core
   */
  record OfThread(String name, long ranNanos, long queuedNanos) {}

  static CpuTimes of(Proc process) throws IOException {
    Map<Path, OfThread> threads = new HashMap<>();
    String pid = Long.toString(process.pid());
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
      for (Path task : tasks) {
        try {
          String name = Files.readString(task.resolve("comm")).replaceFirst("[-#:\\d\\s]*$", "");
          String[] nanos = Files.readString(task.resolve("schedstat")).split(" ", -1);
          threads.put(
              task,
              new OfThread(
                  task.endsWith(pid) ? FIRST_THREAD : name,
                  Long.parseLong(nanos[0]),
                  Long.parseLong(nanos[1])));
        } catch (IOException _) {
          // The thread has just ended. The process's total has its time.
        }
      }
    }
    return new CpuTimes(System.nanoTime(), 1_000_000 * process.cpuMillis(), threads);
  }

  CpuTimes since(CpuTimes start) {
    Map<Path, OfThread> used = new HashMap<>();
    threads.forEach((task, now) -> {
      OfThread then = start.threads.getOrDefault(task, new OfThread(now.name, 0, 0));
      used.put(
          task,
          new OfThread(now.name, now.ranNanos - then.ranNanos, now.queuedNanos - then.queuedNanos));
    });
    return new CpuTimes(wallNanos - start.wallNanos, totalNanos - start.totalNanos, used);
  }

  /** Counts only the time for which the process was let run. */
  CpuTimes without(long stoppedNanos) {
    return new CpuTimes(wallNanos - stoppedNanos, totalNanos, threads);
  }

  double cores() {
    return share(totalNanos);
  }

  double cores(String thread) {
    return share(sum(thread).ranNanos);
  }

  double queuedShare(String thread) {
    return share(sum(thread).queuedNanos);
  }

  /** The busiest first. */
  void listThreads(ObjectNode json) {
    threads.values().stream()
        .map(OfThread::name)
        .distinct()
        .map(name -> Map.entry(name, cores(name)))
        .filter(each -> each.getValue() >= LEAST_CORES_SHOWN)
        .sorted(Map.Entry.comparingByValue(reverseOrder()))
        .forEach(each -> json.put(each.getKey(), each.getValue()));
  }

  private OfThread sum(String name) {
    return threads.values().stream()
        .filter(thread -> thread.name.equals(name))
        .reduce((one, other) ->
            new OfThread(name, one.ranNanos + other.ranNanos, one.queuedNanos + other.queuedNanos))
        .orElseThrow(() -> new IllegalStateException("the node has no thread named " + name));
  }

  private double share(long nanos) {
    return Math.round(1e3 * nanos / wallNanos) / 1e3;
  }
}
