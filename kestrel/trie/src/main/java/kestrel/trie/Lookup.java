package kestrel.trie;

import org.jspecify.annotations.Nullable;

/** T5: the walk along the path to a key. */
final class Lookup {
  /** Is told of each node on the path, and of how many of the key's nibbles lead to it. */
  interface Watcher {
    void visit(Subtree subtree, Node node, int depth);
  }

  static final Watcher UNWATCHED = (_, _, _) -> {};

  private Lookup() {}

  static @Nullable Value find(@Nullable Subtree top, byte[] key, Watcher watcher) {
    int depth = 0;
    for (Subtree subtree = top; subtree != null; ) {
      Node node = subtree.open();
      watcher.visit(subtree, node, depth);
      Nibbles partial = node.partial();
      if (partial.match(key, depth) < partial.length()) {
        return null;
      }
      depth += partial.length();
      if (depth == 2 * key.length) {
        return node.value();
      }
      subtree = node.child(Nibbles.at(key, depth++));
    }
    return null;
  }
}
