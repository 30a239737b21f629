package kestrel.execution.host;

import kestrel.crypto.Hash;
import kestrel.crypto.SignatureScheme;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** Checks signatures, and remembers the latest answers by the hash of all that was checked. */
public record SignatureCache(@Nullable TwoGenerationCache<Boolean> answers) {
  public static final SignatureCache UNCACHED = new SignatureCache(null);

  /** The key and signature have their fixed lengths, so the three cannot be split another way. */
  boolean verify(SignatureScheme scheme, byte[] key, byte[] message, byte[] signature) {
    if (answers == null) {
      return scheme.verify(key, message, signature);
    }
    Hash content =
        Hash.of(
            new ScaleWriter().u8(scheme.ordinal()).raw(key).raw(signature).raw(message).toBytes());
    Boolean valid = answers.get(content);
    if (valid == null) {
      valid = scheme.verify(key, message, signature);
      answers.put(content, valid, 0);
    }
    return valid;
  }
}
