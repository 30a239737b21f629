package kestrel.signer;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.PBEParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The password of some {@link KeyFile}s. Stretching it is slow on purpose, so that is done once for
 * each salt. Any thread may use it.
 */
public final class KeyPassword {
  private static final int AES_BITS = 256;

  private record Stretch(String salt, int iterations) {}

  private final char[] typed;
  private final Map<Stretch, SecretKey> stretched = new ConcurrentHashMap<>();
  private @Nullable KeyPassword marked;

  public KeyPassword(char[] typed) {
    this.typed = typed.clone();
  }

  /** The same after a byte order mark. */
  synchronized KeyPassword marked() {
    if (marked == null) {
      marked = new KeyPassword((KeyFile.BYTE_ORDER_MARK + new String(typed)).toCharArray());
    }
    return marked;
  }

  PBEKeySpec unstretched() {
    return new PBEKeySpec(typed);
  }

  /** RFC 8018's PBES2, with HMAC-SHA256 and AES-256-CBC. */
  Cipher cipher(int mode, PBEParameterSpec spec) throws GeneralSecurityException {
    SecretKey key =
        stretched.computeIfAbsent(
            new Stretch(HexFormat.of().formatHex(spec.getSalt()), spec.getIterationCount()),
            _ -> stretch(spec));
    Cipher cipher = Cipher.getInstance("AES/CBC/PKCS5Padding");
    cipher.init(mode, key, spec.getParameterSpec());
    return cipher;
  }

  private SecretKey stretch(PBEParameterSpec spec) {
    try {
      var asked = new PBEKeySpec(typed, spec.getSalt(), spec.getIterationCount(), AES_BITS);
      return new SecretKeySpec(
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(asked).getEncoded(),
          "AES");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java runtime lacks PBKDF2 with SHA-256", e);
    }
  }
}
