package kestrel.execution;

import static kestrel.trie.State.KEY_ORDER;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import kestrel.trie.Changes;
import kestrel.trie.ProofBuilder;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/** The parent's state under a block's writes so far (H2), with a journal for undoing them. */
final class Overlay {
  /** What the overlay said of a key before a write: a value, that it was cleared, or nothing. */
  private record Undo(byte[] key, byte @Nullable [] value, boolean cleared) {}

  private final State parent;
  private final @Nullable ProofBuilder witness;

  // Kept apart, so that next_key need not scan the cleared keys that H3 does not charge for.
  private final NavigableMap<byte[], byte[]> values = new TreeMap<>(KEY_ORDER);
  private final NavigableSet<byte[]> cleared = new TreeSet<>(KEY_ORDER);

  private final List<Undo> journal = new ArrayList<>();

  Overlay(State parent) {
    this(parent, null);
  }

  /** The witness is given all that X8 lets another executor need. */
  Overlay(State parent, @Nullable ProofBuilder witness) {
    this.parent = parent;
    this.witness = witness;
  }

  byte @Nullable [] get(byte[] key) {
    if (witness != null) {
      witness.addValue(key);
    }
    byte[] value = values.get(key);
    return value != null || cleared.contains(key) ? value : parent.get(key);
  }

  void set(byte[] key, byte[] value) {
    if (witness != null) {
      witness.addPath(key);
    }
    journal.add(new Undo(key, values.put(key, value), cleared.remove(key)));
  }

  void clear(byte[] key) {
    if (witness != null) {
      witness.addCleared(key);
    }
    journal.add(new Undo(key, values.remove(key), !cleared.add(key)));
  }

  /** H3. Each skip is announced before looking further. */
  byte @Nullable [] nextKey(byte[] key, Runnable onSkip) {
    if (witness != null) {
      witness.addPath(key);
    }
    byte[] written = values.higherKey(key);
    byte[] inherited = parent.nextKey(key);
    while (inherited != null && isBefore(inherited, written) && cleared.contains(inherited)) {
      onSkip.run();
      inherited = parent.nextKey(inherited);
    }
    if (witness != null) {
      witnessFirstPresent(witness, inherited);
    }
    return inherited != null && isBefore(inherited, written) ? inherited : written;
  }

  /** A point that {@link #undoTo} can return to. */
  int mark() {
    return journal.size();
  }

  void undoTo(int mark) {
    while (journal.size() > mark) {
      Undo undo = journal.removeLast();
      if (undo.value == null) {
        values.remove(undo.key);
      } else {
        values.put(undo.key, undo.value);
      }
      if (undo.cleared) {
        cleared.add(undo.key);
      } else {
        cleared.remove(undo.key);
      }
    }
  }

  Changes changesSince(int mark) {
    Changes.Builder changes = Changes.builder();
    for (Undo undo : journal.subList(mark, journal.size())) {
      changes.put(undo.key, values.get(undo.key));
    }
    return changes.build();
  }

  /** The state that the writes lead to, with its root. */
  State commit() {
    Changes.Builder changes = Changes.builder();
    values.forEach(changes::put);
    cleared.forEach(changes::clear);
    return parent.apply(changes.build());
  }

  /** Cleared keys are in the witness already. */
  private void witnessFirstPresent(ProofBuilder proof, byte @Nullable [] from) {
    byte[] key = from;
    while (key != null && cleared.contains(key)) {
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
