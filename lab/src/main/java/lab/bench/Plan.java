package lab.bench;

/**
 * What the measured process is to do.
 *
 * @param pacedBlocks how many of the blocks, the last ones, come one to an interval
 * @param forkDepth the length of the shorter fork after the restart
 */
record Plan(int blocks, int pacedBlocks, long intervalMillis, int forkDepth, int rowBytes) {
  /** As on a healthy network, finality follows the head closely. */
  static final int FINALITY_LAG_BLOCKS = 2;

  int catchUpBlocks() {
    return blocks - pacedBlocks;
  }
}
