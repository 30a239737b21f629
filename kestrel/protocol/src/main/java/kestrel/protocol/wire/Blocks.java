package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Justification;
import org.jspecify.annotations.Nullable;

/** Answers {@link GetBlocks}. */
public record Blocks(long id, List<Item> items) implements Answer {
  /** A header, with its body if asked for and held, and its justification if one is stored. */
  public record Item(Header header, @Nullable Body body, @Nullable Justification justification)
      implements Encodable {
    static Item read(ScaleReader in) {
      return new Item(
          Header.readLoosely(in),
          in.option(Body::readLoosely),
          in.option(Justification::readLoosely));
    }

    private boolean isMalformed() {
      return header.isMalformed()
          || (body != null && body.isMalformed())
          || (justification != null && justification.isMalformed());
    }

    @Override
    public void write(ScaleWriter out) {
      out.put(header).option(body, ScaleWriter::put).option(justification, ScaleWriter::put);
    }
  }

  static Blocks read(ScaleReader in) {
    return new Blocks(in.u32(), in.list(Item::read));
  }

  @Override
  public boolean hasMalformedBlock() {
    return items.stream().anyMatch(Item::isMalformed);
  }

  @Override
  public Tag tag() {
    return Tag.BLOCKS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).list(items, ScaleWriter::put);
  }
}
