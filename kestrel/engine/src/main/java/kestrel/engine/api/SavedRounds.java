package kestrel.engine.api;

import java.util.List;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;

/** A position and the votes held there, as S3 keeps them across a restart. */
public record SavedRounds(Position position, List<Vote> votes) implements Encodable {
  public static SavedRounds decode(byte[] bytes) {
    return ScaleReader.decode(bytes, in -> new SavedRounds(Position.read(in), in.list(Vote::read)));
  }

  @Override
  public void write(ScaleWriter out) {
    out.put(position).list(votes, ScaleWriter::put);
  }
}
