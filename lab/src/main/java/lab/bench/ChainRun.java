package lab.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Announce;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Takes a node through the prepared chain: it catches up, rejoins, and then keeps pace. */
final class ChainRun {
  private static final long CATCH_UP_POLL_MILLIS = 50;
  private static final long POOL_POLL_MILLIS = 40;
  private static final long POOL_PATIENCE_MILLIS = 1500;
  private static final long MAX_SLOTS_SKIPPED = 6;

  /** After such a skip the node takes itself to have been frozen, and first listens (S6.2). */
  private static final long FROZEN_SLOTS = 3;

  /** Further past F's slot a key needs backers (S4), and the lab's heartbeats are a round late. */
  private static final long LEASE_SLOTS = 6;

  /** Of each round of paced blocks, the second and so many after it are pooled. */
  private static final int POOLED_AHEAD = 7;

  private static final int ROUND_BLOCKS = 12;

  private final Stage stage;
  private final MeasuredNode node;
  private final LabPeer peer;
  private final Courier courier;
  private final ChainParams params;
  private final int blockSize;
  private final LongConsumer progress;
  private final Timings catchUp = new Timings("catch_up");
  private final Timings pooled = new Timings("pooled");
  private final Timings unseen = new Timings("unseen");
  private final Timings built = new Timings("build");
  private final Timings pooledOwn = new Timings("pooled_own");
  private final Timings unseenOwn = new Timings("unseen_own");
  private final Timings builtOwn = new Timings("build_own");
  private final Timings pooledCpu = new Timings("pooled_cpu");
  private final Timings unseenCpu = new Timings("unseen_cpu");
  private double catchUpBlocksPerSecond;
  private double warmBlocksPerSecond;
  private final Map<String, Usage> phases = new LinkedHashMap<>();
  private int shortBuilds;
  private int shortPools;
  private int latePools;

  /** {@code progress} hears the number of the node's head. */
  ChainRun(Stage stage, int blockSize, LongConsumer progress) {
    this.stage = stage;
    this.blockSize = blockSize;
    this.node = stage.node();
    this.peer = stage.peer();
    this.courier = stage.courier();
    this.params = stage.committee().genesis().params();
    this.progress = progress;
  }

  /**
   * The node fetches these by itself. The time runs from its greeting until all are imported. The
   * second half counts as warm.
   */
  void catchUp(List<Header> blocks) throws IOException {
    long startNanos = courier.awaitGreeting();
    Usage cold = Usage.of(node.proc(), 0);
    Header last = blocks.getLast();
    awaitHead(blocks.size() / 2);
    Usage half = Usage.of(node.proc(), Math.min(node.headNumber(), blocks.size() - 1));
    awaitHead(last.number());
    long finalized = last.number() - Plan.FINALITY_LAG_BLOCKS;
    node.await("finalize", () -> peer.heard().finalized().number() >= finalized);
    catchUpBlocksPerSecond = 1000.0 * blocks.size() / Timings.millisSince(startNanos);
    Usage end = Usage.of(node.proc(), blocks.size());
    warmBlocksPerSecond = end.since(half).blocksPerSecond();
    phases.put("catch_up", end.since(cold));
    phases.put("warm_catch_up", end.since(half));
  }

  /** The gaps between imports, as far back as the node remembers them. */
  void collectCatchUp(List<Header> blocks) {
    long previous = 0;
    for (Header block : blocks) {
      long imported = node.timesOf(block).get("imported").asLong(0);
      if (previous != 0) {
        catchUp.add((double) (imported - previous));
      }
      previous = imported;
    }
  }

  /** A key resumes only some way into a slot (S8), so half of each of these passes. */
  void rejoin(List<Header> blocks) {
    for (Header block : blocks) {
      courier.deliver(beginSlotOf(block));
      peer.finalizeBehind(block);
      node.skipTo(params.slotStartMillis(block.slot()) + params.slotMillis() / 2);
      progress.accept(block.number());
    }
    courier.followHeads();
  }

  /**
   * The three kinds are mixed, so that they meet the same sweeps and collections, and even three
   * blocks have both kinds of import. A block's transactions are pooled before its parent comes, as
   * on a busy chain. That cannot be so for the first of a series, whose import is not timed.
   * Processor time is all that the node used since the block before. For a pooled block, that
   * includes admitting a block's worth, and whatever the pool does about a new head.
   */
  void keepPace(List<Header> blocks, long intervalMillis) throws IOException, InterruptedException {
    Usage start = Usage.of(node.proc(), 0);
    Pace pace = new Pace(MILLISECONDS.toNanos(intervalMillis));
    for (int i = 0; i < blocks.size(); i++) {
      Header block = blocks.get(i);
      long cpuBeforeMillis = node.proc().cpuMillis();
      Announce announcement = beginSlotOf(block);
      peer.finalizeBehind(stage.library().ancestor(block, 1));
      boolean builds = mayBeBuilt(i) && canBuildInPlaceOf(block);
      boolean opensSeries = isPooled(i) && !isPooled(i - 1);
      boolean poolsNext = isPooled(i) && isPooled(i + 1) && i + 1 < blocks.size();
      if (opensSeries) {
        fillPool(block, 1);
      }
      if (poolsNext) {
        fillPool(blocks.get(i + 1), 2);
        if (!opensSeries && System.nanoTime() > pace.nextDueNanos()) {
          // The lab has held the block back for the pool, which is no part of importing it.
          latePools++;
          pace = new Pace(MILLISECONDS.toNanos(intervalMillis));
        }
      }
      if (opensSeries || followsALongSkip(block)) {
        courier.deliver(announcement);
        pace = new Pace(MILLISECONDS.toNanos(intervalMillis));
      } else if (!isPooled(i)) {
        timeImport(announcement, pace, unseen, unseenOwn);
        unseenCpu.add((double) (node.proc().cpuMillis() - cpuBeforeMillis));
      } else if (builds) {
        timeBuild(block, pace);
        courier.deliver(announcement);
        if (System.nanoTime() > pace.nextDueNanos()) {
          // The next block has been held back for the node's window, which is no part of importing.
          pace = new Pace(MILLISECONDS.toNanos(intervalMillis));
        }
      } else {
        timeImport(announcement, pace, pooled, pooledOwn);
        if (poolsNext) {
          pooledCpu.add((double) (node.proc().cpuMillis() - cpuBeforeMillis));
        }
      }
      progress.accept(block.number());
    }
    phases.put("paced", Usage.of(node.proc(), blocks.size()).since(start));
  }

  /** The first pooled block that is timed is always imported. */
  private static boolean mayBeBuilt(int pacedIndex) {
    return pacedIndex > 2 && isPooled(pacedIndex) && isPooled(pacedIndex - 1);
  }

  /** The authors follow from the genesis, so in a short run it is luck whether the node builds. */
  static int turnsToBuild(Committee committee, int unpacedBlocks, int pacedBlocks) {
    int turns = 0;
    List<Long> slots = new ArrayList<>(List.of(committee.genesis().slot()));
    for (int i = -unpacedBlocks; i < pacedBlocks; i++) {
      slots.add(committee.slotAfter(slots.getLast()));
      turns += mayBeBuilt(i) && isTurnToBuild(committee, slots.reversed()::get) ? 1 : 0;
    }
    return turns;
  }

  /** {@code slotBack} gives the slot of the block, for 0, and of its ancestors. */
  static boolean isTurnToBuild(Committee committee, IntToLongFunction slotBack) {
    long slot = slotBack.applyAsLong(0);
    return committee.isNodeFirstBackup(slot)
        && slot - slotBack.applyAsLong(1) < FROZEN_SLOTS
        && slot - slotBack.applyAsLong(1 + Plan.FINALITY_LAG_BLOCKS) <= LEASE_SLOTS;
  }

  private static boolean isPooled(int pacedIndex) {
    int place = pacedIndex % ROUND_BLOCKS;
    return place >= 1 && place <= 1 + POOLED_AHEAD;
  }

  void report(ObjectNode report) {
    List<Timings> all =
        List.of(
            catchUp, pooled, pooledOwn, unseen, unseenOwn, built, builtOwn, pooledCpu, unseenCpu);
    report.put("catch_up_blocks_per_s", catchUpBlocksPerSecond);
    report.put("warm_catch_up_blocks_per_s", warmBlocksPerSecond);
    phases.forEach((name, used) -> used.reportPerTransaction(report, name, blockSize));
    all.forEach(timings -> timings.summarize(report));
    report.put("builds_not_full", shortBuilds);
    report.put("pools_not_full", shortPools);
    report.put("pools_late", latePools);
    report.put("votes_signed", peer.votesHeard());
    report.put("connections", peer.connections());
    all.forEach(timings -> timings.list(report));
  }

  /**
   * Prepared blocks cannot answer the node's key, and their finality lags. So the key makes blocks
   * only as long as it hears a quorum's heartbeats (S4, S8).
   */
  private Announce beginSlotOf(Header block) {
    Announce announcement = courier.prepare(block);
    peer.beat(block.slot());
    return announcement;
  }

  private void awaitHead(long number) {
    node.await(
        "catch up",
        CATCH_UP_POLL_MILLIS,
        () -> {
          long head = node.headNumber();
          progress.accept(head);
          return head >= number;
        });
  }

  /**
   * One block in 4,096 follows so many empty slots that skipping them makes the lab seem silent
   * (N3). The node then drops it and dials again, which is no part of importing.
   */
  private boolean followsALongSkip(Header block) {
    return slotsSinceParent(block) > MAX_SLOTS_SKIPPED;
  }

  private long slotsSinceParent(Header block) {
    return block.slot() - stage.library().ancestor(block, 1).slot();
  }

  private boolean canBuildInPlaceOf(Header block) {
    return isTurnToBuild(stage.committee(), back -> stage.library().ancestor(block, back).slot())
        && node.clockMillis() < backupMillis(block);
  }

  /** Finality lags here, so the first backup waits for a third of the slot (B7). */
  private long backupMillis(Header block) {
    return params.thirdsMillis(block.slot(), 1);
  }

  /** A pool that is still not full after that makes the block slow or short, and shows there. */
  private void fillPool(Header header, int blocksPooled) throws InterruptedException {
    Block block = stage.library().block(header.hash());
    peer.gossip(block);
    long startNanos = System.nanoTime();
    boolean isShort;
    do {
      Thread.sleep(POOL_POLL_MILLIS);
      isShort = node.overview().get("pooled").intValue() < blocksPooled * block.body().size();
    } while (isShort && Timings.millisSince(startNanos) < POOL_PATIENCE_MILLIS);
    shortPools += isShort ? 1 : 0;
  }

  private void timeImport(Announce announcement, Pace pace, Timings outside, Timings own) {
    long dueNanos = pace.await();
    outside.add(Timings.millisBetween(dueNanos, courier.deliverAndRead(announcement)));
    own.add((double) courier.ownMillis(announcement.header()));
  }

  /**
   * The lab holds its block back until the node, as first backup, has announced one. The time runs
   * from the opening of the node's window. The lab's block then wins by its rank (B6).
   */
  private void timeBuild(Header held, Pace pace) {
    long untilDueMillis =
        Math.max(0, NANOSECONDS.toMillis(pace.nextDueNanos() - System.nanoTime()));
    node.skipTo(backupMillis(held) - untilDueMillis);
    long openedNanos = Math.min(node.nanosAt(backupMillis(held)), pace.await());
    node.await("author in slot " + held.slot(), () -> peer.authored(held.slot()) != null);
    LabPeer.Authored own = requireNonNull(peer.authored(held.slot()));
    courier.awaitImport(own.header());
    JsonNode times = node.timesOf(own.header());
    boolean isShort = own.transactions() < blockSize;
    // A skip of its clock can look like overload. The node then halves its block, and waits (N13).
    long halfSlotNanos =
        node.nanosAt(params.slotStartMillis(held.slot()) + params.slotMillis() / 2);
    boolean hasShed =
        isShort && node.nanosAt(times.get("buildStarted").asLong() + 1) > halfSlotNanos;
    built.add(Timings.millisBetween(hasShed ? halfSlotNanos : openedNanos, own.heardNanos()));
    shortBuilds += isShort ? 1 : 0;
    builtOwn.add((double) (times.get("built").asLong() - times.get("buildStarted").asLong()));
  }
}
