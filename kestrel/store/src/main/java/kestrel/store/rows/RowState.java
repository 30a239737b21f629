package kestrel.store.rows;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.trie.Changes;
import kestrel.trie.State;
import kestrel.trie.StateUpdate;
import kestrel.trie.Subtree;
import kestrel.trie.TrieUpdate;
import org.jspecify.annotations.Nullable;

/**
 * A state in rows. Applying changes gives one whose new rows are only in memory, and which costs
 * nothing to drop; {@link kestrel.store.Store#putState} is what keeps it.
 *
 * @param origin how this state was made, if it was not read from the store
 */
public record RowState(
    RowStore rows, RowReader reader, long topRow, Hash root, @Nullable Origin origin)
    implements State {
  public record Origin(long parentTopRow, NewRows added, AtomicBoolean stored) {}

  @Override
  public @Nullable Subtree top() {
    return topRow == NewRows.NO_ROW
        ? null
        : reader.new Linked(root.toBytes(), 0, Hash.BYTES, topRow);
  }

  @Override
  public State apply(Changes changes) {
    RowLayout layout = rows.layout(reader, rows.nextSerial());
    return after(layout, rows.inParallel(changes.size(), () -> rewrite(top(), changes, layout)));
  }

  private @Nullable Subtree rewrite(@Nullable Subtree top, Changes changes, RowLayout layout) {
    // A rejection is confirmed on a checked state, which thus shares no shortcut with the
    // suspicion.
    boolean isPlain = reader.checked() || changes.hasGrafts() || changes.size() == 0;
    return !isPlain && top instanceof RowReader.Linked linked
        ? new RowUpdate(rows, layout.reader(), layout, changes).apply(linked)
        : TrieUpdate.apply(top, changes, layout);
  }

  @Override
  public StateUpdate beginUpdate() {
    return new InParts();
  }

  /** The hashers take one part at a time. A row that a later part replaces is never written. */
  private final class InParts implements StateUpdate {
    private final RowLayout layout = rows.layout(reader, rows.nextSerial());
    private Supplier<@Nullable Subtree> topSoFar = RowState.this::top;

    @Override
    public void add(Changes.Builder part) {
      Subtree top = topSoFar.get();
      topSoFar = rows.inBackground(() -> layout.goOnFrom(rewrite(top, part.build(), layout)));
    }

    @Override
    public State finish(Changes.Builder last) {
      Changes changes = last.build();
      Subtree top = topSoFar.get();
      return after(layout, rows.inParallel(changes.size(), () -> rewrite(top, changes, layout)));
    }
  }

  /**
   * Applies a part of a state that is being loaded. Its rows are whole, and stay out of the cache.
   */
  public RowState load(Changes changes, long serial) {
    RowLayout layout = rows.layout(reader, serial);
    return after(
        layout, rows.inParallel(changes.size(), () -> TrieUpdate.apply(top(), changes, layout)));
  }

  private RowState after(RowLayout layout, @Nullable Subtree top) {
    long newTopRow = layout.topRow(top);
    NewRows added = layout.finish();
    return new RowState(
        rows,
        new RowReader(new RowSource.WithNew(reader.source(), added), reader.checked()),
        newTopRow,
        top == null ? EMPTY_ROOT : top.isHashed() ? top.hash() : Hash.of(top.reference()),
        new Origin(topRow, added, new AtomicBoolean()));
  }

  @Override
  public State scanned() {
    RowReader scan = new RowReader(new RowScan(rows, reader.source()), reader.checked());
    return new RowState(rows, scan, topRow, root, origin);
  }

  @Override
  public void prefetch(List<Subtree> subtrees) {
    if (!reader.checked() && subtrees.size() > 1) {
      rows.prefetch(
          subtrees.stream()
              .filter(RowReader.Linked.class::isInstance)
              .mapToLong(subtree -> ((RowReader.Linked) subtree).id)
              .distinct()
              .toArray());
    }
  }

  @Override
  public State checked() {
    return new RowState(rows, new RowReader(reader.source(), true), topRow, root, origin);
  }
}
