package kestrel.crypto;

import org.bouncycastle.crypto.digests.Blake2bDigest;

/** Unkeyed BLAKE2b. The digest length is an input, so a short digest is not a cut long one. */
public final class Blake2b {
  private Blake2b() {}

  public static byte[] digest(int digestBytes, byte[] data) {
    return digest(digestBytes, data, 0, data.length);
  }

  public static byte[] digest(int digestBytes, byte[] data, int offset, int length) {
    Blake2bDigest hasher = new Blake2bDigest(digestBytes * 8);
    hasher.update(data, offset, length);
    byte[] digest = new byte[digestBytes];
    hasher.doFinal(digest, 0);
    return digest;
  }
}
