package kestrel.protocol.wire;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for a block's transactions at these indices, which strictly ascend (N10). */
public record GetMissing(long id, Hash block, List<Integer> indices) implements Request {
  static GetMissing read(ScaleReader in) {
    GetMissing request = new GetMissing(in.u32(), in.hash(), in.list(ScaleReader::u16));
    int last = -1;
    for (int index : request.indices) {
      if (index <= last) {
        throw new DecodeException("the indices do not ascend");
      }
      last = index;
    }
    return request;
  }

  @Override
  public Missing emptyAnswer() {
    return new Missing(id, List.of());
  }

  @Override
  public Tag tag() {
    return Tag.GET_MISSING;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).hash(block).list(indices, ScaleWriter::u16);
  }
}
