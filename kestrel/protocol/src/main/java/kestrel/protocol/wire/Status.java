package kestrel.protocol.wire;

import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Position;

/** Where the sender stands (N3). Its round is 0 if it does not follow votes. */
public record Status(BlockId head, BlockId finalized, Position position, long wallMillis)
    implements Message {
  /** From a sender that does not say what its clock reads. */
  public Status(BlockId head, BlockId finalized, Position position) {
    this(head, finalized, position, 0);
  }

  public Status at(long nowMillis) {
    return new Status(head, finalized, position, nowMillis);
  }

  static Status read(ScaleReader in) {
    return new Status(
        BlockId.read(in),
        BlockId.read(in),
        new Position(Position.readSetId(in), in.u64Within(48, "a round")),
        in.u64());
  }

  public boolean followsVotes() {
    return position.round() > 0;
  }

  @Override
  public Tag tag() {
    return Tag.STATUS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(head).put(finalized).put(position).u64(wallMillis);
  }
}
