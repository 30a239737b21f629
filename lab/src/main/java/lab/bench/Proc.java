package lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** What Linux tells of a process. */
record Proc(long pid) {
  static Proc self() {
    return new Proc(ProcessHandle.current().pid());
  }

  long peakResidentBytes() throws IOException {
    return memoryBytes("VmHWM");
  }

  long residentBytes() throws IOException {
    return memoryBytes("VmRSS");
  }

  private long memoryBytes(String name) throws IOException {
    return 1024 * Long.parseLong(field("status", name).replace(" kB", ""));
  }

  long diskBytesRead() throws IOException {
    return Long.parseLong(field("io", "read_bytes"));
  }

  long diskBytesWritten() throws IOException {
    return Long.parseLong(field("io", "write_bytes"));
  }

  /** The cores that it may use. */
  List<Integer> cores() throws IOException {
    return Arrays.stream(field("status", "Cpus_allowed_list").split(","))
        .map(range -> Arrays.stream(range.split("-")).mapToInt(Integer::parseInt).toArray())
        .flatMapToInt(ends -> IntStream.rangeClosed(ends[0], ends[ends.length - 1]))
        .boxed()
        .toList();
  }

  boolean isStopped() throws IOException {
    return field("status", "State").startsWith("T");
  }

  long cpuMillis() {
    return ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toMillis();
  }

  private String field(String file, String name) throws IOException {
    Path path = Path.of("/proc", Long.toString(pid), file);
    for (String line : Files.readAllLines(path)) {
      if (line.startsWith(name + ":")) {
        return line.substring(name.length() + 1).strip();
      }
    }
    throw new IOException(path + " has no " + name);
  }
}
