package kestrel.execution.host;

import static java.util.Objects.requireNonNull;
import static kestrel.trie.State.KEY_ORDER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.trie.Changes;
import kestrel.trie.PathShape;
import kestrel.trie.ProofBuilder;
import kestrel.trie.Reading;
import kestrel.trie.State;
import kestrel.trie.StateUpdate;
import org.jspecify.annotations.Nullable;

/** The parent's state under a block's writes so far (H2), with a log for undoing them. */
public final class StorageOverlay implements Storage {
  private static final long SKIP_FUEL = 50_000;

  /** What the block has done to one key. */
  private static final class Cell extends WrittenKeys.Leaf {
    /** In the parent's state. Null until it has been walked. */
    @Nullable PathShape path;

    /** The last list of writes that took it, so that each takes it once. */
    int listedIn;

    Cell(byte[] key) {
      super(key);
    }

    boolean isCleared() {
      return written && value == null;
    }
  }

  private record Undo(Cell cell, boolean written, byte @Nullable [] value) {}

  private final State parent;
  private final @Nullable ProofBuilder witness;

  /** Every key that was reached. Its order must reach no result. */
  private final Map<StorageKey, Cell> cells;

  private final WrittenKeys writtenKeys = new WrittenKeys();
  private final List<Undo> undoLog = new ArrayList<>();

  private @Nullable KnownKey expected;
  private @Nullable Cell expectedCell;

  /** It has the writes up to {@link #updatedMark}. */
  private @Nullable StateUpdate update;

  private int updatedMark;
  private int lists;

  public StorageOverlay(State parent) {
    this(parent, 0);
  }

  /** With room for so many keys. */
  public StorageOverlay(State parent, int keys) {
    this(parent, keys, null);
  }

  /** The witness is given all that X8 lets another executor need. */
  public StorageOverlay(State parent, @Nullable ProofBuilder witness) {
    this(parent, 0, witness);
  }

  private StorageOverlay(State parent, int keys, @Nullable ProofBuilder witness) {
    this.cells = HashMap.newHashMap(keys);
    this.parent = parent;
    this.witness = witness;
  }

  @Override
  public void expect(KnownKey known) {
    if (known.root().equals(parent.root())) {
      expected = known;
      expectedCell = cell(known.key());
      expectedCell.path = known.path();
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key, Meter meter) {
    if (witness != null) {
      witness.addValue(key);
    }
    Cell cell = cell(key);
    if (cell.written) {
      meter.charge(toll(cell));
      return cell.value;
    }
    if (expected != null && expected.isRead() && Arrays.equals(expected.key().bytes(), key)) {
      meter.charge(toll(cell));
      return expected.value();
    }
    Reading reading = parent.read(key);
    cell.path = reading.path();
    meter.charge(toll(cell));
    return reading.value();
  }

  @Override
  public void set(byte[] key, byte[] value, Meter meter) {
    if (witness != null) {
      witness.addPath(key);
    }
    write(cell(key), value, meter);
  }

  @Override
  public void clear(byte[] key, Meter meter) {
    if (witness != null) {
      witness.addCleared(key);
    }
    write(cell(key), null, meter);
  }

  @Override
  public byte @Nullable [] nextKey(byte[] key, Meter meter) {
    if (witness != null) {
      witness.addPath(key);
    }
    meter.charge(toll(cell(key)));
    byte[] written = writtenKeys.presentAfter(key);
    byte[] inherited = parent.nextKey(key);
    while (inherited != null && isBefore(inherited, written) && isCleared(inherited)) {
      meter.charge(SKIP_FUEL + toll(cell(inherited)));
      inherited = parent.nextKey(inherited);
    }
    if (witness != null) {
      witnessFirstPresent(witness, inherited);
    }
    if (inherited == null) {
      return written;
    }
    meter.charge(toll(cell(inherited)));
    return isBefore(inherited, written) ? inherited : written;
  }

  @Override
  public int mark() {
    return undoLog.size();
  }

  @Override
  public void undoTo(int mark) {
    if (mark < updatedMark) {
      update = null;
      updatedMark = 0;
    }
    while (undoLog.size() > mark) {
      Undo undo = undoLog.removeLast();
      writtenKeys.assign(undo.cell, undo.written, undo.value);
    }
  }

  public Changes changesSince(int mark) {
    return writesSince(mark).build();
  }

  private Changes.Builder writesSince(int mark) {
    Changes.Builder changes = Changes.builder();
    lists++;
    for (Undo undo : undoLog.subList(mark, undoLog.size())) {
      if (undo.cell.listedIn != lists) {
        undo.cell.listedIn = lists;
        changes.put(undo.cell.key, undo.cell.value);
      }
    }
    return changes;
  }

  /** Has the trie begin on the writes so far. If any is then undone, that work is lost. */
  public void commitAhead() {
    if (update == null) {
      update = parent.beginUpdate();
    }
    update.add(writesSince(updatedMark));
    updatedMark = mark();
  }

  /** The state that the writes lead to, with its root. */
  public State commit() {
    return update == null
        ? parent.apply(writtenKeys.changes())
        : update.finish(writesSince(updatedMark));
  }

  /** X2: the value of {@code :code}, or null if that is still the parent's. */
  public byte @Nullable [] newCode() {
    Cell cell = cells.get(new StorageKey(ProgramCache.CODE));
    return cell == null || cell.value == null || Arrays.equals(cell.value, parent.get(cell.key))
        ? null
        : cell.value;
  }

  public boolean isWritten(byte[] key) {
    Cell cell = cells.get(new StorageKey(key));
    return cell != null && cell.written;
  }

  private Cell cell(byte[] key) {
    boolean isExpected = expected != null && Arrays.equals(expected.key().bytes(), key);
    return isExpected ? requireNonNull(expectedCell) : cell(new StorageKey(key));
  }

  private Cell cell(StorageKey key) {
    return cells.computeIfAbsent(key, hashed -> new Cell(hashed.bytes()));
  }

  private boolean isCleared(byte[] key) {
    Cell cell = cells.get(new StorageKey(key));
    return cell != null && cell.isCleared();
  }

  private long toll(Cell cell) {
    return Tolls.ofDepth(pathOf(cell));
  }

  private PathShape pathOf(Cell cell) {
    if (cell.path == null) {
      cell.path = parent.path(cell.key);
    }
    return cell.path;
  }

  private void write(Cell cell, byte @Nullable [] value, Meter meter) {
    meter.charge(toll(cell));
    if (!cell.written) {
      meter.charge(Tolls.ofWrite(pathOf(cell), () -> writtenKeys.mostSharedNibbles(cell.key)));
    }
    undoLog.add(new Undo(cell, cell.written, cell.value));
    writtenKeys.assign(cell, true, value);
  }

  /** Cleared keys are in the witness already. */
  private void witnessFirstPresent(ProofBuilder proof, byte @Nullable [] from) {
    byte[] key = from;
    while (key != null && isCleared(key)) {
      key = parent.nextKey(key);
    }
    if (key != null) {
      proof.addPath(key);
    }
  }

  private static boolean isBefore(byte[] key, byte @Nullable [] bound) {
    return bound == null || KEY_ORDER.compare(key, bound) < 0;
  }
}
