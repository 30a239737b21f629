package kestrel.codec;

import java.util.List;
import kestrel.crypto.Key;

/** A block with the part of its parent's state that it touches: all that executing needs (X8). */
public record Witness(Header genesis, Header parent, Block block, Key author, List<byte[]> nodes)
    implements Encodable {

  public static Witness decode(byte[] bytes) {
    return Reader.decode(bytes, Witness::read);
  }

  public static Witness read(Reader in) {
    return new Witness(
        Header.read(in), Header.read(in), Block.read(in), in.key(), in.list(Reader::bytes));
  }

  @Override
  public void write(Writer out) {
    out.put(genesis).put(parent).put(block).key(author).list(nodes, Writer::bytes);
  }
}
