package kestrel.trie;

import org.jspecify.annotations.Nullable;

/** A node of the trie (T1), wherever it is kept. It never changes. */
public interface TrieNode {
  int WIDTH = 16;

  Nibbles partial();

  @Nullable Value value();

  /** Bit i is set if there is a child i. */
  int children();

  /** The child at a nibble, not yet opened. */
  @Nullable Subtree child(int nibble);
}
