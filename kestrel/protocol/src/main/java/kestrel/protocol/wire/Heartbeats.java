package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Heartbeat;

/** Heartbeats, relayed during a stall (N8). */
public record Heartbeats(List<Heartbeat> heartbeats) implements Message {
  static Heartbeats read(ScaleReader in) {
    return new Heartbeats(in.list(ValidatorSet.MAX_MEMBERS, Heartbeat::read));
  }

  @Override
  public Tag tag() {
    return Tag.HEARTBEATS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(heartbeats, ScaleWriter::put);
  }
}
