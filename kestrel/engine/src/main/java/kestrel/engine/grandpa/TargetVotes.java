package kestrel.engine.grandpa;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;

/** The held votes of one round, kind and target, by member index: a live view, for N7. */
public final class TargetVotes {
  private final Ballot ballot;
  private final BitSet members = new BitSet();
  private final NavigableMap<Integer, Vote> votes = new TreeMap<>();

  TargetVotes(Ballot ballot) {
    this.ballot = ballot;
  }

  void add(int member, Vote vote) {
    members.set(member);
    votes.put(member, vote);
  }

  public Ballot ballot() {
    return ballot;
  }

  /** A copy of the bitmap of those who voted so. */
  public BitSet members() {
    return (BitSet) members.clone();
  }

  public boolean has(int member) {
    return members.get(member);
  }

  public int size() {
    return votes.size();
  }

  /** The vote of a member that {@link #has} one. */
  public Vote vote(int member) {
    return requireNonNull(votes.get(member));
  }
}
