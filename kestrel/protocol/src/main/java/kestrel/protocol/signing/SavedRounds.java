package kestrel.protocol.signing;

import java.util.List;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;

/**
 * A position and the votes held there, as S3.2 keeps them across a restart.
 *
 * @param finalizedNumber F's at the time. With a lower F those votes could give too low an estimate
 */
public record SavedRounds(
    long finalizedNumber, Position position, List<Vote> votes, FinalityProof proof)
    implements Encodable {
  public static SavedRounds read(ScaleReader in) {
    return new SavedRounds(
        in.u64(), Position.read(in), in.list(Vote::read), FinalityProof.read(in));
  }

  @Override
  public void write(ScaleWriter out) {
    out.u64(finalizedNumber).put(position).list(votes, ScaleWriter::put).put(proof);
  }
}
