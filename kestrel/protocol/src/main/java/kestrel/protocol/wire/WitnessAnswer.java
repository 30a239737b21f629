package kestrel.protocol.wire;

import kestrel.protocol.block.Witness;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** The spec's Witness message, which answers {@link GetWitness}. */
public record WitnessAnswer(long id, @Nullable Witness witness) implements Answer {
  static WitnessAnswer read(ScaleReader in) {
    return new WitnessAnswer(in.u32(), in.option(Witness::read));
  }

  @Override
  public Tag tag() {
    return Tag.WITNESS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id).option(witness, ScaleWriter::put);
  }
}
