package kestrel.trie;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes to a state, in key order, one for each key. The arrays are shared, never copied. */
public final class Changes {
  /** A key's new value, or null to clear it. A graft brings the keys after it along. */
  public record Change(byte[] key, byte @Nullable [] value, @Nullable Graft graft) {
    public Change(byte[] key, byte @Nullable [] value) {
      this(key, value, null);
    }
  }

  private static final Comparator<Change> BY_KEY = (a, b) -> State.KEY_ORDER.compare(a.key, b.key);

  private final List<Change> sorted;
  private final boolean hasGrafts;

  private Changes(List<Change> sorted, boolean hasGrafts) {
    this.hasGrafts = hasGrafts;
    this.sorted = sorted;
  }

  public static Builder builder() {
    return new Builder();
  }

  public static Changes setting(Collection<KeyValue> pairs) {
    Builder builder = builder();
    pairs.forEach(pair -> builder.put(pair.key(), pair.value()));
    return builder.build();
  }

  public int size() {
    return sorted.size();
  }

  public Change get(int index) {
    return sorted.get(index);
  }

  /** Of some changes whose keys agree up to a nibble, where those that share the first's end. */
  public int endOfNibble(int from, int to, int depth) {
    int nibble = Nibbles.at(get(from).key, depth);
    int low = from + 1;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Nibbles.at(get(middle).key, depth) == nibble) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public boolean hasGrafts() {
    return hasGrafts;
  }

  public List<Change> list() {
    return sorted;
  }

  /** Takes writes in any order, though ascending is quickest. The last write to a key wins. */
  public static final class Builder {
    private final List<Change> writes = new ArrayList<>();
    private boolean ascending = true;
    private boolean hasGrafts;

    private Builder() {}

    /** A null value clears the key. */
    public Builder put(byte[] key, byte @Nullable [] value) {
      return add(new Change(key, value));
    }

    public Builder add(Change change) {
      ascending = ascending && (writes.isEmpty() || BY_KEY.compare(writes.getLast(), change) < 0);
      hasGrafts |= change.graft != null;
      writes.add(change);
      return this;
    }

    public Builder clear(byte[] key) {
      return put(key, null);
    }

    public Changes build() {
      if (ascending) {
        return new Changes(List.copyOf(writes), hasGrafts);
      }
      writes.sort(BY_KEY);
      List<Change> last = new ArrayList<>(writes.size());
      for (int i = 0; i < writes.size(); i++) {
        if (i + 1 == writes.size() || BY_KEY.compare(writes.get(i), writes.get(i + 1)) != 0) {
          last.add(writes.get(i));
        }
      }
      return new Changes(List.copyOf(last), hasGrafts);
    }
  }
}
