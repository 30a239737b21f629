package kestrel.execution;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.codec.Writer;
import kestrel.crypto.Ed25519;
import kestrel.crypto.Hash;

/**
 * Checks signatures, and remembers the latest answers by the hash of all that was checked.
 *
 * <p>It keeps two generations and drops the older whole. An entry is wanted about once, soon after
 * it is made, so a cache that favours what was often used would keep just the wrong ones.
 */
final class Signatures {
  static final Signatures UNCACHED = new Signatures(0);

  private final int generationSize;
  private volatile Map<Hash, Boolean> young = new ConcurrentHashMap<>();
  private volatile Map<Hash, Boolean> old = Map.of();

  Signatures(int generationSize) {
    this.generationSize = generationSize;
  }

  /** The key and signature have their fixed lengths, so the three cannot be split another way. */
  boolean verify(byte[] key, byte[] message, byte[] signature) {
    if (generationSize == 0) {
      return Ed25519.verify(key, message, signature);
    }
    Hash content = Hash.of(new Writer().raw(key).raw(signature).raw(message).toBytes());
    Boolean valid = young.get(content);
    if (valid == null) {
      valid = old.get(content);
    }
    if (valid == null) {
      valid = Ed25519.verify(key, message, signature);
      remember(content, valid);
    }
    return valid;
  }

  private void remember(Hash content, boolean valid) {
    Map<Hash, Boolean> generation = young;
    generation.put(content, valid);
    if (generation.size() >= generationSize) {
      age();
    }
  }

  private synchronized void age() {
    if (young.size() >= generationSize) {
      old = young;
      young = new ConcurrentHashMap<>();
    }
  }
}
