package kestrel.protocol.block;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * A block as a vote or a peer names it. The number is only an assertion until the header is seen.
 */
public record BlockId(Hash hash, long number) implements Encodable {
  public static BlockId read(ScaleReader in) {
    return new BlockId(in.hash(), in.u32());
  }

  @Override
  public void write(ScaleWriter out) {
    out.hash(hash).u32(number);
  }

  @Override
  public String toString() {
    return "#" + number + " " + hash.brief();
  }
}
