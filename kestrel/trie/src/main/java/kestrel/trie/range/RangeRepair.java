package kestrel.trie.range;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.trie.Changes.Change;
import kestrel.trie.Gap;
import kestrel.trie.Graft;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import kestrel.trie.TrieCursor;
import org.jspecify.annotations.Nullable;

/**
 * What one answer to GetState does for a gap. After the changes, the held state is the same as the
 * wanted one in all of that gap but those that are left. Each list ascends.
 *
 * @param pairs all that the answer showed, whether or not they were held already
 */
public record RangeRepair(List<KeyValue> pairs, List<Change> changes, List<Gap> left) {
  /** A short proof can show that any number of held keys are gone. */
  private static final int MAX_CHANGED_BYTES = 8 << 20;

  private static final int CHANGE_OVERHEAD_BYTES = 32;

  /**
   * Null if the proof neither finishes the gap nor gives a key of it, as an honest one does (N10).
   *
   * @throws LocalFault only if the held state cannot be read
   */
  public static @Nullable RangeRepair of(State held, Gap gap, Hash root, Collection<byte[]> proof) {
    State wanted = State.ofProof(root, proof);
    StateRange proved;
    try {
      proved = StateRange.read(wanted, gap.from(), gap.until());
    } catch (LocalFault malformed) {
      return null;
    }
    byte[] rest = proved.rest();
    if (rest != null && proved.pairs().isEmpty()) {
      return null;
    }
    Gap shown = rest == null ? gap : gap.endingAt(rest);
    List<Change> changes = new ArrayList<>();
    TrieCursor old = new TrieCursor(held, shown.from(), shown.until());
    if (!old.advance()) {
      changes.addAll(Graft.setting(proved.pairs(), wanted, shown));
    } else if (!merge(old, proved.pairs(), changes)) {
      Gap left = gap.startingAt(TrieCursor.successor(changes.getLast().key()));
      return new RangeRepair(proved.pairs(), changes, List.of(left));
    }
    List<Gap> left = rest == null ? List.of() : RangeDiff.gaps(held, wanted, gap.startingAt(rest));
    return new RangeRepair(proved.pairs(), changes, left);
  }

  /** Adds what turns the old pairs, from the cursor's on, into the new. False if room ran out. */
  private static boolean merge(TrieCursor old, List<KeyValue> pairs, List<Change> changes) {
    byte[] oldKey = old.key();
    long bytes = 0;
    for (int next = 0; oldKey != null || next < pairs.size(); ) {
      if (bytes > MAX_CHANGED_BYTES) {
        return false;
      }
      KeyValue pair = next < pairs.size() ? pairs.get(next) : null;
      if (oldKey != null && (pair == null || State.KEY_ORDER.compare(oldKey, pair.key()) < 0)) {
        changes.add(new Change(oldKey, null));
        bytes += CHANGE_OVERHEAD_BYTES + oldKey.length;
        oldKey = old.advance() ? old.key() : null;
      } else if (pair != null) {
        boolean isHeld = Arrays.equals(oldKey, pair.key());
        if (!isHeld || !Arrays.equals(old.value(), pair.value())) {
          changes.add(new Change(pair.key(), pair.value()));
          bytes += CHANGE_OVERHEAD_BYTES + pair.key().length + pair.value().length;
        }
        if (isHeld) {
          oldKey = old.advance() ? old.key() : null;
        }
        next++;
      }
    }
    return true;
  }
}
