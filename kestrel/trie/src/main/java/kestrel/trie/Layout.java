package kestrel.trie;

/**
 * Where an {@link Update} puts the nodes that it makes. Many threads call it at once; a node's
 * children are always kept before it is.
 */
public interface Layout {
  /** Keeps nodes as objects, and leaves what was replaced to the garbage collector. */
  Layout HEAP =
      (node, reference) ->
          new Subtree(reference) {
            @Override
            public Node open() {
              return node;
            }
          };

  Subtree keep(Node node, byte[] reference);

  default Value keep(byte[] value) {
    return Value.of(value);
  }

  /** The subtree's top node is not in the new state. Its value and children may still be. */
  default void replaced(Subtree subtree) {}

  /** The value is not in the new state. */
  default void replaced(Value value) {}
}
