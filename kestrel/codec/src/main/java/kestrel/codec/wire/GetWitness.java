package kestrel.codec.wire;

import kestrel.codec.Reader;
import kestrel.codec.Writer;
import kestrel.crypto.Hash;

/** Asks for a block's witness (N10, X8). */
public record GetWitness(long id, Hash block) implements Request {
  static GetWitness read(Reader in) {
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
  public void writeFields(Writer out) {
    out.u32(id).hash(block);
  }
}
