package kestrel.store.api;

/**
 * The numbers of the finalized blocks that a node stepped over by joining (N11). After several
 * joins it spans them all.
 */
public record Unexecuted(long first, long last) {
  @Override
  public String toString() {
    return "#%d to #%d, which this node took on the word of a quorum".formatted(first, last);
  }
}
