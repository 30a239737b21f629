package lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What Linux tells of a process. */
record Proc(long pid) {
  static Proc self() {
    return new Proc(ProcessHandle.current().pid());
  }

  long peakResidentBytes() throws IOException {
    return 1024 * Long.parseLong(field("status", "VmHWM").replace(" kB", ""));
  }

  long diskBytesRead() throws IOException {
    return Long.parseLong(field("io", "read_bytes"));
  }

  long diskBytesWritten() throws IOException {
    return Long.parseLong(field("io", "write_bytes"));
  }

  /** The last so many of the cores that it may use, as a list for {@code taskset}. */
  String lastCores(int count) throws IOException {
    List<String> allowed =
        Arrays.stream(field("status", "Cpus_allowed_list").split(","))
            .map(range -> Arrays.stream(range.split("-")).mapToInt(Integer::parseInt).toArray())
            .flatMapToInt(ends -> IntStream.rangeClosed(ends[0], ends[ends.length - 1]))
            .mapToObj(Integer::toString)
            .toList();
    if (count > allowed.size()) {
      throw new IllegalArgumentException("only " + allowed.size() + " cores are available");
    }
    return allowed.stream().skip(allowed.size() - count).collect(Collectors.joining(","));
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
