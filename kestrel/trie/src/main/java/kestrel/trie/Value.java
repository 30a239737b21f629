package kestrel.trie;

import kestrel.crypto.Hash;

/** A node's value. A hashed one (T2) can be moved to another node without being fetched. */
public interface Value {
  /** A value of this many bytes or more is written as its hash. */
  int HASHED_FROM_BYTES = 33;

  static Value of(byte[] bytes) {
    return new Held(bytes);
  }

  boolean isHashed();

  Hash hash();

  /**
   * @throws LocalFault if the bytes cannot be had
   */
  byte[] bytes();

  /** A value whose bytes are at hand. */
  record Held(byte[] bytes) implements Value {
    @Override
    public boolean isHashed() {
      return bytes.length >= HASHED_FROM_BYTES;
    }

    @Override
    public Hash hash() {
      return Hash.of(bytes);
    }
  }
}
