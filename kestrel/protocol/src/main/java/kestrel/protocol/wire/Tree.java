package kestrel.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * The sender's place in the trees, and what it is to the receiver (N17.1).
 *
 * @param isFed whether it relies on the trees
 * @param isQuiet whether it needs no news of votes from the receiver
 * @param room the most that it would give the receiver, as one more child
 * @param roots those among its peers
 */
public record Tree(
    Role role,
    boolean isFed,
    boolean isQuiet,
    Portion room,
    Portion takes,
    Portion gives,
    List<Root> roots)
    implements Message {
  public static final int MAX_ROOTS = 32;

  public static final Tree NONE =
      new Tree(
          Role.LEAF, false, false, Portion.NOTHING, Portion.NOTHING, Portion.NOTHING, List.of());

  public enum Role {
    LEAF,
    HUB,
    ROOT
  }

  /** A child's share of what its parent has. */
  public enum Portion {
    NOTHING,
    /** With heartbeats and words. */
    VOTES,
    /** Transactions too. */
    ALL;

    public boolean covers(Portion other) {
      return compareTo(other) >= 0;
    }
  }

  /** {@code isNear} is as seen from the sender. */
  public record Root(String address, boolean isNear, Portion room) {}

  static Tree read(ScaleReader in) {
    return new Tree(
        oneOf(Role.values(), in),
        in.bool(),
        in.bool(),
        oneOf(Portion.values(), in),
        oneOf(Portion.values(), in),
        oneOf(Portion.values(), in),
        in.list(
            MAX_ROOTS,
            _ -> new Root(Hello.readAddress(in), in.bool(), oneOf(Portion.values(), in))));
  }

  private static <T> T oneOf(T[] values, ScaleReader in) {
    int number = in.u8();
    if (number >= values.length) {
      throw new DecodeException("there is no role or share " + number);
    }
    return values[number];
  }

  @Override
  public Tag tag() {
    return Tag.TREE;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u8(role.ordinal()).bool(isFed).bool(isQuiet);
    out.u8(room.ordinal()).u8(takes.ordinal()).u8(gives.ordinal());
    out.list(
        roots,
        (_, root) ->
            out.bytes(root.address.getBytes(UTF_8)).bool(root.isNear).u8(root.room.ordinal()));
  }
}
