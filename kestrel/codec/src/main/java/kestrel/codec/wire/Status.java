package kestrel.codec.wire;

import kestrel.codec.BlockId;
import kestrel.codec.Position;
import kestrel.codec.Reader;
import kestrel.codec.Writer;

/** Where the sender stands (N3). Its round is 0 if it does not follow votes. */
public record Status(BlockId head, BlockId finalized, Position position) implements Message {
  static Status read(Reader in) {
    return new Status(
        BlockId.read(in),
        BlockId.read(in),
        new Position(Position.readSetId(in), in.u64Within(48, "a round")));
  }

  public boolean followsVotes() {
    return position.round() > 0;
  }

  @Override
  public Tag tag() {
    return Tag.STATUS;
  }

  @Override
  public void writeFields(Writer out) {
    out.put(head).put(finalized).put(position);
  }
}
