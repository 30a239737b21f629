package kestrel.trie.range;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.trie.NodeCodec;
import kestrel.trie.Subtree;
import kestrel.trie.TrieNode;
import kestrel.trie.Value;

/**
 * The entries of an answer to GetState. A repeat is harmless (T5), so unlike a {@link
 * kestrel.trie.ProofBuilder} this leaves out only those that it happens to remember, and hashes
 * nothing to find them.
 */
final class RangeProof {
  private static final int REMEMBERED = 2048;

  private final List<byte[]> entries = new ArrayList<>();
  private final byte[][] recent = new byte[REMEMBERED][];
  private final int[] recentCodes = new int[REMEMBERED];
  private long bytes;

  void addNode(Subtree subtree, TrieNode node, int unusedDepth) {
    if (subtree.isHashed()) {
      add(NodeCodec.encode(node));
    }
  }

  void addValue(Value value) {
    if (value.isHashed()) {
      add(value.bytes());
    }
  }

  private void add(byte[] entry) {
    int code = Arrays.hashCode(entry);
    int place = Math.floorMod(code, REMEMBERED);
    if (recentCodes[place] != code || !Arrays.equals(recent[place], entry)) {
      recentCodes[place] = code;
      recent[place] = entry;
      entries.add(entry);
      bytes += entry.length;
    }
  }

  long bytes() {
    return bytes;
  }

  List<byte[]> entries() {
    return entries;
  }
}
