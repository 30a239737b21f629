package kestrel.crypto;

import java.math.BigInteger;
import java.util.Arrays;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECAlgorithms;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.BigIntegers;
import org.jspecify.annotations.Nullable;

/** H8: ECDSA on secp256k1. An account is the hash of a key, so the key has to be recovered. */
public final class Ecdsa {
  public static final int SIGNATURE_BYTES = 65;

  private static final int SCALAR_BYTES = 32;
  private static final int EVEN_POINT = 2;
  private static final X9ECParameters CURVE = CustomNamedCurves.getByName("secp256k1");
  private static final BigInteger ORDER = CURVE.getN();
  private static final BigInteger HIGHEST_S = ORDER.shiftRight(1);

  private Ecdsa() {}

  /** Takes inputs of any length. */
  public static boolean verify(byte[] account, byte[] message, byte[] signature) {
    ECPoint key = signature.length == SIGNATURE_BYTES ? recover(message, signature) : null;
    return key != null
        && !key.isInfinity()
        && Arrays.equals(Blake2b.digest(Hash.BYTES, key.getEncoded(true)), account);
  }

  private static @Nullable ECPoint recover(byte[] message, byte[] signature) {
    BigInteger r = new BigInteger(1, signature, 0, SCALAR_BYTES);
    BigInteger s = new BigInteger(1, signature, SCALAR_BYTES, SCALAR_BYTES);
    boolean inRange =
        r.signum() > 0 && r.compareTo(ORDER) < 0 && s.signum() > 0 && s.compareTo(HIGHEST_S) <= 0;
    ECPoint commitment = inRange ? commitmentOf(signature) : null;
    if (commitment == null) {
      return null;
    }
    BigInteger digest = new BigInteger(1, Blake2b.digest(Hash.BYTES, message));
    BigInteger inverse = BigIntegers.modOddInverseVar(ORDER, r);
    return ECAlgorithms.sumOfTwoMultiplies(
        commitment,
        s.multiply(inverse).mod(ORDER),
        CURVE.getG(),
        digest.negate().multiply(inverse).mod(ORDER));
  }

  /** H8's R, or null if the signature names no point. */
  private static @Nullable ECPoint commitmentOf(byte[] signature) {
    int parity = signature[SIGNATURE_BYTES - 1];
    if (parity != 0 && parity != 1) {
      return null;
    }
    byte[] compressed = new byte[1 + SCALAR_BYTES];
    compressed[0] = (byte) (EVEN_POINT + parity);
    System.arraycopy(signature, 0, compressed, 1, SCALAR_BYTES);
    try {
      return CURVE.getCurve().decodePoint(compressed);
    } catch (IllegalArgumentException notOnTheCurve) {
      return null;
    }
  }
}
