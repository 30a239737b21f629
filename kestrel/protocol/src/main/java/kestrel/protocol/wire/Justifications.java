package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Justification;

/** Answers {@link GetJustifications}, with one item for each set. */
public record Justifications(long id, List<Item> items) implements Answer {
  public static final int MAX_COUNT = 64;

  /** A justification and the header of its target. */
  public record Item(Header header, Justification justification) implements Encodable {
    static Item read(ScaleReader in) {
      return new Item(Header.readLoosely(in), Justification.readLoosely(in));
    }

    @Override
    public void write(ScaleWriter out) {
      out.put(header).put(justification);
    }
  }

  static Justifications read(ScaleReader in) {
    return new Justifications(in.u32(), in.list(MAX_COUNT, Item::read));
  }

  @Override
  public boolean hasMalformedBlock() {
    return items.stream()
        .anyMatch(item -> item.header().isMalformed() || item.justification().isMalformed());
  }

  @Override
  public Tag tag() {
    return Tag.JUSTIFICATIONS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).list(items, ScaleWriter::put);
  }
}
