package kestrel.protocol.block;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** A block with the part of its parent's state that it touches: all that executing needs (X8). */
public record Witness(Header genesis, Header parent, Block block, Key author, List<byte[]> nodes)
    implements Encodable {

  public static Witness decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Witness::read);
  }

  public static Witness read(ScaleReader in) {
    return new Witness(
        Header.read(in), Header.read(in), Block.read(in), in.key(), in.list(ScaleReader::bytes));
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(genesis).put(parent).put(block).key(author).list(nodes, ScaleWriter::bytes);
  }
}
