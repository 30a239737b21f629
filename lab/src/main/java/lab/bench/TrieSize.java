package lab.bench;

import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.trie.NodeCodec;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import kestrel.trie.TrieNode;
import kestrel.trie.Value;
import org.jspecify.annotations.Nullable;

/** A state's size as Ordo would store it: nodes and hashed values, each under its hash. */
final class TrieSize {
  private static final int PARALLEL_LEVELS = 5;

  private TrieSize() {}

  static long of(State state) {
    return below(state.top(), 0);
  }

  private static long below(@Nullable Subtree subtree, int level) {
    if (subtree == null || !subtree.isHashed()) {
      return 0;
    }
    TrieNode node = subtree.open();
    Value value = node.value();
    long bytes = Hash.BYTES + (long) NodeCodec.length(node);
    if (value != null && value.isHashed()) {
      bytes += Hash.BYTES + (long) value.bytes().length;
    }
    if (node.children() == 0) {
      return bytes;
    }
    IntStream nibbles = IntStream.range(0, TrieNode.WIDTH);
    return bytes
        + (level < PARALLEL_LEVELS ? nibbles.parallel() : nibbles)
            .mapToLong(nibble -> below(node.child(nibble), level + 1))
            .sum();
  }
}
