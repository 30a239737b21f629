package kestrel.execution;

import kestrel.codec.Writer;
import kestrel.crypto.Ed25519;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/** Checks signatures, and remembers the latest answers by the hash of all that was checked. */
record Signatures(@Nullable Recent<Boolean> answers) {
  static final Signatures UNCACHED = new Signatures(null);

  /** The key and signature have their fixed lengths, so the three cannot be split another way. */
  boolean verify(byte[] key, byte[] message, byte[] signature) {
    if (answers == null) {
      return Ed25519.verify(key, message, signature);
    }
    Hash content = Hash.of(new Writer().raw(key).raw(signature).raw(message).toBytes());
    Boolean valid = answers.get(content);
    if (valid == null) {
      valid = Ed25519.verify(key, message, signature);
      answers.put(content, valid, 0);
    }
    return valid;
  }
}
