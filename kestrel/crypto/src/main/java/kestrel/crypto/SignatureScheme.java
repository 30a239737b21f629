package kestrel.crypto;

/** The kinds of signature that a program can ask about. Consensus uses only Ed25519. */
public enum SignatureScheme {
  ED25519,
  SR25519,
  ECDSA;

  public int signatureBytes() {
    return this == ECDSA ? Ecdsa.SIGNATURE_BYTES : Signature.BYTES;
  }

  /** Takes inputs of any length. */
  public boolean verify(byte[] key, byte[] message, byte[] signature) {
    return switch (this) {
      case ED25519 -> Ed25519.verify(key, message, signature);
      case SR25519 -> Sr25519.verify(key, message, signature);
      case ECDSA -> Ecdsa.verify(key, message, signature);
    };
  }
}
