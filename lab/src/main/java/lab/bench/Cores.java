package lab.bench;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;

/** The lab's cores, shared out. Each part is a list for {@code taskset}. */
record Cores(String measured, String rest, String all) {
  /** The first so many are the measured process's. If that leaves none, the lab shares them. */
  static Cores setAside(int count) throws IOException {
    List<Integer> all = Proc.self().cores();
    if (count > all.size()) {
      throw new IllegalArgumentException("only " + all.size() + " cores are available");
    }
    List<Integer> rest = count == all.size() ? all : all.subList(count, all.size());
    return new Cores(list(all.subList(0, count)), list(rest), list(all));
  }

  /**
   * Moves the lab's threads off the measured cores, and clears its heap of what made the blocks.
   */
  void confineLab() throws IOException, InterruptedException {
    System.gc();
    pin(Proc.self(), rest);
  }

  void releaseLab() throws IOException, InterruptedException {
    pin(Proc.self(), all);
  }

  /** {@code taskset} gives up if a thread ends while it works through them. */
  static void pin(Proc process, String cores) throws IOException, InterruptedException {
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", "-apc", cores, Long.toString(process.pid()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    for (int tries = 0; tries < 10; tries++) {
      if (taskset.start().waitFor() == 0) {
        return;
      }
    }
    throw new IOException("taskset cannot move process " + process.pid() + " to cores " + cores);
  }

  static String list(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(joining(","));
  }
}
