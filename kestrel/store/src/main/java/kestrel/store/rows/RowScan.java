package kestrel.store.rows;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one walk over many keys in order. They stay out of the cache, where they would push
 * out what blocks need. When the walk comes to a row that is on disk, the siblings after it are
 * read too: in one piece if they were written together, and otherwise in one batch. For one thread.
 */
final class RowScan implements RowSource {
  private static final int MAX_HELD_ROWS = 4096;

  /** Rows whose ids are no further apart than this are read along with what lies between. */
  private static final int MAX_STEP = 4;

  private static final int MIN_RUN = 3;

  private final RowStore rows;
  private final RowSource oneByOne;
  private final Map<Long, Row> held = new HashMap<>();

  /** For each row on the path, the rows that it points to, in the walk's order. */
  private final Deque<long[]> path = new ArrayDeque<>();

  RowScan(RowStore rows, RowSource oneByOne) {
    this.rows = rows;
    this.oneByOne = oneByOne;
  }

  @Override
  public Row row(long id, boolean checked) {
    long[] siblings = siblingsFrom(id);
    Row row = atHand(id);
    if (row == null) {
      readTogether(siblings);
      row = atHand(id);
    }
    return row != null ? row : oneByOne.row(id, true);
  }

  @Override
  public void entered(RowNode top) {
    long[] links = top.links();
    if (links.length > 0) {
      path.addLast(links);
    }
  }

  @Override
  public @Nullable Row atHand(long id) {
    Row row = held.get(id);
    return row == null ? oneByOne.atHand(id) : row;
  }

  /** Leaves the rows that the walk has finished with. */
  private long[] siblingsFrom(long id) {
    for (long[] links; (links = path.peekLast()) != null; path.removeLast()) {
      for (int i = 0; i < links.length; i++) {
        if (links[i] == id) {
          return Arrays.copyOfRange(links, i, links.length);
        }
      }
    }
    return new long[0];
  }

  private void readTogether(long[] siblings) {
    if (held.size() > MAX_HELD_ROWS) {
      held.clear();
    }
    long[] ids = Arrays.stream(siblings).filter(id -> atHand(id) == null).sorted().toArray();
    LongStream.Builder scattered = LongStream.builder();
    for (int from = 0, until; from < ids.length; from = until) {
      until = from + 1;
      while (until < ids.length && ids[until] - ids[until - 1] <= MAX_STEP) {
        until++;
      }
      if (until - from >= MIN_RUN) {
        rows.readRun(ids[from], ids[until - 1], held::put);
      } else {
        Arrays.stream(ids, from, until).forEach(scattered);
      }
    }
    rows.prefetch(scattered.build().toArray(), held::put);
  }
}
