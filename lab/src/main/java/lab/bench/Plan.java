package lab.bench;

import lab.network.Build;

/**
 * What a measured Kestrel is to do, and how it is set up.
 *
 * @param memoryBytes what its machine has, for the process and the page cache together
 * @param pacedBlocks how many of the blocks, the last ones, come one to an interval
 * @param javaOptions flags after Kestrel's own
 */
record Plan(
    Build build,
    long memoryBytes,
    int blocks,
    int pacedBlocks,
    long intervalMillis,
    Aftermath.Shape aftermath,
    int rowBytes,
    boolean directReads,
    String javaOptions) {
  /** As on a healthy network, finality follows the head closely. */
  static final int FINALITY_LAG_BLOCKS = 2;

  /** A block must come before the first backup's window opens. */
  static final long MAX_INTERVAL_MILLIS = 2000;

  int catchUpBlocks() {
    return blocks - pacedBlocks;
  }

  /**
   * Not timed, between catching up and pacing: those of the slots that passed meanwhile, and enough
   * for the node to see a fresh block become final (S9).
   */
  int rejoinBlocks() {
    return rejoinBlocks(blocks);
  }

  static int rejoinBlocks(int blocks) {
    return 6 + blocks / 32;
  }

  int chainBlocks() {
    return blocks + rejoinBlocks();
  }
}
