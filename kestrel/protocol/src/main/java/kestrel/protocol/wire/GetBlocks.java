package kestrel.protocol.wire;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Asks for a run of blocks (N10). */
public record GetBlocks(long id, Start start, int count, boolean bodies) implements Request {
  public static final int MAX_COUNT = 256;

  /** Where the run begins, which also says which way it goes. */
  public sealed interface Start {}

  /** This block and its ancestors, on any branch. */
  public record DownFrom(Hash hash) implements Start {}

  /** The chain of the server's head, from this number up. */
  public record UpFrom(long number) implements Start {}

  static GetBlocks read(ScaleReader in) {
    long id = in.u32();
    Start start = in.bool() ? new UpFrom(in.u32()) : new DownFrom(in.hash());
    int count = in.u16();
    if (count < 1 || count > MAX_COUNT) {
      throw new DecodeException("cannot ask for " + count + " blocks");
    }
    return new GetBlocks(id, start, count, in.bool());
  }

  @Override
  public Blocks emptyAnswer() {
    return new Blocks(id, List.of());
  }

  @Override
  public Tag tag() {
    return Tag.GET_BLOCKS;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.u32(id);
    switch (start) {
      case DownFrom(Hash hash) -> out.bool(false).hash(hash);
      case UpFrom(long number) -> out.bool(true).u32(number);
    }
    out.u16(count).bool(bodies);
  }
}
