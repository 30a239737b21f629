package kestrel.engine.api;

/** Where a header stands in the tree (B4, B5). Blocks below F are the store's, and unknown here. */
public enum BlockStatus {
  UNKNOWN,
  WAITING,
  DEAD,
  /** Live, without its body. */
  HEADER,
  /** Live, and not yet executed. */
  WHOLE,
  /** Live, or F itself. */
  VALID,
  REJECTED;

  /** Whether the block is live or F. */
  public boolean isPlaced() {
    return compareTo(HEADER) >= 0;
  }
}
