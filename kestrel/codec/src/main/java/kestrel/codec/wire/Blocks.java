package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Body;
import kestrel.codec.Encodable;
import kestrel.codec.Header;
import kestrel.codec.Justification;
import kestrel.codec.Reader;
import kestrel.codec.Writer;
import org.jspecify.annotations.Nullable;

/** Answers {@link GetBlocks}. */
public record Blocks(long id, List<Item> items) implements Answer {
  /** A header, with its body if asked for and held, and its justification if one is stored. */
  public record Item(Header header, @Nullable Body body, @Nullable Justification justification)
      implements Encodable {
    static Item read(Reader in) {
      return new Item(Header.read(in), in.option(Body::read), in.option(Justification::read));
    }

    @Override
    public void write(Writer out) {
      out.put(header).option(body, Writer::put).option(justification, Writer::put);
    }
  }

  static Blocks read(Reader in) {
    return new Blocks(in.u32(), in.list(Item::read));
  }

  @Override
  public Tag tag() {
    return Tag.BLOCKS;
  }

  @Override
  public void writeFields(Writer out) {
    out.u32(id).list(items, Writer::put);
  }
}
