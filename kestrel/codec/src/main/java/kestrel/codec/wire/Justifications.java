package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Encodable;
import kestrel.codec.Header;
import kestrel.codec.Justification;
import kestrel.codec.Reader;
import kestrel.codec.Writer;

/** Answers {@link GetJustifications}, with one item for each set. */
public record Justifications(long id, List<Item> items) implements Answer {
  public static final int MAX_COUNT = 64;

  /** A justification and the header of its target. */
  public record Item(Header header, Justification justification) implements Encodable {
    static Item read(Reader in) {
      return new Item(Header.read(in), Justification.read(in));
    }

    @Override
    public void write(Writer out) {
      out.put(header).put(justification);
    }
  }

  static Justifications read(Reader in) {
    return new Justifications(in.u32(), in.list(MAX_COUNT, Item::read));
  }

  @Override
  public Tag tag() {
    return Tag.JUSTIFICATIONS;
  }

  @Override
  public void writeFields(Writer out) {
    out.u32(id).list(items, Writer::put);
  }
}
