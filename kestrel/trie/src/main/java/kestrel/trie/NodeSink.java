package kestrel.trie;

/**
 * Where an {@link TrieUpdate} puts the nodes that it makes. Many threads call it at once; a node's
 * children are always kept before it is.
 */
public interface NodeSink {
  /** Keeps nodes as objects, and leaves what was replaced to the garbage collector. */
  NodeSink HEAP =
      (node, reference) ->
          new Subtree(reference) {
            @Override
            public TrieNode open() {
              return node;
            }
          };

  Subtree keep(TrieNode node, byte[] reference);

  default Value keep(byte[] value) {
    return Value.of(value);
  }

  /** The subtree's top node is not in the new state. Its value and children may still be. */
  default void replaced(Subtree subtree) {}

  /** The value is not in the new state. */
  default void replaced(Value value) {}
}
