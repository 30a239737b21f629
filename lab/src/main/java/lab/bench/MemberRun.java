package lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.random.RandomGenerator;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.sandbox.SandboxThread;
import kestrel.store.Store;
import kestrel.trie.State;
import kestrel.wallet.StorageItem;
import lab.ledger.Accounts;
import me.tongfei.progressbar.ProgressBar;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs the node and the emulated network side by side, and fills in the report. */
record MemberRun(Emulation emulation, Workload workload, Store store, ObjectNode report) {
  private static final int ACCOUNTS_CHECKED = 200;
  private static final long POLL_MILLIS = 100;

  private interface Work {
    void run() throws InterruptedException;
  }

  private record Sample(CpuTimes node, CpuTimes lab, long stoppedNanos, long writtenBytes) {
    static Sample of(SoloNode node, Slowdown slowdown) throws IOException {
      return new Sample(
          CpuTimes.of(node.proc()),
          CpuTimes.of(Proc.self()),
          slowdown.stoppedNanos(),
          node.proc().diskBytesWritten());
    }
  }

  void measure(SoloNode.Kind kind, Workspace workspace, Cores cores, double factor)
      throws IOException, InterruptedException {
    Committee committee = emulation.committee();
    Timetable timetable = emulation.timetable();
    EmulatedChain chain = new EmulatedChain(emulation, store);
    List<Thread> threads = new ArrayList<>();
    try (Neighbours peers = new Neighbours(emulation, new Library(committee, List.of(chain)));
        SoloNode node =
            new SoloNode(
                kind, workspace, cores, committee.nodeSecrets(), peers.addresses(), timetable)) {
      threads.add(start(Thread.ofPlatform().name("payments").factory(), emulation.payments()::run));
      Thread playing = start(SandboxThread.factory("chain"), () -> chain.run(peers));
      threads.add(playing);
      node.awaitLaunch(timetable);
      // The warm-up's first half is at full speed, in place of the minutes that a slow host has
      // had.
      watch(node, "Warming up", 0, timetable.firstSlot() / 2);
      try (Slowdown slowdown = new Slowdown(node.proc().pid(), factor)) {
        watch(node, "Warming up", timetable.firstSlot() / 2, timetable.firstSlot());
        Sample before = Sample.of(node, slowdown);
        watch(node, "Measuring", timetable.firstSlot(), timetable.endSlot());
        reportCosts(node, before, Sample.of(node, slowdown));
      }
      report.put("peers", peers.connected());
      do {
        requireSound(node);
      } while (!playing.join(Duration.ofMillis(POLL_MILLIS)));
      requireSound(node);
      emulation.conduct().report(report);
      chain.report(report);
      emulation.conduct().requireValidTargets();
      checkState(node);
      if (report.get("peers").asInt() < emulation.supply().peers) {
        throw new IllegalStateException("the node did not keep all its peers");
      }
    } finally {
      for (Thread thread : threads) {
        thread.interrupt();
        thread.join();
      }
    }
  }

  private Thread start(ThreadFactory factory, Work work) {
    Thread thread =
        factory.newThread(() -> {
          try {
            work.run();
          } catch (InterruptedException _) {
            // The run has failed elsewhere.
          } catch (RuntimeException e) {
            emulation.conduct().fail(e);
          }
        });
    thread.start();
    return thread;
  }

  private void watch(SoloNode node, String task, long fromSlot, long untilSlot)
      throws InterruptedException {
    try (ProgressBar bar = Progress.of(task, untilSlot - fromSlot)) {
      for (long slot = fromSlot + 1; slot <= untilSlot; slot++) {
        Timetable.sleepUntil(emulation.timetable().startOf(slot));
        requireSound(node);
        bar.step();
      }
    }
  }

  private void requireSound(SoloNode node) {
    emulation.conduct().throwIfFailed();
    node.requireAlive();
  }

  /** Cores are those of the slower host, on which the same work takes that much longer. */
  private void reportCosts(SoloNode node, Sample before, Sample after) throws IOException {
    CpuTimes whole = after.node.since(before.node);
    CpuTimes used = whole.without(after.stoppedNanos - before.stoppedNanos);
    report.put("slowdown", (double) whole.wallNanos() / used.wallNanos());
    report.put("cores", used.cores());
    report.put("main_thread_cores", used.cores(node.mainThread()));
    report.put("main_thread_queued_share", used.queuedShare(node.mainThread()));
    used.listThreads(report.putObject("thread_cores"));
    double payments = report.get("rate").asDouble() * emulation.timetable().measuredSeconds();
    if (payments > 0) {
      report.put("cpu_us_per_transaction", whole.totalNanos() / 1e3 / payments);
      report.put(
          "disk_bytes_written_per_tx",
          Math.round((after.writtenBytes - before.writtenBytes) / payments));
    }
    report.put("peak_rss_bytes", node.proc().peakResidentBytes());
    CpuTimes lab = after.lab.since(before.lab);
    report.put("emulation_cores", lab.cores());
    lab.listThreads(report.putObject("emulation_thread_cores"));
  }

  /** A root covers what the node computed. This also covers what it stored. */
  private void checkState(SoloNode node) {
    String block = node.rpc().call("chain_getFinalizedHead").join().asString();
    State state = store.state(Hash.fromHex(block));
    Accounts users = workload.genesis().users();
    RandomGenerator random = emulation.random("reads");
    for (int i = 0; i < ACCOUNTS_CHECKED; i++) {
      byte[] key = StorageItem.account(users.key(random.nextInt(users.count())));
      JsonNode value = node.rpc().call("state_getStorage", Hex.encode(key), block).join();
      if (value.isNull() || !Arrays.equals(Json.bytes(value), state.get(key))) {
        throw new IllegalStateException("the node has another value for " + Hex.encode(key));
      }
    }
  }
}
