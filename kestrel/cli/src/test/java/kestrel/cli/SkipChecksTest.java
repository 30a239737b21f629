package kestrel.cli;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Four members are in round 20, and F is block 10. */
class SkipChecksTest {
  private static final long SET = 7;

  @Test
  void aPrevoteAboveFinalityStopsNoSkipButAPrecommitDoes() {
    SavedRounds saved = saved(10, votes(20, PREVOTE, 11, 11, 11));

    assertThat(signIn(logOf(PREVOTE, 11), saved)).isNull();
    assertThat(signIn(logOf(PRECOMMIT, 10), saved)).isNull();
    assertThat(signIn(logOf(PRECOMMIT, 11), null)).contains("block 11");
  }

  @Test
  void aNodeWithNoLogTakesAQuorumOfPrevotesForItsOwnPrecommit() {
    assertThat(signIn(List.of(), saved(10, votes(20, PREVOTE, 11, 11)))).isNull();
    assertThat(signIn(List.of(), saved(10, votes(20, PREVOTE, 11, 11, 11)))).contains("round 20");
  }

  @Test
  void theLastRoundsPrecommitsMustRuleAHigherBlockOut() {
    List<SigningLog> logs = logOf(PREVOTE, 11);

    assertThat(signIn(logs, saved(10, votes(19, PRECOMMIT, 10, 10, 10, 11)))).isNull();
    assertThat(signIn(logs, saved(10, votes(19, PRECOMMIT, 10, 10, 11)))).contains("round 19");
  }

  @Test
  void aChainThatHasGoneBackIsSeenInTheSavedRounds() {
    assertThat(signIn(List.of(), saved(12, List.of()))).contains("had finalized block 12");
  }

  @Test
  void theMarginOutgrowsTheRoundsThatMayHaveBeenForgotten() {
    ChainParams params = ChainParams.preset(0, 6000);

    assertThat(SkipChecks.marginRounds(params, -6000)).isEqualTo(500);
    assertThat(SkipChecks.marginRounds(params, 1000 * 6000)).isEqualTo(10_000);
  }

  private static @Nullable String signIn(List<SigningLog> logs, @Nullable SavedRounds saved) {
    return new SkipChecks(SET, 3, 10, logs, saved).signOfFinality();
  }

  private static List<SigningLog> logOf(VoteKind kind, long number) {
    Vote vote = votes(20, kind, number).getFirst();
    return List.of(
        SigningLog.empty(vote.voter(), true)
            .after(new SigningRequest.Cast(vote.voter(), vote.ballot())));
  }

  private static SavedRounds saved(long finalized, List<Vote> votes) {
    return new SavedRounds(finalized, new Position(SET, 20), votes, FinalityProof.GENESIS);
  }

  private static List<Vote> votes(long round, VoteKind kind, long... numbers) {
    return IntStream.range(0, numbers.length)
        .mapToObj(member -> {
          SigningKey secret = SigningKey.fromSeed(new Hash(0, 0, 0, member).toBytes());
          Ballot ballot =
              new Ballot(new Position(SET, round), kind, new BlockId(Hash.ZERO, numbers[member]));
          return new Vote(ballot, secret.key(), secret.sign(ballot.encode()));
        })
        .toList();
  }
}
