package kestrel.protocol.signing;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.vote.Ballot;
import org.jspecify.annotations.Nullable;

/**
 * What a signing log knows of who has held its key (S13).
 *
 * @param claim the one by which the key was last admitted
 * @param later the greater ones that were drawn with this log, or taken back (S15.1). The greatest
 *     of a run stands for all of that run, so there is at most one for each start
 */
public record Term(Claim claim, List<Claim> later) {
  /** Forgetting a claim that the chain counts costs the log its trust, so this is generous. */
  public static final int MAX_LATER = 1024;

  public static final Term NONE = new Term(Claim.ZERO, List.of());

  public Term {
    later = later.isEmpty() ? List.of() : greatestAbove(claim, later);
  }

  private static List<Claim> greatestAbove(Claim least, List<Claim> claims) {
    List<Claim> above =
        Claim.greatestOfEachRun(claims).stream().filter(c -> c.isGreaterThan(least)).toList();
    return above.subList(Math.max(0, above.size() - MAX_LATER), above.size());
  }

  /** The greatest logged claim of this run, or null. */
  public @Nullable Claim latestOf(long run) {
    for (Claim logged : later) {
      if (logged.run() == run) {
        return logged;
      }
    }
    return null;
  }

  /** Whether it shows that some process has asked for the key without this log. */
  public boolean isOvertakenBy(Claim other) {
    return other.isGreaterThan(claim) && !knows(other);
  }

  public boolean knows(Claim other) {
    return latestOf(other.run()) instanceof Claim logged && logged.base() >= other.base();
  }

  public Term logging(Claim drawn) {
    return joining(new Term(Claim.ZERO, List.of(drawn)));
  }

  public Term raisedTo(Claim least) {
    return joining(new Term(least, List.of()));
  }

  /** S10, S11: the greater term, and the claims of both. */
  public Term joining(Term other) {
    List<Claim> both = new ArrayList<>(later);
    both.addAll(other.later);
    return new Term(other.claim.isGreaterThan(claim) ? other.claim : claim, both);
  }

  /**
   * How far the finalized chain has surely been read, if the key has voted for that number. The
   * vote may have been for a fork, which left the chain within its reach (F3).
   */
  public long readUpTo(long voted) {
    return Math.max(claim.base(), voted - Ballot.REACH_BLOCKS);
  }
}
