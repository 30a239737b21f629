package lab.diff;

/**
 * All that decides which chain a run generates.
 *
 * @param blockSize transactions offered to a block of steady traffic
 * @param steadyBlocks blocks in an episode of steady traffic
 * @param programs random programs in an episode of them
 */
record Settings(
    long seed, int accounts, double skew, int blockSize, int steadyBlocks, int programs) {}
