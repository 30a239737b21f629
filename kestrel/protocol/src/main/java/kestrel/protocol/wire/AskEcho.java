package kestrel.protocol.wire;

import kestrel.protocol.block.Challenge;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * N12's Challenge message: asks a peer to carry this toward a block, through so many more peers.
 */
public record AskEcho(Challenge challenge, int hops) implements Message {
  public static final int MAX_HOPS = 4;

  static AskEcho read(ScaleReader in) {
    AskEcho ask = new AskEcho(Challenge.read(in), in.u8());
    if (ask.hops > MAX_HOPS) {
      throw new DecodeException("a challenge cannot travel " + ask.hops + " hops");
    }
    return ask;
  }

  @Override
  public Tag tag() {
    return Tag.CHALLENGE;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(challenge).u8(hops);
  }
}
