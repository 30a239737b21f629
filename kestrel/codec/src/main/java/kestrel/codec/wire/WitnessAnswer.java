package kestrel.codec.wire;

import kestrel.codec.Reader;
import kestrel.codec.Witness;
import kestrel.codec.Writer;
import org.jspecify.annotations.Nullable;

/** The spec's Witness message, which answers {@link GetWitness}. */
public record WitnessAnswer(long id, @Nullable Witness witness) implements Answer {
  static WitnessAnswer read(Reader in) {
    return new WitnessAnswer(in.u32(), in.option(Witness::read));
  }

  @Override
  public Tag tag() {
    return Tag.WITNESS;
  }

  @Override
  public void writeFields(Writer out) {
    out.u32(id).option(witness, Writer::put);
  }
}
