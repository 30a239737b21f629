package kestrel.cli;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/**
 * What a stopped node's own records say against a skip (S12).
 *
 * @param threshold of the current set
 * @param finalized F's number
 */
record SkipChecks(
    long setId, int threshold, long finalized, List<SigningLog> logs, @Nullable SavedRounds saved) {
  private static final long LEAST_MARGIN_ROUNDS = 500;

  /** A round waits 2T unless it or one of the two before finalizes a block. This leaves slack. */
  private static final long QUICK_ROUNDS_IN_SLOT = 4;

  /** More rounds than a set can get through in so long, whatever records of them are lost. */
  static long marginRounds(ChainParams params, long elapsedMillis) {
    return Math.max(
        LEAST_MARGIN_ROUNDS,
        QUICK_ROUNDS_IN_SLOT * (elapsedMillis / params.slotMillis())
            + elapsedMillis / params.gossipMillis());
  }

  /** The highest round of this set in the logs, which may have it from their mirror. */
  long loggedRound() {
    return logs.stream()
        .flatMap(log ->
            Stream.concat(Stream.of(log.floor()), log.votes().stream().map(Ballot::position)))
        .filter(position -> position.setId() == setId)
        .mapToLong(Position::round)
        .max()
        .orElse(0);
  }

  /** Why a block above F may be final, or null. */
  @Nullable String signOfFinality() {
    if (saved != null && saved.finalizedNumber() > finalized) {
      return "this node had finalized block " + saved.finalizedNumber();
    }
    for (SigningLog log : logs) {
      for (Ballot vote : log.votes()) {
        if (vote.kind() != VoteKind.PROPOSAL
            && vote.kind() != VoteKind.PREVOTE
            && vote.position().setId() >= setId
            && isAboveFinalized(vote)) {
          return "key %s has committed to block %d"
              .formatted(log.key().brief(), vote.target().number());
        }
      }
    }
    return saved != null && saved.position().setId() == setId ? signIn(saved) : null;
  }

  /**
   * A log forgets a precommit after two rounds, but every later estimate has a final block (F4).
   */
  private @Nullable String signIn(SavedRounds rounds) {
    long round = rounds.position().round();
    List<Vote> last = votesOf(rounds, round - 1);
    Stream<Vote> opposing =
        ofStage(last, VoteKind.PRECOMMIT).filter(vote -> !isAboveFinalized(vote.ballot()));
    if (!last.isEmpty() && !areQuorum(opposing)) {
      return "the precommits of round %d do not rule that out".formatted(round - 1);
    }
    List<Vote> prevotes = ofStage(votesOf(rounds, round), VoteKind.PREVOTE).toList();
    boolean knowsOwnVotes = !logs.isEmpty() && logs.stream().allMatch(SigningLog::trusted);
    return !knowsOwnVotes
            && areQuorum(prevotes.stream())
            && prevotes.stream().map(Vote::ballot).anyMatch(this::isAboveFinalized)
        ? "this node's keys may have precommitted one in round " + round
        : null;
  }

  private boolean isAboveFinalized(Ballot vote) {
    return vote.target().number() > finalized;
  }

  private boolean areQuorum(Stream<Vote> votes) {
    return votes.map(Vote::voter).distinct().count() >= threshold;
  }

  private static List<Vote> votesOf(SavedRounds rounds, long round) {
    return rounds.votes().stream()
        .filter(vote -> vote.ballot().position().round() == round)
        .toList();
  }

  private static Stream<Vote> ofStage(List<Vote> votes, VoteKind stage) {
    return votes.stream().filter(vote -> vote.ballot().kind().stage() == stage);
  }
}
