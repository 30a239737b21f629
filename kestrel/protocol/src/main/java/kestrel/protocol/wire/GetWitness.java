package kestrel.protocol.wire;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for a block's witness (N10, X8). */
public record GetWitness(long id, Hash block) implements Request {
  static GetWitness read(ScaleReader in) {
    return new GetWitness(in.u32(), in.hash());
  }

  @Override
  public WitnessAnswer emptyAnswer() {
    return new WitnessAnswer(id, null);
  }

  @Override
  public Tag tag() {
    return Tag.GET_WITNESS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).hash(block);
  }
}
