package kestrel.trie;

import org.jspecify.annotations.Nullable;

/** A node whose parts are objects on the heap. */
record PlainNode(Nibbles partial, @Nullable Value value, int children, @Nullable Subtree[] subtrees)
    implements TrieNode {
  private static final @Nullable Subtree[] NONE = new Subtree[WIDTH];

  static PlainNode leaf(Nibbles partial, Value value) {
    return new PlainNode(partial, value, 0, NONE);
  }

  static PlainNode of(Nibbles partial, @Nullable Value value, @Nullable Subtree[] subtrees) {
    int children = 0;
    for (int nibble = 0; nibble < WIDTH; nibble++) {
      children |= subtrees[nibble] == null ? 0 : 1 << nibble;
    }
    return new PlainNode(partial, value, children, children == 0 ? NONE : subtrees);
  }

  /** The same value and children under another partial key. */
  static PlainNode moved(TrieNode node, Nibbles partial) {
    return of(partial, node.value(), subtreesOf(node));
  }

  static @Nullable Subtree[] subtreesOf(TrieNode node) {
    @Nullable Subtree[] subtrees = new Subtree[WIDTH];
    for (int rest = node.children(); rest != 0; rest &= rest - 1) {
      int nibble = Integer.numberOfTrailingZeros(rest);
      subtrees[nibble] = node.child(nibble);
    }
    return subtrees;
  }

  @Override
  public @Nullable Subtree child(int nibble) {
    return subtrees[nibble];
  }
}
