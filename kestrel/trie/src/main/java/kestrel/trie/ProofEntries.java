package kestrel.trie;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import kestrel.crypto.Blake2bBatch;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.protocol.scale.DecodeException;
import org.jspecify.annotations.Nullable;

/** T5: a proof's entries, found by their hashes and decoded only when they are visited. */
final class ProofEntries {
  private final Map<Hash, byte[]> entries;

  ProofEntries(Collection<byte[]> proof) {
    entries = HashMap.newHashMap(proof.size());
    byte[][] all = proof.toArray(byte[][]::new);
    byte[] hashes = new byte[Math.multiplyExact(all.length, Hash.BYTES)];
    Blake2bBatch batch = Blake2bBatch.ofThisThread();
    for (int i = 0; i < all.length; i++) {
      batch.add(all[i], hashes, i * Hash.BYTES);
    }
    batch.flush();
    for (int i = 0; i < all.length; i++) {
      entries.put(Hash.read(hashes, i * Hash.BYTES), all[i]);
    }
  }

  @Nullable Subtree top(Hash root) {
    return root.equals(State.EMPTY_ROOT) ? null : new ProvenSubtree(root.toBytes(), 0);
  }

  private byte[] entry(Hash hash, int shortestBytes) {
    byte[] entry = entries.get(hash);
    if (entry == null) {
      throw new IncompleteProof(hash);
    }
    if (entry.length < shortestBytes) {
      throw new LocalFault("the proof names by its hash what should be written in place: " + hash);
    }
    return entry;
  }

  private final class ProvenSubtree extends Subtree {
    private final int shortestBytes;
    private volatile @Nullable TrieNode decoded;

    ProvenSubtree(byte[] reference) {
      this(reference, Hash.BYTES);
    }

    /** Only the top node is hashed however short it is (T4). */
    ProvenSubtree(byte[] reference, int shortestBytes) {
      super(reference);
      this.shortestBytes = shortestBytes;
    }

    @Override
    public TrieNode open() {
      TrieNode node = decoded;
      if (node == null) {
        node = decode(isHashed() ? entry(hash(), shortestBytes) : reference());
        decoded = node;
      }
      return node;
    }

    private TrieNode decode(byte[] encoding) {
      try {
        return NodeCodec.decode(encoding, ProvenSubtree::new, ProvenValue::new);
      } catch (DecodeException e) {
        throw new LocalFault("the proof holds a malformed node: " + e.getMessage(), e);
      }
    }
  }

  private final class ProvenValue implements Value {
    private final Hash hash;
    private volatile byte @Nullable [] found;

    ProvenValue(Hash hash) {
      this.hash = hash;
    }

    @Override
    public boolean isHashed() {
      return true;
    }

    @Override
    public Hash hash() {
      return hash;
    }

    @Override
    public byte[] bytes() {
      byte[] bytes = found;
      if (bytes == null) {
        bytes = entry(hash, HASHED_FROM_BYTES);
        found = bytes;
      }
      return bytes;
    }
  }
}
