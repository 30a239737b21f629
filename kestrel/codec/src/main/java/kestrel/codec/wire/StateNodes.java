package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Reader;
import kestrel.codec.Writer;

/** The spec's State message, which answers {@link GetState} with a proof (T5). */
public record StateNodes(long id, List<byte[]> nodes) implements Answer {
  static StateNodes read(Reader in) {
    return new StateNodes(in.u32(), in.list(Reader::bytes));
  }

  @Override
  public Tag tag() {
    return Tag.STATE;
  }

  @Override
  public void writeFields(Writer out) {
    out.u32(id).list(nodes, Writer::bytes);
  }
}
