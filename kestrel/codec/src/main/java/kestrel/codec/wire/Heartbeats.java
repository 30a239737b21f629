package kestrel.codec.wire;

import java.util.List;
import kestrel.codec.Heartbeat;
import kestrel.codec.Reader;
import kestrel.codec.ValidatorSet;
import kestrel.codec.Writer;

/** Heartbeats, relayed during a stall (N8). */
public record Heartbeats(List<Heartbeat> heartbeats) implements Message {
  static Heartbeats read(Reader in) {
    return new Heartbeats(in.list(ValidatorSet.MAX_MEMBERS, Heartbeat::read));
  }

  @Override
  public Tag tag() {
    return Tag.HEARTBEATS;
  }

  @Override
  public void writeFields(Writer out) {
    out.list(heartbeats, Writer::put);
  }
}
