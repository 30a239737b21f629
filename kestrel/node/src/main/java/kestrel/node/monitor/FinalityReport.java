package kestrel.node.monitor;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;

/** Why finality is where it is: the forks above F, and the current round's votes. */
public record FinalityReport(
    Block head,
    Block finalized,
    long set,
    long round,
    int members,
    int threshold,
    List<Tally> tallies,
    boolean restsOnRejected,
    List<Fork> forks,
    long slot,
    boolean followsVotes,
    List<String> beating) {

  private static final int MAX_FORKS = 16;

  public record Block(String hash, long number, long slot, String stateRoot) {
    Block(Header header) {
      this(header.hash().toString(), header.number(), header.slot(), header.stateRoot().toString());
    }
  }

  /** Votes of one kind by target, most first, and the members who have cast none. */
  public record Tally(String kind, List<Backing> targets, List<String> missing) {}

  public record Backing(String hash, long number, int members, List<String> voters) {}

  /** A chain up to its tip, from where it leaves F or an earlier fork of the list. */
  public record Fork(Block tip, long from, int parentFork, String status) {}

  /**
   * @param live the headers above F
   * @param slot the current one
   */
  public static FinalityReport of(
      ConsensusStatus status, List<Header> live, long slot, boolean followsVotes) {
    ValidatorSet set = status.finalized().set();
    return new FinalityReport(
        new Block(status.head()),
        new Block(status.finalized().header()),
        status.position().setId(),
        status.position().round(),
        set.size(),
        set.threshold(),
        status.tallies().stream().map(FinalityReport::tally).toList(),
        status.restsOnRejected(),
        forks(status.tips(), live),
        slot,
        followsVotes || !status.keys().isEmpty(),
        names(status.beating()));
  }

  /** Every member is in each tally, as a voter or as missing. */
  public boolean hasMember(String key) {
    Tally tally = tallies.getFirst();
    return tally.missing().contains(key)
        || tally.targets().stream().anyMatch(backing -> backing.voters().contains(key));
  }

  private static Tally tally(ConsensusStatus.RoundTally tally) {
    return new Tally(
        tally.kind().name().toLowerCase(Locale.ROOT),
        tally.targets().stream()
            .map(each ->
                new Backing(
                    each.target().hash().toString(),
                    each.target().number(),
                    each.members(),
                    names(each.voters())))
            .toList(),
        names(tally.missing()));
  }

  private static List<String> names(List<Key> keys) {
    return keys.stream().map(Key::toString).toList();
  }

  private static List<Fork> forks(List<ConsensusStatus.Tip> tips, List<Header> live) {
    Map<Hash, Header> byHash = live.stream().collect(toMap(Header::hash, identity()));
    Map<Hash, Integer> forkOf = new HashMap<>();
    List<Fork> forks = new ArrayList<>();
    for (ConsensusStatus.Tip tip : tips.subList(0, Math.min(tips.size(), MAX_FORKS))) {
      Hash hash = tip.header().hash();
      long number = tip.header().number();
      for (Header header;
          (header = byHash.get(hash)) != null && !forkOf.containsKey(hash);
          number--) {
        forkOf.put(hash, forks.size());
        hash = header.parentHash();
      }
      String status = tip.rejected() ? "rejected" : tip.status().name().toLowerCase(Locale.ROOT);
      forks.add(new Fork(new Block(tip.header()), number, forkOf.getOrDefault(hash, -1), status));
    }
    return forks;
  }
}
