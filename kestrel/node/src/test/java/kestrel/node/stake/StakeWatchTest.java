package kestrel.node.stake;

import static kestrel.chain.SmallChain.GENESIS;
import static kestrel.chain.SmallChain.SET;
import static kestrel.chain.SmallChain.child;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import kestrel.chain.SmallChain;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.StartState;
import kestrel.engine.consensus.Consensus;
import kestrel.node.Engines;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.stake.Reports;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Equivocation;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.txpool.SubmitResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** X12: which of the things that consensus has seen reach the pool as reports. */
class StakeWatchTest {
  private static final Key KEY = SET.member(0);
  private static final Signature BLANK = Signature.fromBytes(new byte[Signature.BYTES]);
  private static final long T = GENESIS.params().gossipMillis();

  private final Header first = child(GENESIS, 1, null);
  private final Header rival = child(GENESIS, 2, null);
  private final Header second = child(first, 3, null);
  private final Map<Hash, Header> stored = new HashMap<>();
  private final List<Transaction> offered = new ArrayList<>();
  private final StakeWatch watch;

  StakeWatchTest(@TempDir Path data) {
    Reporter reporter =
        new Reporter(
            _ -> Optional.of(new StakeRules(1000, 40)),
            () -> second,
            report -> {
              offered.add(report);
              return new SubmitResult.Added();
            },
            (_, _) -> Optional.of(BLANK),
            new SavedReports(data));
    watch = new StakeWatch(reporter, Runnable::run, stored::get);
  }

  @Test
  void twoSealsAreReportedAtOnceAndOnlyOnce() {
    watch.handled(at(GENESIS), 0);
    watch.offended(new Equivocation.DoubleBlock(KEY, first, rival));

    watch.handled(at(GENESIS), 1);
    assertThat(offered).containsExactly(Reports.seals(KEY, first, rival));
    watch.handled(at(first), 2);
    assertThat(offered).hasSize(1);
  }

  @Test
  void twoVotesAreReportedWithinTOfBothHeadersBeingHeldOrStored() {
    Consensus consensus = at(GENESIS);
    watch.offended(twoVotes(first, rival));
    watch.handled(consensus, 0);
    stored.put(first.hash(), first);
    watch.handled(consensus, T);
    consensus.header(rival);

    watch.handled(consensus, 2 * T - 1);
    assertThat(offered).isEmpty();
    watch.handled(consensus, 2 * T);
    assertThat(offered).containsExactly(Reports.votes(vote(first), first, vote(rival), rival));
  }

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, false, true", "2, true, false"})
  void votesWaitForTheirHeadersUntilFinalityPassesThemOrEndsTheirSet(
      int higherTarget, boolean endsSet, boolean isReported) {
    Header other = higherTarget == 1 ? first : second;
    Consensus consensus = at(child(GENESIS, 1, endsSet ? SET : null));
    watch.offended(twoVotes(rival, other));
    watch.handled(at(GENESIS), 0);

    watch.handled(consensus, 1);
    stored.putAll(Map.of(rival.hash(), rival, other.hash(), other));
    watch.handled(consensus, 1 + T);

    assertThat(offered).hasSize(isReported ? 1 : 0);
  }

  @Test
  void votesThatAreSeenLateWaitUntilFinalityNextMoves() {
    watch.handled(at(first), 0);
    watch.offended(twoVotes(first, rival));
    watch.handled(at(first), 1);

    stored.put(rival.hash(), rival);
    watch.handled(at(first), 1 + T);

    assertThat(offered).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"-1, true", "600000, false"})
  void onlyAKeyThatVotesSaysThatItIsPresent(long startMillis, boolean votes) {
    ClaimSecret secret = ClaimSecret.of(_ -> BLANK, GENESIS.hash());
    StartState start =
        StartState.atGenesis(
            GENESIS, List.of(SigningLog.empty(KEY, false)), Map.of(KEY, secret), startMillis);

    watch.handled(new Consensus(start, EngineLimits.NODE), Math.max(0, startMillis));

    assertThat(offered).isEqualTo(votes ? List.of(Reports.presence(KEY, 0, BLANK)) : List.of());
  }

  private static Consensus at(Header finalized) {
    return Engines.at(GENESIS, new Checkpoint(finalized, SmallChain.FIRST_SET, SET)).consensus();
  }

  private static Equivocation twoVotes(Header one, Header other) {
    return new Equivocation.DoubleVote(vote(one), vote(other));
  }

  private static Vote vote(Header target) {
    return new Vote(
        new Ballot(Position.first(GENESIS.hash()), VoteKind.PREVOTE, target.id()), KEY, BLANK);
  }
}
