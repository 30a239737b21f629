package lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import lab.network.NodeProcess;
import tools.jackson.databind.node.ObjectNode;

/**
 * One node's way from an empty folder to the head. Rates are over the whole life of each process,
 * and count only the bytes that each reported at a checkpoint, so the kill's loss lowers them.
 */
final class MeasuredJoin {
  private static final Pattern FETCHED =
      Pattern.compile("Fetched [\\d,]+ pairs, ([\\d,]+) MB \\(([\\d,]+) MB with proofs\\)");
  private static final Pattern PIVOT = Pattern.compile("(?:Fetching|Resuming) the state of (.*)");
  private static final long POLL_MILLIS = 50;
  private static final int POLLS_PER_LOOK = 10;

  private final BenchNode node;
  private final ServingChain chain;
  private final ObjectNode report;
  private double seconds;
  private Duration processorTime = Duration.ZERO;
  private long bareMb;
  private long receivedMb;
  private long peakBytes;
  private String log = "";

  MeasuredJoin(BenchNode node, ServingChain chain, ObjectNode report) {
    this.node = node;
    this.chain = chain;
    this.report = report;
  }

  void fetch(long killAtBytes, Duration pause, Duration killEvery)
      throws IOException, InterruptedException {
    chain.timeFinality("before", report);
    System.err.println("Joining...");
    int kills = join(_ -> Workspace.size(node.data()) >= killAtBytes) ? 1 : 0;
    Thread.sleep(pause);
    while (kills > 0 && join(age -> killEvery.isPositive() && age.compareTo(killEvery) > 0)) {
      kills++;
    }
    report.put("kills", kills);
    chain.timeFinality("while_serving", report);
    report.put(
        "pivots", PIVOT.matcher(log).results().map(each -> each.group(1)).distinct().count());
    report.put("join_seconds", seconds).put("bare_mb", bareMb).put("received_mb", receivedMb);
    report.put("bare_mb_per_s", bareMb / seconds).put("received_mb_per_s", receivedMb / seconds);
    report.put("processor_seconds", processorTime.toMillis() / 1e3);
    report.put("peak_resident_bytes", peakBytes).put("disk_bytes", Workspace.size(node.data()));
  }

  /**
   * Runs the command to its end, or until it is time to kill it, and says whether it was killed.
   */
  private boolean join(Predicate<Duration> killNow) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    NodeProcess process = node.start("join", "--from-genesis");
    boolean killed = false;
    Duration used = Duration.ZERO;
    for (int polls = 1; process.isAlive(); polls++) {
      notePeakMemory(process);
      used =
          ProcessHandle.of(process.pid())
              .flatMap(own -> own.info().totalCpuDuration())
              .orElse(used);
      killed =
          polls % POLLS_PER_LOOK == 0
              && killNow.test(Duration.ofNanos(System.nanoTime() - startNanos));
      if (killed) {
        process.kill();
      } else {
        Thread.sleep(POLL_MILLIS);
      }
    }
    seconds += Timings.millisSince(startNanos) / 1000;
    processorTime = processorTime.plus(used);
    if (!killed) {
      node.requireSuccess(process);
    }
    int earlier = log.length();
    log = Files.readString(process.log());
    List<MatchResult> lines = FETCHED.matcher(log.substring(earlier)).results().toList();
    if (!lines.isEmpty()) {
      bareMb += Long.parseLong(lines.getLast().group(1).replace(",", ""));
      receivedMb += Long.parseLong(lines.getLast().group(2).replace(",", ""));
    }
    return killed;
  }

  private void notePeakMemory(NodeProcess process) {
    try {
      peakBytes = Math.max(peakBytes, new Proc(process.pid()).peakResidentBytes());
    } catch (IOException ended) {
      // The last look, a moment ago, stands.
    }
  }

  /** The node must finalize a block that did not exist when it started, and read as others do. */
  void catchUpAndCheck(Workload workload) throws InterruptedException {
    System.err.println("Catching up...");
    double catchUpSeconds = chain.timeCatchingUp(node);
    report.put("catch_up_seconds", catchUpSeconds).put("total_seconds", seconds + catchUpSeconds);
    chain.requireAgreement(node, workload);
    report.put("reads_checked", ServingChain.READS);
  }
}
