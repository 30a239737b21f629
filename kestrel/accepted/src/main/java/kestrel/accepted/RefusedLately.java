package kestrel.accepted;

import kestrel.crypto.Hash;

/**
 * Remembers most of the last transactions that were refused as busy. A mistake either way only
 * moves one in the queue, so part of each hash will do. Not thread-safe.
 */
final class RefusedLately {
  private static final int PLACES = 1 << 18;

  private final int[] marks = new int[PLACES];

  void add(Hash transaction) {
    marks[placeOf(transaction)] = markOf(transaction);
  }

  boolean has(Hash transaction) {
    return marks[placeOf(transaction)] == markOf(transaction);
  }

  private static int placeOf(Hash transaction) {
    return (int) transaction.w0() & (PLACES - 1);
  }

  /** Never 0, which an unused place holds. */
  private static int markOf(Hash transaction) {
    return (int) transaction.w1() | 1;
  }
}
