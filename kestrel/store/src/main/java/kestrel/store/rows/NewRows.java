package kestrel.store.rows;

import java.util.List;

/**
 * What one update did: the rows that it made, and the ids of those that it replaced. A row's id is
 * its update's serial number, then its place among that update's rows.
 */
public record NewRows(long serial, List<byte[]> rows, long bytes, long[] replaced) {
  private static final int INDEX_BITS = 24;

  /** The top row of the empty state. Serial numbers start at 1, so no row has this id. */
  public static final long NO_ROW = 0;

  public static long id(long serial, int index) {
    if (index >>> INDEX_BITS != 0) {
      throw new IllegalStateException("one update cannot make over 2^24 rows");
    }
    return serial << INDEX_BITS | index;
  }

  static long serialOf(long id) {
    return id >>> INDEX_BITS;
  }

  static int placeOf(long id) {
    return (int) id & ((1 << INDEX_BITS) - 1);
  }

  byte[] row(long id) {
    return rows.get(placeOf(id));
  }
}
