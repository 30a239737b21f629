package kestrel.protocol.vote;

import static java.util.Objects.requireNonNull;

import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** A finalized block, with the set that is current there (F1): all that consensus needs of it. */
public record Checkpoint(Header header, long setId, ValidatorSet set) implements Encodable {
  public static Checkpoint genesis(Header genesis) {
    return new Checkpoint(
        genesis, Position.first(genesis.hash()).setId(), requireNonNull(genesis.announcement()));
  }

  public static Checkpoint decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Checkpoint::read);
  }

  public static Checkpoint read(ScaleReader in) {
    return new Checkpoint(
        Header.read(in),
        Position.readSetId(in),
        new ValidatorSet(in.list(ValidatorSet.MAX_MEMBERS, ScaleReader::key)));
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(header).u64(setId).list(set.members(), ScaleWriter::key);
  }

  /** The checkpoint at a block that this set finalized. */
  public Checkpoint movedTo(Header block) {
    ValidatorSet next = block.announcement();
    return next == null
        ? new Checkpoint(block, setId, set)
        : new Checkpoint(block, setId + 1, next);
  }
}
