package lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import tools.jackson.databind.node.ObjectNode;

/** How long a process's threads ran, and how long they waited for a core, as Linux counts them. */
final class ThreadTimes {
  private record Times(long ranMicros, long queuedMicros) {
    static final Times NONE = new Times(0, 0);

    Times plus(Times other) {
      return new Times(ranMicros + other.ranMicros, queuedMicros + other.queuedMicros);
    }

    Times since(Times before) {
      return new Times(ranMicros - before.ranMicros, queuedMicros - before.queuedMicros);
    }
  }

  private Map<Path, Times> last = Map.of();

  /** Since the last sample: microseconds running and queued, for each kind of thread that ran. */
  ObjectNode sample(long pid) throws IOException {
    Map<Path, Times> now = new HashMap<>();
    Map<String, Times> byKind = new TreeMap<>();
    for (Path thread : threadsOf(pid)) {
      try {
        String[] nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        Times times = new Times(Long.parseLong(nanos[0]) / 1000, Long.parseLong(nanos[1]) / 1000);
        Times added = times.since(last.getOrDefault(thread, Times.NONE));
        if (added.ranMicros() > 0) {
          byKind.merge(kind(thread, pid), added, Times::plus);
        }
        now.put(thread, times);
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    last = now;
    ObjectNode json = Json.object();
    byKind.forEach(
        (kind, times) -> json.putArray(kind).add(times.ranMicros()).add(times.queuedMicros()));
    return json;
  }

  private static List<Path> threadsOf(long pid) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      return threads.toList();
    }
  }

  /** The threads of a pool differ only in a number at the end of their names. */
  private static String kind(Path thread, long pid) throws IOException {
    return thread.endsWith(Long.toString(pid))
        ? "main"
        : Files.readString(thread.resolve("comm")).strip().replaceAll("[-#. 0-9]+$", "");
  }
}
