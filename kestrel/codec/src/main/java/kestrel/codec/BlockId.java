package kestrel.codec;

import kestrel.crypto.Hash;

/** A block as a vote or a peer names it. The number is only a claim until the header is seen. */
public record BlockId(Hash hash, long number) implements Encodable {
  public static BlockId read(Reader in) {
    return new BlockId(in.hash(), in.u32());
  }

  @Override
  public void write(Writer out) {
    out.hash(hash).u32(number);
  }

  @Override
  public String toString() {
    return "#" + number + " " + hash.brief();
  }
}
