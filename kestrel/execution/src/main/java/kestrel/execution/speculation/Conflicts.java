package kestrel.execution.speculation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import kestrel.execution.host.KnownKey;
import kestrel.execution.host.StorageKey;
import kestrel.execution.host.StorageOverlay;
import org.jspecify.annotations.Nullable;

/**
 * Predicts what each of a block's transactions will read at the keys that earlier ones write, so
 * that its calls can be run again on any thread before the block's own gets there.
 *
 * <p>A trial is taken to change a value by the same amount wherever it runs, as if the value were
 * one little-endian number. That is true of balances and counters. Where it is not, a recording
 * fails to replay, as it would have anyway.
 */
public final class Conflicts {
  /**
   * What a trial did to one key that it wrote.
   *
   * @param isRead whether it read the key first, and found {@code before}
   */
  record Change(KnownKey key, boolean isRead, byte @Nullable [] before, byte @Nullable [] after) {}

  /** A value that a transaction will probably find. */
  record Expected(byte[] key, byte @Nullable [] value) {}

  private static final class Cell {
    final KnownKey inParent;
    byte @Nullable [] value;
    boolean isPredicted;

    Cell(KnownKey inParent) {
      this.inParent = inParent;
      this.value = inParent.value();
    }
  }

  private final Speculator scout;
  private final Map<StorageKey, Cell> cells;
  private final List<Cell> predicted = new ArrayList<>();

  public Conflicts(Speculator scout, int transactions) {
    this.scout = scout;
    this.cells = HashMap.newHashMap(2 * transactions);
  }

  /** A builder has left some out, perhaps. From here on it predicts from what the block holds. */
  public synchronized void correctBy(StorageOverlay block) {
    for (Cell cell : predicted) {
      cell.value = block.writtenOr(cell.inParent.key(), cell.inParent.value());
      cell.isPredicted = false;
    }
    predicted.clear();
  }

  /**
   * Gives a group's trials, as they will probably go in the block.
   *
   * @param inTurn runs its task once every earlier group's has run
   */
  List<SpeculatedTransaction> resolve(List<SpeculatedTransaction> group, Executor inTurn) {
    List<List<Change>> changes = group.stream().map(SpeculatedTransaction::changes).toList();
    List<List<Expected>> expected = new ArrayList<>(group.size());
    inTurn.execute(() -> predictAll(changes, expected));
    List<SpeculatedTransaction> resolved = new ArrayList<>(group);
    for (int i = 0; i < group.size(); i++) {
      if (!expected.get(i).isEmpty()) {
        resolved.set(i, scout.tryExpecting(group.get(i), expected.get(i)));
      }
    }
    return resolved;
  }

  private synchronized void predictAll(List<List<Change>> group, List<List<Expected>> into) {
    group.forEach(changes -> into.add(predict(changes)));
  }

  /** Empty if the trial will find what it found. */
  private List<Expected> predict(List<Change> changes) {
    List<Expected> expected = new ArrayList<>(changes.size());
    boolean differs = false;
    for (Change change : changes) {
      Cell cell = cells.computeIfAbsent(change.key.key(), _ -> new Cell(change.key));
      if (!cell.isPredicted) {
        cell.isPredicted = true;
        predicted.add(cell);
      }
      expected.add(new Expected(change.key.key().bytes(), cell.value));
      boolean holds = !change.isRead || Arrays.equals(cell.value, change.before);
      differs |= !holds;
      cell.value = holds ? change.after : shifted(cell.value, change.before, change.after);
    }
    return differs ? expected : List.of();
  }

  /** {@code value + after - before}. With no such sum, it can only suppose {@code after}. */
  static byte @Nullable [] shifted(
      byte @Nullable [] value, byte @Nullable [] before, byte @Nullable [] after) {
    if (value == null
        || before == null
        || after == null
        || before.length != value.length
        || after.length != value.length) {
      return after;
    }
    byte[] sum = new byte[value.length];
    int carry = 0;
    for (int i = 0; i < sum.length; i++) {
      carry += (value[i] & 0xff) + (after[i] & 0xff) - (before[i] & 0xff);
      sum[i] = (byte) carry;
      carry >>= Byte.SIZE;
    }
    return sum;
  }
}
