package kestrel.crypto;

/** A signature to check. The arrays may have any length, and must not change afterwards. */
public record SignedMessage(SignatureScheme scheme, byte[] key, byte[] message, byte[] signature) {
  public SignedMessage(Key key, byte[] message, Signature signature) {
    this(SignatureScheme.ED25519, key.toBytes(), message, signature.toBytes());
  }

  /** Checks it alone. {@link SignatureBatch} is quicker for several. */
  public boolean isValid() {
    return scheme.verify(key, message, signature);
  }
}
