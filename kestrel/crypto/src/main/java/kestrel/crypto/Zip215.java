package kestrel.crypto;

import cafe.cryptography.curve25519.CompressedEdwardsY;
import cafe.cryptography.curve25519.EdwardsPoint;
import cafe.cryptography.curve25519.InvalidEncodingException;
import cafe.cryptography.curve25519.Scalar;
import java.util.Arrays;
import org.bouncycastle.crypto.digests.SHA512Digest;

/** Spec E7, word for word, for a 32-byte key and a 64-byte signature. */
final class Zip215 {
  private Zip215() {}

  static boolean verify(byte[] key, byte[] message, byte[] signature) {
    byte[] encodedR = Arrays.copyOf(signature, 32);
    EdwardsPoint a;
    EdwardsPoint r;
    Scalar s;
    try {
      a = new CompressedEdwardsY(key).decompress();
      r = new CompressedEdwardsY(encodedR).decompress();
      s = Scalar.fromCanonicalBytes(Arrays.copyOfRange(signature, 32, 64));
    } catch (InvalidEncodingException | IllegalArgumentException notAPointOrScalar) {
      return false;
    }
    Scalar k = challenge(encodedR, key, message);
    return EdwardsPoint.vartimeDoubleScalarMultiplyBasepoint(k, a.negate(), s)
        .subtract(r)
        .multiplyByCofactor()
        .isIdentity();
  }

  static Scalar challenge(byte[] encodedR, byte[] key, byte[] message) {
    SHA512Digest sha = new SHA512Digest();
    sha.update(encodedR, 0, encodedR.length);
    sha.update(key, 0, key.length);
    sha.update(message, 0, message.length);
    byte[] wide = new byte[64];
    sha.doFinal(wide, 0);
    return Scalar.fromBytesModOrderWide(wide);
  }
}
