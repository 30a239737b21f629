package kestrel.consensus;

import static java.util.Objects.requireNonNull;

import kestrel.codec.Encodable;
import kestrel.codec.Header;
import kestrel.codec.Position;
import kestrel.codec.Reader;
import kestrel.codec.ValidatorSet;
import kestrel.codec.Writer;

/** A finalized block, with the set that is current there (F1): all that consensus needs of it. */
public record Checkpoint(Header header, long setId, ValidatorSet set) implements Encodable {
  public static Checkpoint genesis(Header genesis) {
    return new Checkpoint(
        genesis, Position.first(genesis.hash()).setId(), requireNonNull(genesis.announcement()));
  }

  public static Checkpoint decode(byte[] bytes) {
    return Reader.decode(bytes, Checkpoint::read);
  }

  public static Checkpoint read(Reader in) {
    return new Checkpoint(
        Header.read(in),
        Position.readSetId(in),
        new ValidatorSet(in.list(ValidatorSet.MAX_MEMBERS, Reader::key)));
  }

  @Override
  public void write(Writer out) {
    out.put(header).u64(setId).list(set.members(), Writer::key);
  }

  /** The checkpoint at a block that this set finalized. */
  public Checkpoint movedTo(Header block) {
    ValidatorSet next = block.announcement();
    return next == null
        ? new Checkpoint(block, setId, set)
        : new Checkpoint(block, setId + 1, next);
  }
}
