package kestrel.crypto;

import cafe.cryptography.curve25519.CompressedRistretto;
import cafe.cryptography.curve25519.Constants;
import cafe.cryptography.curve25519.InvalidEncodingException;
import cafe.cryptography.curve25519.RistrettoElement;
import cafe.cryptography.curve25519.Scalar;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Verifies the Schnorr signatures over Ristretto255 that Polkadot's wallets make (H6). */
public final class Sr25519 {
  /** The top bit of a signature's last byte, which tells it from an Ed25519 one. */
  public static final int MARKER = 0x80;

  private Sr25519() {}

  /** Takes inputs of any length. */
  public static boolean verify(byte[] key, byte[] message, byte[] signature) {
    if (key.length != Key.BYTES
        || signature.length != Signature.BYTES
        || (signature[63] & MARKER) == 0) {
      return false;
    }
    byte[] encodedR = Arrays.copyOf(signature, 32);
    byte[] encodedS = Arrays.copyOfRange(signature, 32, 64);
    encodedS[31] &= MARKER - 1;
    Scalar s;
    try {
      s = Scalar.fromCanonicalBytes(encodedS);
    } catch (IllegalArgumentException notAScalar) {
      return false;
    }
    Scalar k = Scalar.fromBytesModOrderWide(challenge(key, message, encodedR));
    byte[] expected =
        Sodium.isLoaded()
            ? Sodium.ristrettoDifference(encodedS, k.toByteArray(), key)
            : portableDifference(s, k, key);
    return Arrays.equals(expected, encodedR);
  }

  /** The encoding of [s]B - [k]A, or null if A is no point. */
  static byte @Nullable [] portableDifference(Scalar s, Scalar k, byte[] encodedA) {
    try {
      RistrettoElement a = new CompressedRistretto(encodedA).decompress();
      RistrettoElement sB = Constants.RISTRETTO_GENERATOR_TABLE.multiply(s);
      return sB.subtract(a.multiply(k)).compress().toByteArray();
    } catch (InvalidEncodingException notAPoint) {
      return null;
    }
  }

  /** The 64 bytes that reduce to k. */
  public static byte[] challenge(byte[] key, byte[] message, byte[] encodedR) {
    return new MerlinTranscript("SigningContext")
        .append("", "substrate")
        .append("sign-bytes", message)
        .append("proto-name", "Schnorr-sig")
        .append("sign:pk", key)
        .append("sign:R", encodedR)
        .challenge("sign:c");
  }
}
