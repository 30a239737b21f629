package kestrel.protocol.wire;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for what the receiver keeps under this name, from this hash on (R5.5). */
public record GetKept(CopyName name, Hash from) implements CopyMessage {
  static GetKept read(ScaleReader in) {
    return new GetKept(CopyName.read(in), in.hash());
  }

  @Override
  public Tag tag() {
    return Tag.GET_KEPT;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(name).hash(from);
  }
}
