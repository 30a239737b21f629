package kestrel.store.rows;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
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

  private final RowReader reader;
  private final RowCache cache;
  private final long serial;
  private final int rowBytes;
  private final List<@Nullable Row> rows = new ArrayList<>();
  private final LongStream.Builder replaced = LongStream.builder();
  private final LongStream.Builder outdated = LongStream.builder();
  private long addedBytes;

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

  synchronized NewRows finish() {
    return new NewRows(
        serial, rows, addedBytes, replaced.build().toArray(), outdated.build().toArray());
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
    long[] bases = new long[room.length];
    for (int i = 0; i < room.length; i++) {
      bases[i] = Patch.baseOf(edits.get(i).old);
    }
    long firstId = takeIds(edits, bases);
    cache.reserve(firstId, edits, room);
    synchronized (this) {
      for (int i = 0; i < room.length; i++) {
        rows.set(NewRows.placeOf(firstId) + i, room[i]);
      }
    }
    return firstId;
  }

  /** For the moment each id stands for the old row, which is as long. */
  private synchronized long takeIds(List<RowEdit> edits, long[] bases) {
    long firstId = NewRows.id(serial, rows.size());
    for (int i = 0; i < bases.length; i++) {
      RowEdit edit = edits.get(i);
      add(edit.old);
      if (edit.mask == null) {
        replace(edit.oldId, bases[i]);
      } else if (bases[i] != NewRows.NO_ROW) {
        replace(edit.oldId, NewRows.NO_ROW);
      } else {
        outdated.add(edit.oldId);
      }
    }
    return firstId;
  }

  private synchronized long add(Row row) {
    rows.add(row);
    addedBytes += row.length();
    return NewRows.id(serial, rows.size() - 1);
  }

  /** {@code base} goes with it, if it is a row. */
  private synchronized void replace(long id, long base) {
    if (NewRows.serialOf(id) == serial) {
      rows.set(NewRows.placeOf(id), null);
    } else {
      replaced.add(id);
      outdated.add(id);
    }
    if (base != NewRows.NO_ROW) {
      replaced.add(base);
    }
  }
}
