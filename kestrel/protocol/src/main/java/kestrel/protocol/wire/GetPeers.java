package kestrel.protocol.wire;

import kestrel.protocol.scale.ScaleWriter;

/** Asks for {@link Peers} (N5). */
public record GetPeers() implements Message {
  @Override
  public Tag tag() {
    return Tag.GET_PEERS;
  }

  @Override
  public void writeFields(ScaleWriter out) {}
}
