package kestrel.crypto;

import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** A secret seed. Inside the node only the signer may hold one, and the build checks that. */
public final class SigningKey {
  public static final int SEED_BYTES = 32;

  private final byte[] seed;
  private final byte[] publicBytes = new byte[Key.BYTES];
  private final Key key;

  private SigningKey(byte[] seed) {
    this.seed = seed;
    Ed25519.generatePublicKey(seed, 0, publicBytes, 0);
    this.key = Key.fromBytes(publicBytes);
  }

  public static SigningKey fromSeed(byte[] seed) {
    if (seed.length != SEED_BYTES) {
      throw new IllegalArgumentException("a seed has 32 bytes, not " + seed.length);
    }
    return new SigningKey(seed.clone());
  }

  public Key key() {
    return key;
  }

  /** Signs by RFC 8032, so one message always gets the same signature. */
  public Signature sign(byte[] message) {
    byte[] signature = new byte[Signature.BYTES];
    Ed25519.sign(seed, 0, publicBytes, 0, message, 0, message.length, signature, 0);
    return Signature.fromBytes(signature);
  }

  @Override
  public String toString() {
    return "the secret of " + key;
  }
}
