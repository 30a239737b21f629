package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Position;

/** Asks for the last justification of this set and of each one after it (N10). */
public record GetJustifications(long id, long setId) implements Request {
  static GetJustifications read(ScaleReader in) {
    return new GetJustifications(in.u32(), Position.readSetId(in));
  }

  @Override
  public Justifications emptyAnswer() {
    return new Justifications(id, List.of());
  }

  @Override
  public Tag tag() {
    return Tag.GET_JUSTIFICATIONS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).u64(setId);
  }
}
