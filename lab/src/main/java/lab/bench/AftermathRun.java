package lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Announce;
import tools.jackson.databind.node.ObjectNode;

/** Gives a restarted node the blocks of an {@link Aftermath}, none of which it has seen. */
record AftermathRun(
    Stage stage, long intervalMillis, ObjectNode report, Map<String, Timings> timings) {
  /** A node that comes back waits half a slot, on average, for its first new block. */
  private static final long MEAN_WAIT_MILLIS = 3000;

  /** Time to confirm a rejection, so that it slows no later block. */
  private static final long REFUSAL_MILLIS = 3000;

  private static final long POOL_POLL_MILLIS = 25;
  private static final long POOL_QUIET_MILLIS = 1500;

  AftermathRun(Stage stage, long intervalMillis, ObjectNode report) {
    this(stage, intervalMillis, report, new LinkedHashMap<>());
  }

  /** The block is announced as soon as the node connects. */
  void firstBlockAtOnce(Header block) {
    Announce announcement = stage.courier().prepare(block);
    long greetedNanos = stage.courier().awaitGreeting();
    report.put("restart_ms", Timings.millisBetween(stage.node().startedNanos(), greetedNanos));
    timeFirstBlock(announcement, "first_block_after_restart");
  }

  void firstBlockAfterAWait(Header block) throws InterruptedException {
    long greetedNanos = stage.courier().awaitGreeting();
    report.put(
        "second_restart_ms", Timings.millisBetween(stage.node().startedNanos(), greetedNanos));
    Thread.sleep(MEAN_WAIT_MILLIS);
    timeFirstBlock(stage.courier().prepare(block), "first_block_3_s_after_restart");
    stage.courier().followHeads();
  }

  /** The node may not tell clients of a head yet (S9), so the lab asks for its status. */
  private void timeFirstBlock(Announce announcement, String name) {
    long sentNanos = System.nanoTime();
    report.put(
        name + "_ms", Timings.millisBetween(sentNanos, stage.courier().deliver(announcement)));
    stage.courier().finalizeAndCheck(announcement.header());
    report.put(name + "_own_ms", stage.courier().ownMillis(announcement.header()));
  }

  void play(Aftermath.Part part, Header block) throws InterruptedException {
    Announce announcement = stage.courier().prepare(block);
    switch (part.role()) {
      case PREPARES -> {
        stage.courier().deliver(announcement);
        stage.peer().finalizeBehind(block);
      }
      case TIMED -> {
        time(part.name(), announcement);
        timingsOf(part.name() + "_own").add((double) stage.courier().ownMillis(block));
        stage.peer().finalizeBehind(block);
      }
      case HAS_WRONG_ROOT -> {
        stage.peer().announce(announcement);
        stage
            .node()
            .await("receive " + block, () -> stage.node().timesOf(block).hasNonNull("received"));
      }
      case FOLLOWS_AT_ONCE -> {
        long sentNanos = System.nanoTime();
        timingsOf(part.name())
            .add(Timings.millisBetween(sentNanos, stage.courier().deliverAndRead(announcement)));
        Thread.sleep(REFUSAL_MILLIS);
        stage.peer().finalizeBehind(block);
      }
      case FORKS -> stage.courier().deliver(announcement);
      case IS_WITHHELD -> {}
      case SWITCHES -> timePool(time(part.name(), announcement));
    }
  }

  /** There are few of each kind, so the worst stands for them. */
  void finish() {
    timings.values().forEach(each -> each.worst(report));
    timings.values().forEach(each -> each.list(report));
  }

  /** Each comes an interval after the last was imported. Gives the time at which it was due. */
  private long time(String name, Announce announcement) {
    long dueNanos = new Pace(MILLISECONDS.toNanos(intervalMillis)).await();
    timingsOf(name)
        .add(Timings.millisBetween(dueNanos, stage.courier().deliverAndRead(announcement)));
    return dueNanos;
  }

  /** All that shows of the pool's work after a switch is its size, and when that last changed. */
  private void timePool(long dueNanos) throws InterruptedException {
    int size = -1;
    long changedNanos = System.nanoTime();
    for (; Timings.millisSince(changedNanos) < POOL_QUIET_MILLIS; Thread.sleep(POOL_POLL_MILLIS)) {
      int now = stage.node().overview().get("pooled").intValue();
      changedNanos = now == size ? changedNanos : System.nanoTime();
      size = now;
    }
    timingsOf("fork_pool_settled").add(Timings.millisBetween(dueNanos, changedNanos));
  }

  private Timings timingsOf(String name) {
    return timings.computeIfAbsent(name, Timings::new);
  }
}
