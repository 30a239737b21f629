package kestrel.protocol.block;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * An author's share in a later seed (E4, X12). It reveals the secret that the author committed to
 * in its last block, and commits to another.
 */
public record Draw(Hash secret, Hash commitment) implements Encodable {
  static Draw read(ScaleReader in) {
    return new Draw(in.hash(), in.hash());
  }

  @Override
  public void write(ScaleWriter out) {
    out.hash(secret).hash(commitment);
  }
}
