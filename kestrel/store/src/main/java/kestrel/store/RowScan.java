package kestrel.store;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one walk over many keys in order. They stay out of the cache, where they would push
 * out what blocks need. Siblings that were written together lie together, so once the walk has gone
 * from one row of a file to the next, each read of that file also brings those that follow. For one
 * thread.
 */
final class RowScan implements RowSource {
  private static final int MAX_HELD_ROWS = 4096;

  private final Rows rows;
  private final RowSource oneByOne;
  private final Map<Long, byte[]> held = new HashMap<>();
  private final Set<Long> serialsInOrder = new HashSet<>();

  RowScan(Rows rows, RowSource oneByOne) {
    this.rows = rows;
    this.oneByOne = oneByOne;
  }

  @Override
  public Row row(long id, boolean checked) {
    if (!held.containsKey(id)) {
      if (held.containsKey(id - 1)) {
        serialsInOrder.add(NewRows.serialOf(id));
      }
      if (held.size() > MAX_HELD_ROWS) {
        held.clear();
      }
      if (serialsInOrder.contains(NewRows.serialOf(id))) {
        rows.readFrom(id, held::put);
      }
    }
    return Row.of(held.computeIfAbsent(id, _ -> oneByOne.row(id, true).toBytes()));
  }

  @Override
  public @Nullable Row atHand(long id) {
    byte[] row = held.get(id);
    return row == null ? null : Row.of(row);
  }
}
