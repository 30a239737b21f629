package kestrel.node.blocks;

import java.util.ArrayDeque;
import java.util.Deque;
import kestrel.protocol.block.ChainParams;

/**
 * Keeps an author's blocks to what it could itself import in time for the next slot (N13).
 *
 * <p>Behind a backlog an author can fill a block far faster than others import it. The next author
 * then builds a rival, and one of the two is wasted. Any thread may call.
 */
final class ImportPace {
  /** Fewer say little about the pace. */
  private static final int LEAST_SAMPLE = 256;

  private static final int MEMORY_UNITS = 8;
  private static final int MOST_SAMPLES = 64;

  private record Sample(long atMillis, int transactions, long tookMillis) {}

  private final ChainParams params;
  private final Deque<Sample> samples = new ArrayDeque<>();

  ImportPace(ChainParams params) {
    this.params = params;
  }

  synchronized void imported(int transactions, long tookMillis, long nowMillis) {
    if (transactions >= LEAST_SAMPLE) {
      samples.addLast(new Sample(nowMillis, transactions, Math.max(1, tookMillis)));
    }
    if (samples.size() > MOST_SAMPLES) {
      samples.removeFirst();
    }
  }

  /** The median counts, so that neither a pause nor one author's costly blocks can lower it. */
  synchronized int limit(int most, long nowMillis) {
    samples.removeIf(each -> each.atMillis < nowMillis - MEMORY_UNITS * params.unitMillis());
    // The rest of a slot goes on building a block and spreading it.
    long allowedMillis = params.slotMillis() * 2 / 5;
    if (samples.size() < 3 || samples.stream().allMatch(each -> each.tookMillis <= allowedMillis)) {
      return most;
    }
    long[] inTime =
        samples.stream()
            .mapToLong(each -> each.transactions * allowedMillis / each.tookMillis)
            .sorted()
            .toArray();
    return Math.clamp(inTime[inTime.length / 2], Math.min(most, 2 * LEAST_SAMPLE), most);
  }
}
