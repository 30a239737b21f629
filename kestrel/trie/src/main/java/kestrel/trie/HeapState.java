package kestrel.trie;

import org.jspecify.annotations.Nullable;

/** A state whose new nodes stay in memory. Its older ones may be in a proof. */
record HeapState(@Nullable Subtree top) implements State {
  @Override
  public State apply(Changes changes) {
    return new HeapState(TrieUpdate.apply(top, changes, NodeSink.HEAP));
  }
}
