package kestrel.protocol.vote;

import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** What a vote says. Its encoding is the 53 bytes that a validator signs (E8). */
public record Ballot(Position position, VoteKind kind, BlockId target) implements Encodable {
  /** F3: how far above F a vote can reach, and so how long a chain it can make a node hold. */
  public static final int REACH_BLOCKS = 64;

  /** F3: the same, in bytes of headers. Any one header is smaller. */
  public static final int REACH_BYTES = 128 << 10;

  /** F3: whether a vote can stand on a chain of so many headers above F, of so many bytes. */
  public static boolean isWithinReach(long blocks, long bytes) {
    return blocks <= REACH_BLOCKS && bytes <= REACH_BYTES;
  }

  public static Ballot read(ScaleReader in) {
    VoteKind kind = VoteKind.read(in);
    BlockId target = BlockId.read(in);
    long round = Position.readRound(in);
    return new Ballot(new Position(Position.readSetId(in), round), kind, target);
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(kind).put(target).u64(position.round()).u64(position.setId());
  }
}
