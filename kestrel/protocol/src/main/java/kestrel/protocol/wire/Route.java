package kestrel.protocol.wire;

import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * Where the sender stands on the way to the validators (N13.1).
 *
 * @param distance its hops from a central member
 * @param asks whether it needs the receiver to relay votes and transactions
 */
public record Route(int distance, boolean asks) implements Message {
  /** The distance of a node that knows no way. */
  public static final int LOST = 8;

  public static final Route UNKNOWN = new Route(LOST, false);

  static Route read(ScaleReader in) {
    int distance = in.u8();
    if (distance > LOST) {
      throw new DecodeException("a distance of " + distance + " is over " + LOST);
    }
    return new Route(distance, in.bool());
  }

  @Override
  public Tag tag() {
    return Tag.ROUTE;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u8(distance).bool(asks);
  }
}
