package kestrel.store.rows;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one update did: the rows that it made, and the ids of those that it replaced. A row's id is
 * its update's serial number, then its place among that update's rows.
 *
 * @param rows null for one that the update itself replaced
 * @param replaced what the disk can give up with the parent's state. That leaves out a row that a
 *     new {@link Patch} needs, and takes in one that only a replaced patch did
 * @param outdated the parent's rows that lookups in the new state no longer come to
 */
public record NewRows(
    long serial, List<@Nullable Row> rows, long bytes, long[] replaced, long[] outdated) {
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

  Row row(long id) {
    return requireNonNull(rows.get(placeOf(id)));
  }
}
