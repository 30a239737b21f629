package kestrel.crypto;

import org.bouncycastle.crypto.digests.Blake2bDigest;

/** Unkeyed BLAKE2b. The digest length is an input, so a short digest is not a cut long one. */
public final class Blake2b {
  private Blake2b() {}

  public static byte[] digest(int digestBytes, byte[] data) {
    return digest(digestBytes, data, 0, data.length);
  }

  public static byte[] digest(int digestBytes, byte[] data, int offset, int length) {
    byte[] digest = new byte[digestBytes];
    if (!Sodium.blake2b(digest, data, offset, length)) {
      portable(digest, data, offset, length);
    }
    return digest;
  }

  /** Half as fast. */
  static void portable(byte[] digest, byte[] data, int offset, int length) {
    Blake2bDigest hasher = new Blake2bDigest(digest.length * 8);
    hasher.update(data, offset, length);
    hasher.doFinal(digest, 0);
  }
}
