package kestrel.protocol.block;

import java.util.List;
import java.util.stream.Stream;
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

  /** The reverse of {@link #extrinsics}. It does not check that they are the header's. */
  public static Block ofExtrinsics(Header header, List<Transaction> extrinsics) {
    boolean hasInherent = !extrinsics.isEmpty() && extrinsics.getLast().equals(header.inherent());
    return new Block(header, new Body(extrinsics.subList(0, extrinsics.size() - (hasInherent ? 1 : 0))));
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
    return body.root(header.inherent()).equals(header.bodyRoot());
  }

  /** E6: what clients are shown. */
  public List<Transaction> extrinsics() {
    return Stream.concat(body.transactions().stream(), Stream.ofNullable(header.inherent())).toList();
  }
}
