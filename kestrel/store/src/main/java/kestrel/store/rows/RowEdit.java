package kestrel.store.rows;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Blake2bBatch;
import kestrel.crypto.Hash;
import kestrel.trie.Changes;
import kestrel.trie.Nibbles;
import kestrel.trie.Value;
import org.jspecify.annotations.Nullable;

/**
 * What some changes do to one row. If they only overwrite values with others as long, and lead on
 * to other rows, the row keeps its shape: its successor is a copy with new values, hashes and
 * links.
 */
final class RowEdit {
  enum Outcome {
    SAME,
    GONE,
    REWRITTEN
  }

  /**
   * A node whose hash changes. Offsets are from the start of the row.
   *
   * @param slot where its parent names it, or {@link #TOP}
   * @param level how many nodes of the row are above it
   * @param value a leaf's new value
   * @param valueHash room for that value's hash, if the node holds that
   */
  private record Touched(
      RowNode node, int slot, int level, byte @Nullable [] value, byte @Nullable [] valueHash) {}

  static final int TOP = -1;
  private static final Row UNKNOWN = Row.of(new byte[0]);

  final long oldId;

  // The changes below this row, and how many nibbles of their keys lead to it.
  final int from;
  final int to;
  final int depth;

  /** The edits of the rows that this one links to. */
  final List<RowEdit> below = new ArrayList<>(1);

  /** The slot that names the successor, as its parent is to hold it. */
  final byte[] newSlot = new byte[RowNode.SLOT_BYTES];

  Row old = UNKNOWN;
  Row successor = UNKNOWN;
  Outcome outcome = Outcome.SAME;

  /** Null if the successor is to be written whole. */
  byte @Nullable [] mask;

  private final int slotInParent;
  private final List<Touched> touched = new ArrayList<>(3);
  private boolean isReshaped;
  private boolean overwrites;

  RowEdit(long oldId, int slotInParent, int from, int to, int depth) {
    this.oldId = oldId;
    this.slotInParent = slotInParent;
    this.from = from;
    this.to = to;
    this.depth = depth;
  }

  /** Follows the changes through {@link #old}, and fills {@link #below}. */
  void plan(RowReader reader, Changes changes) {
    follow(new RowNode(reader, old.bytes(), old.start()), TOP, 0, changes, from, to, depth);
  }

  private void follow(
      RowNode node, int slot, int level, Changes changes, int first, int until, int nibbles) {
    Nibbles partial = node.partial();
    int end = nibbles + partial.length();
    if (node.children() == 0) {
      Changes.Change change = changes.get(first);
      if (until - first == 1
          && 2 * change.key().length == end
          && change.value() instanceof byte[] value
          && node.holdsValueOf(value.length)
          && partial.match(change.key(), nibbles) == partial.length()) {
        byte[] hash = value.length < Value.HASHED_FROM_BYTES ? null : new byte[Hash.BYTES];
        touched.add(new Touched(node, slot, level, value, hash));
        overwrites = true;
      } else {
        isReshaped = true;
      }
      return;
    }
    touched.add(new Touched(node, slot, level, null, null));
    int low = first;
    int high = until;
    while (low < high && !goesBeyond(partial, changes.get(low).key(), nibbles)) {
      low++;
    }
    while (low + 1 < high && !goesBeyond(partial, changes.get(high - 1).key(), nibbles)) {
      high--;
    }
    isReshaped |= node.hasValue() || high - low < until - first;
    for (int next; low < high; low = next) {
      next = changes.endOfNibble(low, high, end);
      int at = node.slotOf(Nibbles.at(changes.get(low).key(), end));
      if (at < 0) {
        isReshaped = true;
      } else if (node.pointerAt(at) >= 0) {
        below.add(new RowEdit(node.pointerAt(at), at - old.start(), low, next, end + 1));
      } else {
        follow(node.embeddedAt(at), at - old.start(), level + 1, changes, low, next, end + 1);
      }
    }
  }

  private static boolean goesBeyond(Nibbles partial, byte[] key, int nibbles) {
    return 2 * key.length > nibbles + partial.length()
        && (partial.length() == 0 || partial.match(key, nibbles) == partial.length());
  }

  /** It can be told once the edits below have ended. */
  boolean keepsShape() {
    return !isReshaped && !hasBelow(Outcome.GONE);
  }

  /** Whether a row that keeps its shape needs a successor. */
  boolean changes() {
    return overwrites || hasBelow(Outcome.REWRITTEN);
  }

  private boolean hasBelow(Outcome wanted) {
    for (RowEdit edit : below) {
      if (edit.outcome == wanted) {
        return true;
      }
    }
    return false;
  }

  /** Marks all that {@link #copyInto} and {@link #hashLevel} will alter, and sets {@link #mask}. */
  void weighPatch() {
    byte[] marks = Patch.maskAfter(old);
    for (RowEdit edit : below) {
      Patch.mark(marks, edit.slotInParent, RowNode.SLOT_BYTES);
    }
    for (Touched each : touched) {
      if (each.slot != TOP) {
        Patch.mark(marks, each.slot, RowNode.POINTER_OFFSET);
      }
      if (each.value instanceof byte[] value) {
        int at = each.node.valueAt();
        Patch.markDifferences(marks, old, at - old.start(), value);
      }
    }
    mask = Patch.isWorthIt(marks, old.length()) ? marks : null;
  }

  /** Makes the successor but for its hashes, and gives the batch its new values. */
  void copyInto(Row row, long id, Blake2bBatch batch) {
    successor = row;
    outcome = Outcome.REWRITTEN;
    RowNode.putI64(newSlot, RowNode.POINTER_OFFSET, id);
    System.arraycopy(old.bytes(), old.start(), row.bytes(), row.start(), old.length());
    if (mask != null) {
      Patch.writeHead(row, old.isPatched() ? Patch.baseOf(old) : oldId, mask);
    }
    for (RowEdit edit : below) {
      if (edit.outcome == Outcome.REWRITTEN) {
        System.arraycopy(
            edit.newSlot, 0, row.bytes(), row.start() + edit.slotInParent, RowNode.SLOT_BYTES);
      }
    }
    for (Touched each : touched) {
      if (each.value instanceof byte[] value) {
        int at = row.start() + each.node.valueAt() - old.start();
        System.arraycopy(value, 0, row.bytes(), at, value.length);
        if (each.valueHash != null) {
          batch.add(value, each.valueHash, 0);
        }
      }
    }
  }

  /** Lets go of what the edit above does not need. A block can have millions of nodes. */
  void end() {
    below.clear();
    touched.clear();
  }

  int deepestLevel() {
    int deepest = 0;
    for (Touched each : touched) {
      deepest = Math.max(deepest, each.level);
    }
    return deepest;
  }

  /** Gives the batch the nodes at one level. All deeper ones, and the values, must be hashed. */
  void hashLevel(int level, Blake2bBatch batch) {
    for (Touched each : touched) {
      if (each.level != level) {
        continue;
      }
      RowNode node = each.node.movedTo(successor.bytes(), successor.start() - old.start());
      byte[] target = each.slot == TOP ? newSlot : successor.bytes();
      int slot = each.slot == TOP ? 0 : successor.start() + each.slot;
      int start = batch.begin(node.maxEncodedLength());
      int length = node.encode(each.valueHash, batch.buffer(), start) - start;
      target[slot] = (byte) Math.min(length, Hash.BYTES);
      if (length < Hash.BYTES) {
        System.arraycopy(batch.buffer(), start, target, slot + 1, length);
      } else {
        batch.end(length, target, slot + 1);
      }
    }
  }
}
