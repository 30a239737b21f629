package kestrel.protocol.block;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** A header and a body that is offered for it. */
public record Block(Header header, Body body) implements Encodable {
  public static Block decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Block::read);
  }

  public static Block read(ScaleReader in) {
    return new Block(Header.read(in), Body.read(in));
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(header).put(body);
  }

  public Hash hash() {
    return header.hash();
  }

  /** E6: a body that does not match says nothing about the block. */
  public boolean bodyMatches() {
    return body.root().equals(header.bodyRoot());
  }
}
