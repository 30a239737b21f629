package kestrel.trie;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A state: keys, their values and a root. It never changes, and any thread may read it.
 *
 * <p>Arrays that go in or come out are shared, and nobody may write to them. Any method may throw
 * {@link kestrel.protocol.LocalFault}; none ever gives another state's answer.
 */
public interface State {
  /** Unsigned bytes, a prefix first (H3). */
  Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

  /** T4. */
  Hash EMPTY_ROOT = Hash.of(new byte[1]);

  static State empty() {
    return new HeapState(null);
  }

  /**
   * A state held in memory.
   *
   * @throws IllegalArgumentException if a key is given twice
   */
  static State of(Collection<KeyValue> pairs) {
    Changes changes = Changes.setting(pairs);
    if (changes.size() != pairs.size()) {
      throw new IllegalArgumentException("a key is given twice");
    }
    return empty().apply(changes);
  }

  /** The part of a state that a proof shows. Going beyond it throws {@link IncompleteProof}. */
  static State ofProof(Hash root, Collection<byte[]> entries) {
    return new HeapState(new ProofEntries(entries).top(root));
  }

  /** The top node, whose reference is the root; null if the state is empty. */
  @Nullable Subtree top();

  /** The state after these changes, with its root computed. This one is untouched. */
  State apply(Changes changes);

  default StateUpdate beginUpdate() {
    return StateUpdate.inSteps(this);
  }

  /** The same state read with no cache, each node being checked against its hash. */
  default State checked() {
    return this;
  }

  /** The same state, for one thread's walk over many keys that nobody is likely to want again. */
  default State scanned() {
    return this;
  }

  /** These nodes of this state are about to be opened, so the disk may fetch them together. */
  default void prefetch(List<Subtree> subtrees) {}

  default Hash root() {
    Subtree top = top();
    return top == null ? EMPTY_ROOT : top.hash();
  }

  default byte @Nullable [] get(byte[] key) {
    Value value = TrieLookup.find(top(), key, TrieLookup.UNWATCHED);
    return value == null ? null : value.bytes();
  }

  default Reading read(byte[] key) {
    return TrieLookup.walk(top(), key, TrieLookup.UNWATCHED).reading();
  }

  /** The shape of the key's path (T5). The value is not fetched. */
  default PathShape path(byte[] key) {
    return TrieLookup.walk(top(), key, TrieLookup.UNWATCHED).path();
  }

  /** Whether the key has a value. It needs the key's path, but not the value. */
  default boolean contains(byte[] key) {
    return TrieLookup.find(top(), key, TrieLookup.UNWATCHED) != null;
  }

  /** The hash of the key's value, if it has one. A long value is not fetched. */
  default @Nullable Hash valueHash(byte[] key) {
    Value value = TrieLookup.find(top(), key, TrieLookup.UNWATCHED);
    return value == null ? null : value.hash();
  }

  /** The least key above this one. It needs only the paths to the two. */
  default byte @Nullable [] nextKey(byte[] key) {
    TrieCursor cursor = new TrieCursor(this, key, false, null, TrieLookup.UNWATCHED);
    return cursor.advance() ? cursor.key() : null;
  }

  /** Up to {@code count} keys with the prefix, above {@code after} if given, ascending. */
  default List<byte[]> keys(byte[] prefix, byte @Nullable [] after, int count) {
    byte[] from =
        after == null || KEY_ORDER.compare(after, prefix) < 0
            ? prefix
            : TrieCursor.successor(after);
    TrieCursor cursor = new TrieCursor(this, from, TrieCursor.endOfPrefix(prefix));
    List<byte[]> keys = new ArrayList<>();
    while (keys.size() < count && cursor.advance()) {
      keys.add(cursor.key());
    }
    return keys;
  }

  /** T5: a proof of each key's value or absence. */
  default List<byte[]> prove(Collection<byte[]> keys) {
    ProofBuilder proof = new ProofBuilder(this);
    keys.forEach(proof::addValue);
    return proof.build();
  }
}
