package kestrel.protocol.block;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * What decides who authors a block's children (E4, B2). It names its chain, so that a signature
 * over such a header, or over its hash, cannot be passed off as one made on another.
 */
public record ScheduleSeed(Hash genesisHash, Hash value) implements Encodable {
  static ScheduleSeed read(ScaleReader in) {
    return new ScheduleSeed(in.hash(), in.hash());
  }

  @Override
  public void write(ScaleWriter out) {
    out.hash(genesisHash).hash(value);
  }
}
