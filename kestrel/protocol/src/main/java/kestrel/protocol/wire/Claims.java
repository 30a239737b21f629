package kestrel.protocol.wire;

import java.util.List;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** N12.1: asks a peer to carry these values toward a block, each whole and with its own hops. */
public record Claims(List<AskEcho> asks) implements Message {
  public static final int MAX_ASKS = 16;

  static Claims read(ScaleReader in) {
    List<AskEcho> asks = in.list(MAX_ASKS, AskEcho::read);
    if (asks.isEmpty()) {
      throw new DecodeException("a list of claims cannot be empty");
    }
    return new Claims(asks);
  }

  @Override
  public Tag tag() {
    return Tag.CLAIMS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.list(asks, (_, ask) -> ask.writeFields(out));
  }
}
