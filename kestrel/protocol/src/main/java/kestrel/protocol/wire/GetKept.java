package kestrel.protocol.wire;

import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for what the receiver keeps under this name, from this hash on (R5.5). */
public record GetKept(CopyName name, Hash from) implements CopyMessage {
  /** Asks whether the receiver has taken over the copies of this identity (N15.3). */
  public static GetKept probe(Key identity) {
    return probe(Hash.read(identity.toBytes(), 0));
  }

  private static GetKept probe(Hash identity) {
    return new GetKept(CopyName.of(identity), identity);
  }

  boolean isProbe() {
    return equals(probe(from));
  }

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
