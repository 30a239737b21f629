package kestrel.crypto;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An Ed25519 public key. Any 32 bytes will do: one that is no curve point verifies nothing. */
public final class Key implements Comparable<Key> {
  public static final int BYTES = 32;

  /** All of RFC 8410's SubjectPublicKeyInfo but the key, which comes last. */
  private static final byte[] X509_PREFIX = Hex.decode("0x302a300506032b6570032100");

  private final byte[] bytes;
  private final int hashCode;

  private Key(byte[] bytes) {
    this.bytes = bytes;
    this.hashCode = Arrays.hashCode(bytes);
  }

  public static Key fromBytes(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new IllegalArgumentException("a key has 32 bytes, not " + bytes.length);
    }
    return new Key(bytes.clone());
  }

  public static Key fromHex(String hex) {
    return fromBytes(Hex.decode(hex));
  }

  /** The key in a certificate, or null if that is not an Ed25519 key. */
  public static @Nullable Key fromX509(byte[] encoded) {
    int start = X509_PREFIX.length;
    boolean isEd25519 =
        encoded.length == start + BYTES && Arrays.equals(encoded, 0, start, X509_PREFIX, 0, start);
    return isEd25519 ? new Key(Arrays.copyOfRange(encoded, start, encoded.length)) : null;
  }

  static byte[] toX509(byte[] key) {
    byte[] encoded = Arrays.copyOf(X509_PREFIX, X509_PREFIX.length + BYTES);
    System.arraycopy(key, 0, encoded, X509_PREFIX.length, BYTES);
    return encoded;
  }

  public boolean verifies(byte[] message, Signature signature) {
    return Ed25519.verify(bytes, message, signature.toBytes());
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  /** Enough of the key to tell validators apart in a log line. */
  public String brief() {
    return toString().substring(0, 10);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return Hex.encode(bytes);
  }
}
