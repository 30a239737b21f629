package kestrel.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A secret seed. Inside the node only the signer may hold one, and the build checks that. */
public final class SigningKey {
  public static final int SEED_BYTES = 32;

  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");

  private final byte[] seed;
  private final byte[] publicBytes = new byte[Key.BYTES];
  private final Key key;
  private volatile @Nullable PrivateKey nativeKey;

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
    return kestrel.crypto.Ed25519.NATIVE ? signNatively(message) : signPortably(message);
  }

  /** It takes a fifth of the time, and needs no warm JIT. */
  private Signature signNatively(byte[] message) {
    Provider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    try {
      if (nativeKey == null) {
        nativeKey =
            KeyFactory.getInstance("Ed25519", provider)
                .generatePrivate(new PKCS8EncodedKeySpec(Arrays.concatenate(PKCS8_PREFIX, seed)));
      }
      var signer = java.security.Signature.getInstance("Ed25519", provider);
      signer.initSign(nativeKey);
      signer.update(message);
      return Signature.fromBytes(signer.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Corretto provider cannot sign", e);
    }
  }

  Signature signPortably(byte[] message) {
    byte[] signature = new byte[Signature.BYTES];
    Ed25519.sign(seed, 0, publicBytes, 0, message, 0, message.length, signature, 0);
    return Signature.fromBytes(signature);
  }

  @Override
  public String toString() {
    return "the secret of " + key;
  }
}
