package kestrel.store.rows;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import kestrel.crypto.Hash;
import kestrel.store.rows.RowReader.Embedded;
import kestrel.store.rows.RowReader.Linked;
import kestrel.store.rows.RowReader.LinkedValue;
import kestrel.trie.NodeSink;
import kestrel.trie.Subtree;
import kestrel.trie.TrieNode;
import kestrel.trie.Value;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one update's nodes into rows, from the bottom up: a node takes all its children into its own
 * row if they fit, and otherwise gives each a row.
 *
 * <p>A change anywhere in a row changes the row's top node, so a row is replaced exactly when its
 * top node is. What it embedded is then copied into new rows.
 */
final class RowLayout implements NodeSink {
  /** A longer value gets a row, so that it is not copied whenever a neighbour changes. */
  private static final int MAX_EMBEDDED_VALUE_BYTES = 512;

  private record Run(int firstPlace, Row[] rows) {}

  private final RowCache cache;
  private final long serial;
  private final int rowBytes;

  // Many threads add to these, and a lock would have them queue.
  private final AtomicInteger nextPlace = new AtomicInteger();
  private final LongAdder addedBytes = new LongAdder();
  private final Queue<Run> added = new ConcurrentLinkedQueue<>();
  private final Queue<long[]> replaced = new ConcurrentLinkedQueue<>();
  private final Queue<long[]> outdated = new ConcurrentLinkedQueue<>();

  private RowReader reader;

  RowLayout(RowReader reader, RowCache cache, long serial, int rowBytes) {
    this.reader = reader;
    this.cache = cache;
    this.serial = serial;
    this.rowBytes = rowBytes;
  }

  @Override
  public Subtree keep(TrieNode node, byte[] reference) {
    Subtree[] children = new Subtree[Integer.bitCount(node.children())];
    long size = RowNode.size(node.partial(), children.length, node.value());
    int count = 0;
    for (int rest = node.children(); rest != 0; rest &= rest - 1) {
      Subtree child = requireNonNull(node.child(Integer.numberOfTrailingZeros(rest)));
      size += child instanceof Embedded embedded ? embedded.size : Integer.MAX_VALUE;
      children[count++] = child;
    }
    if (size > rowBytes) {
      Arrays.setAll(children, i -> link(children[i]));
    }
    byte[] bytes = RowNode.write(node, children);
    return reader.new Embedded(reference, 0, reference.length, bytes, 0, bytes.length);
  }

  @Override
  public Value keep(byte[] value) {
    if (value.length <= MAX_EMBEDDED_VALUE_BYTES) {
      return Value.of(value);
    }
    return reader.new LinkedValue(Hash.of(value), add(Row.of(value)));
  }

  @Override
  public void replaced(Subtree subtree) {
    if (subtree instanceof Linked linked) {
      replace(linked.id, linked.base());
    }
  }

  @Override
  public void replaced(Value value) {
    if (value instanceof LinkedValue linked) {
      replace(linked.id, NewRows.NO_ROW);
    }
  }

  /** The id of the new state's top row. */
  long topRow(@Nullable Subtree top) {
    return top == null ? NewRows.NO_ROW : link(top).id;
  }

  RowReader reader() {
    return reader;
  }

  /**
   * Makes the rows so far readable, for another part of the update. Gives the top to apply it to.
   */
  @Nullable Subtree goOnFrom(@Nullable Subtree top) {
    long id = topRow(top);
    NewRows soFar = new NewRows(serial, Arrays.asList(allRows()), 0, new long[0], new long[0]);
    reader = new RowReader(new RowSource.WithNew(reader.source(), soFar), reader.checked());
    return top == null ? null : reader.new Linked(top.reference(), 0, top.referenceLength(), id);
  }

  /** A patch on a row of this same update would only add to what is written. */
  boolean mayPatch(RowEdit edit) {
    return edit.old.isPatched() || NewRows.serialOf(edit.oldId) != serial;
  }

  private @Nullable Row[] allRows() {
    @Nullable Row[] rows = new Row[nextPlace.get()];
    for (Run run : added) {
      System.arraycopy(run.rows, 0, rows, run.firstPlace, run.rows.length);
    }
    return rows;
  }

  NewRows finish() {
    @Nullable Row[] rows = allRows();
    long bytes = addedBytes.sum();
    for (long[] ids : replaced) {
      for (long id : ids) {
        if (NewRows.serialOf(id) == serial) {
          bytes -= requireNonNull(rows[NewRows.placeOf(id)]).length();
          rows[NewRows.placeOf(id)] = null;
        }
      }
    }
    return new NewRows(serial, Arrays.asList(rows), bytes, ofParent(replaced), ofParent(outdated));
  }

  private long[] ofParent(Queue<long[]> lists) {
    long[] all = new long[lists.stream().mapToInt(ids -> ids.length).sum()];
    int count = 0;
    for (long[] ids : lists) {
      for (long id : ids) {
        if (id != NewRows.NO_ROW && NewRows.serialOf(id) != serial) {
          all[count++] = id;
        }
      }
    }
    return Arrays.copyOf(all, count);
  }

  Linked link(Subtree subtree) {
    if (!(subtree instanceof Embedded embedded)) {
      return (Linked) subtree;
    }
    byte[] bytes =
        embedded.size == embedded.bytes.length
            ? embedded.bytes
            : Arrays.copyOfRange(embedded.bytes, embedded.start, embedded.start + embedded.size);
    byte[] reference = new byte[subtree.referenceLength()];
    subtree.writeReference(reference, 0);
    Row row = Row.of(bytes);
    return reader.new Linked(reference, 0, reference.length, add(row)).holding(row);
  }

  /**
   * Replaces rows that keep their shape. It finds room for each one's successor, and gives the
   * first of their ids, which follow one another.
   */
  long succeed(List<RowEdit> edits, Row[] room) {
    long[] olds = new long[room.length];
    long[] unneeded = new long[2 * room.length];
    long bytes = 0;
    for (int i = 0; i < room.length; i++) {
      RowEdit edit = edits.get(i);
      boolean becomesABase = edit.mask != null && !edit.old.isPatched();
      olds[i] = edit.oldId;
      unneeded[2 * i] = becomesABase ? NewRows.NO_ROW : edit.oldId;
      unneeded[2 * i + 1] = edit.mask == null ? Patch.baseOf(edit.old) : NewRows.NO_ROW;
      bytes += edit.old.length();
    }
    outdated.add(olds);
    replaced.add(unneeded);
    long firstId = add(room, bytes);
    cache.reserve(firstId, edits, room);
    return firstId;
  }

  private long add(Row row) {
    return add(new Row[] {row}, row.length());
  }

  private long add(Row[] rows, long bytes) {
    int first = nextPlace.getAndAdd(rows.length);
    added.add(new Run(first, rows));
    addedBytes.add(bytes);
    // By way of the end, so that the last row's id is checked too.
    return NewRows.id(serial, first + rows.length) - rows.length;
  }

  /** {@code base} goes with it, if it is a row. */
  private void replace(long id, long base) {
    replaced.add(new long[] {id, base});
    outdated.add(new long[] {id});
  }
}
