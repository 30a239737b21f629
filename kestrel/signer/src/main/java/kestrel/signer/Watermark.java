package kestrel.signer;

import java.util.List;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;

/** How far a key has signed: a position and a stage within it (S10). */
record Watermark(Position position, int stage) implements Comparable<Watermark> {
  private static final List<VoteKind> STAGES =
      List.of(VoteKind.PROPOSAL, VoteKind.PREVOTE, VoteKind.PRECOMMIT);

  static final Watermark NONE = new Watermark(Position.ZERO, 0);

  static Watermark of(Ballot vote) {
    return new Watermark(vote.position(), STAGES.indexOf(vote.kind()));
  }

  /** The highest vote in the log. */
  static Watermark recordedIn(SigningLog log) {
    return log.votes().stream().map(Watermark::of).reduce(NONE, Watermark::max);
  }

  /** All that the log accounts for: its floor stands for every vote that it has forgotten. */
  static Watermark coveredBy(SigningLog log) {
    return recordedIn(log).max(new Watermark(log.floor(), STAGES.size() - 1));
  }

  boolean isAheadOf(Watermark other) {
    return compareTo(other) > 0;
  }

  Watermark max(Watermark other) {
    return isAheadOf(other) ? this : other;
  }

  @Override
  public int compareTo(Watermark other) {
    int byPosition = position.compareTo(other.position);
    return byPosition != 0 ? byPosition : Integer.compare(stage, other.stage);
  }
}
