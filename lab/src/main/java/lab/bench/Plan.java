package lab.bench;

import kestrel.store.StoreOptions;

/** What the measured process is to do: a quarter of the blocks back to back, and the rest paced. */
record Plan(Workload workload, int blocks, long intervalMillis, StoreOptions store) {
  /** As on a healthy network, finality follows the head closely. */
  static final int FINALITY_LAG_BLOCKS = 2;

  int catchUpBlocks() {
    return Math.max(1, blocks / 4);
  }
}
