package kestrel.codec;

import kestrel.crypto.Hash;

/** A header and a body that is offered for it. */
public record Block(Header header, Body body) implements Encodable {
  public static Block decode(byte[] bytes) {
    return Reader.decode(bytes, Block::read);
  }

  public static Block read(Reader in) {
    return new Block(Header.read(in), Body.read(in));
  }

  @Override
  public void write(Writer out) {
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
