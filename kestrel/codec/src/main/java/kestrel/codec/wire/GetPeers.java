package kestrel.codec.wire;

import kestrel.codec.Writer;

/** Asks for {@link Peers} (N5). */
public record GetPeers() implements Message {
  @Override
  public Tag tag() {
    return Tag.GET_PEERS;
  }

  @Override
  public void writeFields(Writer out) {}
}
