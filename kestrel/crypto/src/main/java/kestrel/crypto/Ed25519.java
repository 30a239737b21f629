package kestrel.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.X509EncodedKeySpec;
import java.util.Set;
import org.bouncycastle.util.Arrays;

/** Verifies signatures by spec E7, each with the quickest library whose answer is exact. */
public final class Ed25519 {
  static final boolean NATIVE = loadNative();

  private static final BigInteger MINUS_ONE =
      BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(20));

  /** The points of order 8 have this y, or its negation. */
  private static final BigInteger ORDER_8 =
      new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);

  private static final Set<BigInteger> SMALL_ORDER =
      Set.of(ZERO, ONE, MINUS_ONE, ORDER_8, MINUS_ONE.add(ONE).subtract(ORDER_8));

  private Ed25519() {}

  /** Takes inputs of any length. */
  public static boolean verify(byte[] key, byte[] message, byte[] signature) {
    if (key.length != Key.BYTES || signature.length != Signature.BYTES) {
      return false;
    }
    if (!isOrdinary(key) || !isOrdinary(signature)) {
      return Zip215.verify(key, message, signature);
    }
    return nativeAccepts(key, message, signature) || portableAccepts(key, message, signature);
  }

  /** False if nobody can sign under this key, or anybody can: no seed gives it. */
  public static boolean couldHaveSeed(Key key) {
    return org.bouncycastle.math.ec.rfc8032.Ed25519.validatePublicKeyFull(key.toBytes(), 0);
  }

  /** Whether the point that these bytes start with has a reduced y, and is not of small order. */
  private static boolean isOrdinary(byte[] encoded) {
    byte[] y = Arrays.reverseInPlace(Arrays.copyOf(encoded, Key.BYTES));
    y[0] &= Byte.MAX_VALUE;
    BigInteger value = new BigInteger(y);
    return value.compareTo(MINUS_ONE) <= 0 && !SMALL_ORDER.contains(value);
  }

  /** Its equation has no cofactor, so it refuses some signatures that E7 accepts. */
  static boolean nativeAccepts(byte[] key, byte[] message, byte[] signature) {
    return NATIVE && Corretto.OF_THREAD.get().accepts(key, message, signature);
  }

  /** Its equation is E7's, but it refuses some points that are not ordinary. */
  static boolean portableAccepts(byte[] key, byte[] message, byte[] signature) {
    return org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
        signature, 0, key, 0, message, 0, message.length);
  }

  /** The provider ships for one platform; elsewhere BouncyCastle does, at half the speed. */
  private static boolean loadNative() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    try {
      // If TLS has loaded the provider first, the property came too late. So jvm.options sets it
      // too.
      return AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null
          && AmazonCorrettoCryptoProvider.INSTANCE.getService("KeyFactory", "Ed25519") != null;
    } catch (LinkageError unsupported) {
      return false;
    }
  }

  record Corretto(KeyFactory keys, java.security.Signature verifier) {
    static final ThreadLocal<Corretto> OF_THREAD = ThreadLocal.withInitial(Corretto::create);

    static Corretto create() {
      try {
        return new Corretto(
            KeyFactory.getInstance("Ed25519", AmazonCorrettoCryptoProvider.INSTANCE),
            java.security.Signature.getInstance("Ed25519", AmazonCorrettoCryptoProvider.INSTANCE));
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("the Corretto provider has no Ed25519", e);
      }
    }

    boolean accepts(byte[] key, byte[] message, byte[] signature) {
      try {
        verifier.initVerify(keys.generatePublic(new X509EncodedKeySpec(Key.toX509(key))));
        verifier.update(message);
        return verifier.verify(signature);
      } catch (GeneralSecurityException refused) {
        return false;
      }
    }
  }
}
