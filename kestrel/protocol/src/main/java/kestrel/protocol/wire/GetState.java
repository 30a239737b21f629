package kestrel.protocol.wire;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** Asks for a proof of a block's state from one key on, below another (N10). */
public record GetState(long id, Hash block, byte[] from, byte @Nullable [] until, long maxBytes)
    implements Request {
  private static final int MAX_KEY_BYTES = 513;

  static GetState read(ScaleReader in) {
    return new GetState(
        in.u32(),
        in.hash(),
        in.bytes(MAX_KEY_BYTES),
        in.option(_ -> in.bytes(MAX_KEY_BYTES)),
        in.u32());
  }

  @Override
  public StateNodes emptyAnswer() {
    return new StateNodes(id, List.of());
  }

  @Override
  public Tag tag() {
    return Tag.GET_STATE;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).hash(block).bytes(from).option(until, ScaleWriter::bytes).u32(maxBytes);
  }
}
