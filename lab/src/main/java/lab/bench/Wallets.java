package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Transaction;
import lab.network.RpcClient;
import lab.network.RpcFailure;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Submits and watches a signed load, as fast as the node finalizes it. By Little's law, it aims to
 * have waiting as many payments as are finalized in the wait that is asked for.
 */
final class Wallets implements AutoCloseable {
  static final int MOST_CONNECTIONS = 64;

  private static final int NO_ROOM = 1016;
  private static final int TICKS_IN_A_SLOT = 50;
  private static final int SLOTS_AVERAGED = 4;

  /** Of the rate for which the load would last. A slow start would leave the node cold for long. */
  private static final double LEAST_SHARE_OF_RATE = 0.15;

  /** In how many seconds it would close the gap to the queue that it aims at. */
  private static final double CORRECTION_SECONDS = 1.5;

  private static final long LEAST_RETRY_MILLIS = 50;
  private static final long DRAIN_NANOS = MINUTES.toNanos(2);

  /** A sender keeps to one, so that its nonces arrive in order. */
  private record Line(RpcClient rpc, ScheduledExecutorService thread) {}

  private final SoloNode node;
  private final SignedLoad load;
  private final Timetable timetable;
  private final double waitSeconds;
  private final List<Line> lines = new ArrayList<>();
  private final Deque<Long> finalizedBySlot = new ArrayDeque<>(List.of(0L));
  private final LongAdder finalized = new LongAdder();
  private final LongAdder measured = new LongAdder();
  private final LongAdder refusals = new LongAdder();
  private final Timings waits = new Timings("wait");
  private volatile @Nullable String failure;
  private int sent;
  private double owed;

  Wallets(SoloNode node, SignedLoad load, Timetable timetable, int connections, int waitMillis) {
    this.node = node;
    this.load = load;
    this.timetable = timetable;
    this.waitSeconds = waitMillis / 1e3;
    for (int i = 1; i <= connections; i++) {
      lines.add(
          new Line(
              new RpcClient(node.rpcUri()).from(InetAddress.ofLiteral("127.3." + i + ".1")),
              Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("wallet").daemon().factory())));
    }
  }

  void send(String task, long fromSlot, long untilSlot) throws InterruptedException {
    double slotSeconds = timetable.slotNanos() / 1e9;
    double leastRate =
        LEAST_SHARE_OF_RATE * load.payments().size() / (timetable.endSlot() * slotSeconds);
    try (ProgressBar bar = Progress.of(task, untilSlot - fromSlot)) {
      for (long slot = fromSlot; slot < untilSlot; slot++) {
        finalizedBySlot.addLast(finalized.sum());
        if (finalizedBySlot.size() > SLOTS_AVERAGED + 1) {
          finalizedBySlot.removeFirst();
        }
        double lately =
            (finalizedBySlot.getLast() - finalizedBySlot.getFirst())
                / (SLOTS_AVERAGED * slotSeconds);
        double rate = Math.max(leastRate, lately);
        for (int tick = 1; tick <= TICKS_IN_A_SLOT; tick++) {
          Timetable.sleepUntil(
              timetable.startOf(slot) + tick * timetable.slotNanos() / TICKS_IN_A_SLOT);
          double gap = waitSeconds * rate - (sent - finalized.sum());
          owed += Math.max(0, rate + gap / CORRECTION_SECONDS) * slotSeconds / TICKS_IN_A_SLOT;
          for (; owed >= 1; owed--) {
            sendNext();
          }
        }
        requireSound();
        bar.setExtraMessage("%,.0f a second".formatted(lately)).step();
      }
    }
  }

  long finalizedWhileMeasured() {
    return measured.sum();
  }

  /** Throws unless every payment that was sent is finalized. */
  void drain() throws InterruptedException {
    for (long start = System.nanoTime(); finalized.sum() < sent; Thread.sleep(LEAST_RETRY_MILLIS)) {
      requireSound();
      if (System.nanoTime() - start > DRAIN_NANOS) {
        throw new IllegalStateException(
            (sent - finalized.sum()) + " payments were never finalized");
      }
    }
  }

  void report(ObjectNode report) {
    waits.summarize(report);
    report.put("refusals", refusals.sum());
  }

  private void sendNext() {
    if (sent == load.payments().size()) {
      throw new IllegalStateException("the signed payments ran out. Raise --most-rate");
    }
    SignedLoad.Payment payment = load.payments().get(sent++);
    Line line = lines.get(payment.sender() % lines.size());
    line.thread.execute(new Watch(line, payment.transaction()));
  }

  private void requireSound() {
    node.requireAlive();
    if (failure != null) {
      throw new IllegalStateException(failure);
    }
  }

  /** Its wait runs from its first submission, however often the node has no room. */
  private final class Watch implements RpcClient.Listener, Runnable {
    private final Line line;
    private final Transaction transaction;
    private final long sentNanos = System.nanoTime();

    Watch(Line line, Transaction transaction) {
      this.line = line;
      this.transaction = transaction;
    }

    @Override
    public void run() {
      line.rpc.subscribe("author_submitAndWatchExtrinsic", this, Hex.encode(transaction.encode()));
    }

    @Override
    public boolean heard(JsonNode status) {
      if (status.has("finalized")) {
        long nowNanos = System.nanoTime();
        load.notices().put(transaction.hash(), Hash.fromHex(status.get("finalized").asString()));
        if (timetable.isMeasuredAt(nowNanos)) {
          measured.increment();
        }
        if (timetable.isMeasuredAt(sentNanos)) {
          waits.add(Timings.millisBetween(sentNanos, nowNanos));
        }
        finalized.increment();
        return false;
      }
      if (!status.has("inBlock") && !List.of("ready", "future").contains(status.asString(""))) {
        failure = "the node said " + status + " of " + transaction.hash();
      }
      return true;
    }

    @Override
    public void lost(RpcFailure why) {
      if (why.code() == NO_ROOM && !line.thread.isShutdown()) {
        refusals.increment();
        long afterMillis = Math.max(LEAST_RETRY_MILLIS, why.retryAfterMillis());
        var _ = line.thread.schedule(this, afterMillis, MILLISECONDS);
      } else if (failure == null) {
        failure = "%s got error %d: %s".formatted(transaction.hash(), why.code(), why.getMessage());
      }
    }
  }

  @Override
  public void close() {
    for (Line line : lines) {
      line.thread.shutdownNow();
      line.rpc.close();
    }
  }
}
