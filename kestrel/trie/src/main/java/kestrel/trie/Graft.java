package kestrel.trie;

import java.util.ArrayList;
import java.util.List;
import kestrel.trie.Changes.Change;
import org.jspecify.annotations.Nullable;

/**
 * A whole subtree of a proof, to go into a state that has no key with its prefix. An update inserts
 * its first key as usual, but puts this where the leaf would go. Its nodes have been checked
 * against their hashes, so only the top one, whose partial key may differ, is hashed again.
 *
 * @param path the nibbles up to the end of the top node's partial key
 */
public record Graft(TrieNode top, Nibbles path) {
  /** Sets these pairs, which are all that a proven state has in a range, in few changes. */
  public static List<Change> setting(List<KeyValue> pairs, State proven, Gap range) {
    List<Change> changes = new ArrayList<>();
    for (int next = 0; next < pairs.size(); ) {
      KeyValue first = pairs.get(next++);
      Graft graft = largestWith(first.key(), proven, range);
      changes.add(new Change(first.key(), first.value(), graft));
      while (graft != null && next < pairs.size() && graft.holds(pairs.get(next).key())) {
        next++;
      }
    }
    return changes;
  }

  private static @Nullable Graft largestWith(byte[] key, State proven, Gap range) {
    int depth = 0;
    for (Subtree subtree = proven.top(); subtree != null; ) {
      TrieNode node = subtree.open();
      depth += node.partial().length();
      Nibbles path = Nibbles.of(key).first(depth);
      if (range.covers(path)) {
        return new Graft(node, path);
      }
      subtree = depth == 2 * key.length ? null : node.child(Nibbles.at(key, depth++));
    }
    return null;
  }

  private boolean holds(byte[] key) {
    return path.match(key, 0) == path.length();
  }

  /** The top node as it is below so many nibbles, with all that is under it kept in the layout. */
  TrieNode plant(int depth, NodeSink layout) {
    return copy(top, path.from(depth), layout);
  }

  private static TrieNode copy(TrieNode node, Nibbles partial, NodeSink layout) {
    Value value = node.value();
    Value kept = value == null ? null : layout.keep(value.bytes());
    if (kept != null && node.children() == 0) {
      return PlainNode.leaf(partial, kept);
    }
    @Nullable Subtree[] children = new Subtree[TrieNode.WIDTH];
    for (int nibble = 0; nibble < TrieNode.WIDTH; nibble++) {
      Subtree child = node.child(nibble);
      if (child != null) {
        TrieNode opened = child.open();
        children[nibble] = layout.keep(copy(opened, opened.partial(), layout), child.reference());
      }
    }
    return PlainNode.of(partial, kept, children);
  }
}
