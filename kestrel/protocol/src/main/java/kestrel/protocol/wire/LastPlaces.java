package kestrel.protocol.wire;

/**
 * A block's last places have an order of their own, so that a flood of one kind of call cannot shut
 * out a kind that pays more for a place (X11). Priorities and ranks are unsigned.
 */
public final class LastPlaces {
  /** The part of a priority that counts for these places. */
  public static final long RANK_BITS = 0xffff_ffffL;

  private LastPlaces() {}

  /** So few that the other places alone can make a block busy, and so move the price. */
  public static int among(int places) {
    return places / 64;
  }

  public static long rankOf(long priority) {
    return Wants.isReport(priority) ? priority : priority & RANK_BITS;
  }

  public static boolean ranksAtLeast(long priority, long other) {
    return Long.compareUnsigned(rankOf(priority), rankOf(other)) >= 0;
  }
}
