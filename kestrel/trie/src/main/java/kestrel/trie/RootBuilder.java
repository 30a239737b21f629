package kestrel.trie;

import java.util.ArrayDeque;
import java.util.Deque;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/** The root (T4) of pairs that come in ascending order, holding only the path to the last one. */
public final class RootBuilder {
  /** A node on the path to the last key, whose partial key ends at {@code depth}. */
  private record Open(int depth, @Nullable Value value, @Nullable Subtree[] children) {
    Open(int depth, @Nullable Value value) {
      this(depth, value, new Subtree[TrieNode.WIDTH]);
    }
  }

  private static final class Forgotten extends Subtree {
    Forgotten(TrieNode node) {
      super(NodeCodec.reference(node));
    }

    @Override
    public TrieNode open() {
      throw new IllegalStateException("only the reference was kept");
    }
  }

  private final Deque<Open> path = new ArrayDeque<>();
  private byte[] lastKey = new byte[0];

  /**
   * @throws IllegalArgumentException unless the key is above the last one
   */
  public void add(byte[] key, byte[] value) {
    if (!path.isEmpty()) {
      if (State.KEY_ORDER.compare(lastKey, key) >= 0) {
        throw new IllegalArgumentException("a key is repeated or out of order");
      }
      closeBelow(Nibbles.of(lastKey).match(key, 0));
    }
    path.addLast(new Open(2 * key.length, Value.of(value)));
    lastKey = key;
  }

  public Hash finish() {
    if (path.isEmpty()) {
      return State.EMPTY_ROOT;
    }
    closeBelow(path.getFirst().depth);
    return Hash.of(NodeCodec.encode(close(path.getFirst(), 0)));
  }

  /** Hashes the nodes deeper than this, leaving one that branches exactly here. */
  private void closeBelow(int depth) {
    while (path.getLast().depth > depth) {
      Open done = path.removeLast();
      if (path.isEmpty() || path.getLast().depth < depth) {
        path.addLast(new Open(depth, null));
      }
      Open parent = path.getLast();
      parent.children[Nibbles.at(lastKey, parent.depth)] =
          new Forgotten(close(done, parent.depth + 1));
    }
  }

  private TrieNode close(Open open, int start) {
    return PlainNode.of(
        Nibbles.of(lastKey).first(open.depth).from(start), open.value, open.children);
  }
}
