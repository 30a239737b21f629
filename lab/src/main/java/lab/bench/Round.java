package lab.bench;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.Votes;

/**
 * The emulated members' votes for one block, each with the time at which it reaches the node's
 * peers. Each third of the members is a region.
 */
record Round(Header block, Casting prevotes, Casting precommits) {
  /** The times below are milliseconds in a round that has this many. Others are scaled. */
  private static final double SPAN = 300;

  private static final int FIRST_PREVOTE = 20;
  private static final int FIRST_PRECOMMIT = 150;
  private static final List<Integer> REGIONS = List.of(0, 40, 100);
  private static final int SPREAD_IN_A_REGION = 60;

  record Arrival(int member, Signature signature, long nanos) {}

  /**
   * @param arrivals the earliest first
   * @param quorumNanos when they are a quorum, without the node's own
   */
  record Casting(Ballot ballot, int members, List<Arrival> arrivals, long quorumNanos) {
    /** From a peer that has the first so many. */
    Votes message(int held, List<Arrival> included) {
      List<Signature> signatures =
          included.stream().sorted(comparingLong(Arrival::member)).map(Arrival::signature).toList();
      return Votes.of(
          ballot, members, membersOf(arrivals.subList(0, held)), membersOf(included), signatures);
    }

    private BitSet membersOf(List<Arrival> some) {
      BitSet bits = new BitSet(members);
      some.forEach(arrival -> bits.set(arrival.member));
      return bits;
    }
  }

  /** Spreads the votes over a span of time. */
  record Pace(ValidatorSet set, long startNanos, long spanNanos, RandomGenerator random) {
    Round of(Header block, List<Vote> prevotes, List<Vote> precommits) {
      return new Round(block, spread(prevotes, FIRST_PREVOTE), spread(precommits, FIRST_PRECOMMIT));
    }

    private Casting spread(List<Vote> votes, int first) {
      List<Arrival> arrivals = new ArrayList<>();
      for (Vote vote : votes) {
        int member = set.indexOf(vote.voter());
        double at =
            first + REGIONS.get(member % REGIONS.size()) + random.nextDouble(SPREAD_IN_A_REGION);
        arrivals.add(
            new Arrival(member, vote.signature(), startNanos + (long) (spanNanos * at / SPAN)));
      }
      arrivals.sort(comparingLong(Arrival::nanos));
      long quorumNanos = arrivals.get(set.threshold() - 1).nanos;
      return new Casting(votes.getFirst().ballot(), set.size(), arrivals, quorumNanos);
    }
  }
}
