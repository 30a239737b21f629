package kestrel.execution.host;

import static java.util.Objects.requireNonNull;
import static kestrel.trie.State.KEY_ORDER;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import kestrel.trie.Changes;
import kestrel.trie.Nibbles;
import org.jspecify.annotations.Nullable;

/**
 * H5's {@code written}, as a radix tree. Keys share long prefixes, so a sorted map would compare
 * dozens of them for each write, where this compares one.
 */
final class WrittenKeys {
  /** The end of a key, and then the 16 nibbles. */
  private static final int DIGITS = 17;

  static class Node {
    /** For a branch, the oldest key below it. */
    final byte[] key;

    @Nullable Branch parent;

    /** The leaves here that have a value. H3 does not charge for the others, so none is scanned. */
    int values;

    Node(byte[] key) {
      this.key = key;
    }
  }

  /** A key, which is in the tree while it is written. */
  static class Leaf extends Node {
    boolean written;

    /** Null if the key is cleared, or not written. */
    byte @Nullable [] value;

    Leaf(byte[] key) {
      super(key);
    }
  }

  static final class Branch extends Node {
    /** The nibbles that all its keys share. */
    final int depth;

    final @Nullable Node[] children = new Node[DIGITS];

    Branch(byte[] key, int depth) {
      super(key);
      this.depth = depth;
    }

    int digitOf(byte[] key) {
      return depth < 2 * key.length ? 1 + Nibbles.at(key, depth) : 0;
    }
  }

  private @Nullable Node root;

  /** Keys must cease to be written in the reverse of the order in which they began. */
  void assign(Leaf leaf, boolean written, byte @Nullable [] value) {
    if (written && !leaf.written) {
      insert(leaf);
    }
    int gained = (value == null ? 0 : 1) - leaf.values;
    for (Node node = leaf; gained != 0 && node != null; node = node.parent) {
      node.values += gained;
    }
    if (leaf.written && !written) {
      remove(leaf);
    }
    leaf.written = written;
    leaf.value = value;
  }

  /** With any key that is written, or -1 if none is. */
  int mostSharedNibbles(byte[] key) {
    return root == null ? -1 : Nibbles.shared(key, nearest(root, key).key);
  }

  /** The least key above this one that has a value. */
  byte @Nullable [] presentAfter(byte[] key) {
    if (root == null) {
      return null;
    }
    Node nearest = nearest(root, key);
    int shared = Nibbles.shared(key, nearest.key);
    Node parting = highestFrom(nearest, shared);
    Branch above = parting.parent;
    if (parting instanceof Branch branch && branch.depth == shared) {
      above = branch;
    } else if (parting.values > 0 && KEY_ORDER.compare(key, parting.key) < 0) {
      return firstPresent(parting, 0);
    }
    byte[] found = null;
    for (; above != null && found == null; above = above.parent) {
      found = firstPresent(above, above.digitOf(key) + 1);
    }
    return found;
  }

  Changes changes() {
    Changes.Builder changes = Changes.builder();
    collect(root, changes);
    return changes.build();
  }

  private static void collect(@Nullable Node node, Changes.Builder changes) {
    if (node instanceof Branch branch) {
      for (Node child : branch.children) {
        if (child != null) {
          collect(child, changes);
        }
      }
    } else if (node instanceof Leaf leaf) {
      changes.put(leaf.key, leaf.value);
    }
  }

  private void insert(Leaf leaf) {
    if (root == null) {
      attach(null, leaf);
      return;
    }
    Node nearest = nearest(root, leaf.key);
    int shared = Nibbles.shared(leaf.key, nearest.key);
    Node parting = highestFrom(nearest, shared);
    if (parting instanceof Branch branch && branch.depth == shared) {
      attach(branch, leaf);
      return;
    }
    Branch fork = new Branch(parting.key, shared);
    fork.values = parting.values;
    attach(parting.parent, fork);
    attach(fork, parting);
    attach(fork, leaf);
  }

  private void remove(Leaf leaf) {
    Branch branch = leaf.parent;
    if (branch == null) {
      root = null;
      return;
    }
    branch.children[branch.digitOf(leaf.key)] = null;
    List<Node> rest = Arrays.stream(branch.children).filter(Objects::nonNull).toList();
    if (rest.size() == 1) {
      attach(branch.parent, requireNonNull(rest.getFirst()));
    }
  }

  private void attach(@Nullable Branch parent, Node child) {
    child.parent = parent;
    if (parent == null) {
      root = child;
    } else {
      parent.children[parent.digitOf(child.key)] = child;
    }
  }

  /** Follows the key's digits as far as they lead. No key shares more with it than this node's. */
  private static Node nearest(Node top, byte[] key) {
    Node node = top;
    while (node instanceof Branch branch
        && branch.children[branch.digitOf(key)] instanceof Node child) {
      node = child;
    }
    return node;
  }

  /** The highest of a node and its ancestors whose keys all share so many nibbles. */
  private static Node highestFrom(Node low, int nibbles) {
    Node node = low;
    while (node.parent != null && node.parent.depth >= nibbles) {
      node = node.parent;
    }
    return node;
  }

  private static byte @Nullable [] firstPresent(Node node, int leastDigit) {
    if (!(node instanceof Branch branch)) {
      return node.key;
    }
    for (int digit = leastDigit; digit < DIGITS; digit++) {
      if (branch.children[digit] instanceof Node child && child.values > 0) {
        return firstPresent(child, 0);
      }
    }
    return null;
  }
}
