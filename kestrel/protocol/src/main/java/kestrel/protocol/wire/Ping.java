package kestrel.protocol.wire;

import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for the value back at once, or gives it back, so that the round trip is known (N16). */
public record Ping(long value, boolean isAnswer) implements Message {
  static Ping read(ScaleReader in) {
    return new Ping(in.u64(), in.bool());
  }

  @Override
  public Tag tag() {
    return Tag.PING;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u64(value).bool(isAnswer);
  }
}
