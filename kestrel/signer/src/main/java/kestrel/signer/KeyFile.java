package kestrel.signer;

import java.io.IOException;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.PBEParameterSpec;
import kestrel.crypto.SigningKey;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * A seed under a password, as an encrypted PKCS #8 key in PEM (RFCs 5958, 8018 and 8410). That is
 * what OpenSSL reads and writes, so a key never depends on Kestrel to be recovered.
 */
public final class KeyFile {
  /** Some editors begin a file with it. */
  public static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final String SCHEME = "PBEWithHmacSHA256AndAES_256";

  /** OWASP's figure for PBKDF2 with SHA-256. */
  private static final int ITERATIONS = 600_000;

  private static final byte[] ED25519 = HexFormat.of().parseHex("302e020100300506032b657004220420");
  private static final String BEGIN = "-----BEGIN ENCRYPTED PRIVATE KEY-----";
  private static final String ANY_BEGIN = "-----BEGIN ";
  private static final String END = "-----END ENCRYPTED PRIVATE KEY-----";
  private static final SecureRandom RANDOM = new SecureRandom();

  private KeyFile() {}

  public static byte[] newSeed() {
    return random(SigningKey.SEED_BYTES);
  }

  public static boolean looksLikeOne(String text) {
    return text.contains(BEGIN) && text.indexOf(END) > text.indexOf(BEGIN);
  }

  /** Each PEM block of a text that may have several. */
  public static List<String> split(String text) {
    return Stream.of(text.split("(?=" + ANY_BEGIN + ")"))
        .filter(block -> block.startsWith(ANY_BEGIN))
        .toList();
  }

  public static byte[] newSalt() {
    return random(16);
  }

  /** Empty unless the text is a key of the kind that {@link #encrypt} makes. */
  public static Optional<byte[]> saltOf(String text) {
    return parse(text)
        .flatMap(KeyFile::parametersOf)
        .filter(parameters -> parameters.getIterationCount() == ITERATIONS)
        .map(PBEParameterSpec::getSalt);
  }

  public static String encrypt(byte[] seed, char[] password) {
    return encrypt(seed, new KeyPassword(password), newSalt());
  }

  /**
   * Files that have one password may as well have one salt, since to guess it for one opens all.
   * They then cost one stretching of the password between them.
   */
  public static String encrypt(byte[] seed, KeyPassword password, byte[] salt) {
    try {
      var spec = new PBEParameterSpec(salt, ITERATIONS, new IvParameterSpec(random(16)));
      AlgorithmParameters ofScheme = AlgorithmParameters.getInstance(SCHEME);
      ofScheme.init(spec);
      AlgorithmParameters parameters = AlgorithmParameters.getInstance("PBES2");
      parameters.init(ofScheme.getEncoded());
      byte[] sealed =
          password
              .cipher(Cipher.ENCRYPT_MODE, spec)
              .doFinal(new ScaleWriter().raw(ED25519).raw(seed).toBytes());
      byte[] der = new EncryptedPrivateKeyInfo(parameters, sealed).getEncoded();
      String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
      return String.join("\n", BEGIN, lines, END, "");
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this Java runtime lacks " + SCHEME, e);
    }
  }

  public static Optional<byte[]> decrypt(String text, char[] password) {
    return decrypt(text, new KeyPassword(password));
  }

  /** Empty if the password is wrong, or the text is no such key: the scheme cannot tell which. */
  public static Optional<byte[]> decrypt(String text, KeyPassword password) {
    // A stored key may be sealed under its password file's byte order mark too.
    return parse(text)
        .flatMap(sealed -> open(sealed, password).or(() -> open(sealed, password.marked())));
  }

  private static Optional<EncryptedPrivateKeyInfo> parse(String text) {
    if (!looksLikeOne(text)) {
      return Optional.empty();
    }
    try {
      String lines = text.substring(text.indexOf(BEGIN) + BEGIN.length(), text.indexOf(END));
      return Optional.of(new EncryptedPrivateKeyInfo(Base64.getMimeDecoder().decode(lines)));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static Optional<PBEParameterSpec> parametersOf(EncryptedPrivateKeyInfo sealed) {
    try {
      return SCHEME.equals(sealed.getAlgName())
          ? Optional.of(sealed.getAlgParameters().getParameterSpec(PBEParameterSpec.class))
          : Optional.empty();
    } catch (GeneralSecurityException _) {
      return Optional.empty();
    }
  }

  /** OpenSSL knows other schemes too, for which the runtime stretches the password itself. */
  private static Optional<byte[]> open(EncryptedPrivateKeyInfo sealed, KeyPassword password) {
    try {
      Optional<PBEParameterSpec> spec = parametersOf(sealed);
      PKCS8EncodedKeySpec key =
          spec.isPresent()
              ? sealed.getKeySpec(password.cipher(Cipher.DECRYPT_MODE, spec.get()))
              : sealed.getKeySpec(
                  SecretKeyFactory.getInstance(SCHEME).generateSecret(password.unstretched()));
      ScaleReader plain = new ScaleReader(key.getEncoded());
      plain.expect(ED25519, "an Ed25519 key");
      return Optional.of(plain.raw(SigningKey.SEED_BYTES));
    } catch (GeneralSecurityException | IllegalArgumentException | DecodeException _) {
      return Optional.empty();
    }
  }

  private static byte[] random(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
