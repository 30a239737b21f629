package lab.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import lab.record.Recorder;
import tools.jackson.databind.node.ObjectNode;

/** Samples what a whole host's cores have done since it started, and how quick one of them is. */
final class MachineUsage {
  private static final Path TICKS = Path.of("/proc/stat");
  private static final int PROBE_TABLE = 1 << 16;
  private static final int PROBE_STEPS = 200_000;

  private final int host;
  private final Recorder record;
  private final int[] table;
  private int position;

  MachineUsage(int host, Recorder record) {
    this.host = host;
    this.record = record;
    RandomGenerator random = RandomGeneratorFactory.getDefault().create(0);
    this.table = random.ints(PROBE_TABLE).toArray();
  }

  void sample() throws IOException {
    // The columns are user, nice, system, idle, iowait, irq, softirq and steal: see proc_stat(5).
    long[] ticks =
        Arrays.stream(Files.readAllLines(TICKS).getFirst().split(" +", -1))
            .skip(1)
            .mapToLong(Long::parseLong)
            .toArray();
    ObjectNode line = Recorder.line("machine").put("host", host).put("probe_micros", probeMicros());
    line.putObject("ticks")
        .put("programs", ticks[0] + ticks[1])
        .put("kernel", ticks[2] + ticks[5] + ticks[6])
        .put("disk", ticks[4])
        .put("stolen", ticks[7])
        .put("idle", ticks[3]);
    record.write(line);
  }

  /** The same work on every host: a chain of reads from a table that fits the second cache. */
  private long probeMicros() {
    long start = System.nanoTime();
    int at = position;
    for (int step = 0; step < PROBE_STEPS; step++) {
      at = table[at & (PROBE_TABLE - 1)] * 31 + step;
    }
    position = at;
    return (System.nanoTime() - start) / 1000;
  }
}
