package kestrel.consensus;

import java.util.List;
import kestrel.codec.Encodable;
import kestrel.codec.Position;
import kestrel.codec.Reader;
import kestrel.codec.Vote;
import kestrel.codec.Writer;

/** A position and the votes held there, as S3 keeps them across a restart. */
public record SavedRounds(Position position, List<Vote> votes) implements Encodable {
  public static SavedRounds decode(byte[] bytes) {
    return Reader.decode(bytes, in -> new SavedRounds(Position.read(in), in.list(Vote::read)));
  }

  @Override
  public void write(Writer out) {
    out.put(position).list(votes, Writer::put);
  }
}
