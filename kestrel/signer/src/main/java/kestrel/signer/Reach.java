package kestrel.signer;

import java.util.List;
import kestrel.codec.Ballot;
import kestrel.codec.Position;
import kestrel.codec.VoteKind;
import kestrel.consensus.KeyLog;

/** How far a key has signed: a position and a stage within it (S10). */
record Reach(Position position, int stage) implements Comparable<Reach> {
  private static final List<VoteKind> STAGES =
      List.of(VoteKind.PROPOSAL, VoteKind.PREVOTE, VoteKind.PRECOMMIT);

  static final Reach NONE = new Reach(Position.ZERO, 0);

  static Reach of(Ballot vote) {
    return new Reach(vote.position(), STAGES.indexOf(vote.kind()));
  }

  /** The highest vote in the log. */
  static Reach recordedIn(KeyLog log) {
    return log.votes().stream().map(Reach::of).reduce(NONE, Reach::max);
  }

  /** All that the log accounts for: its floor stands for every vote that it has forgotten. */
  static Reach coveredBy(KeyLog log) {
    return recordedIn(log).max(new Reach(log.floor(), STAGES.size() - 1));
  }

  boolean isAheadOf(Reach other) {
    return compareTo(other) > 0;
  }

  Reach max(Reach other) {
    return isAheadOf(other) ? this : other;
  }

  @Override
  public int compareTo(Reach other) {
    int byPosition = position.compareTo(other.position);
    return byPosition != 0 ? byPosition : Integer.compare(stage, other.stage);
  }
}
