package kestrel.crypto;

import java.util.Arrays;

/** An Ed25519 public key. Any 32 bytes will do: one that is no curve point verifies nothing. */
public final class Key implements Comparable<Key> {
  public static final int BYTES = 32;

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
