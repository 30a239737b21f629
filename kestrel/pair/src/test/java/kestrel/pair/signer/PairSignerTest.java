package kestrel.pair.signer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Heard;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.Show;
import kestrel.protocol.pair.SignerMessage.ShowBlock;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.pair.SignerMessage.Trial;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.Term;
import kestrel.protocol.stake.Statement;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.signer.FollowedSetFile;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.signer.SlashingProtection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slots are of 6 s, so T is 1 s and a node's credit 3 s. */
class PairSignerTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final long STEP_MILLIS = 100;
  private static final ChainParams PARAMS = ChainParams.preset(0, 6000);
  private static final Hash GENESIS = hash(0);
  private static final byte[] SEED = hash(100).toBytes();
  private static final Key KEY = Signer.keyOf(SEED);

  private static final BlockId BLOCK = new BlockId(hash(500), 50);
  private static final List<SigningKey> MEMBERS =
      IntStream.range(0, 4).mapToObj(i -> SigningKey.fromSeed(hash(200 + i).toBytes())).toList();
  private static final ValidatorSet SET =
      new ValidatorSet(MEMBERS.stream().map(SigningKey::key).toList());

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<List<SignerMessage>> heard = List.of(new ArrayList<>(), new ArrayList<>());
  private final MemoryDisk mirror = new MemoryDisk();
  private MemoryDisk disk = new MemoryDisk();
  private final Progress[] progress = {at(5, 10), at(5, 10)};
  private PairSigner signer;
  private List<byte[]> seeds = List.of(SEED);
  private final List<String> warnings = new ArrayList<>();
  private List<Key> identities =
      List.of(Signer.keyOf(hash(300).toBytes()), Signer.keyOf(hash(301).toBytes()));
  private ChainParams params = PARAMS;
  private boolean failsOver;
  private long timerMillis;

  PairSignerTest() throws SignerException {
    try (SlashingProtection logs =
        SlashingProtection.open(GENESIS, List.of(KEY), disk, mirror, true)) {
      logs.trust(List.of(KEY));
    }
    signer = restart();
  }

  @Test
  void aWishIsPassedOnAndSignedOnlyWithConsent() throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    assertThat(heard(B, Wish.class)).containsExactly(wish);
    assertThat(votes()).isEmpty();

    say(B, new Answer(wish.id(), Reply.CONSENT));
    assertThat(votes()).containsExactly(wish.base());
  }

  @Test
  void aPlaceIsSignedOnceEvenAfterAPowerCut() throws SignerException {
    agree(prevote(5, 1));
    agree(draft(20, 1));
    signer = restart();
    agree(prevote(5, 2));
    agree(draft(20, 2));
    assertThat(votes()).containsOnly(prevote(5, 1).base());
    assertThat(heard(A, Sealed.class)).hasSize(1);
  }

  @Test
  void anAnswerToANewWishEndsANodesGrace() throws SignerException {
    pass(2000);
    agree(prevote(5, 1));

    signer.disconnected(B);

    step();
    assertThat(last(A, Pair.class).partner()).isEqualTo(Partner.ABSENT);
  }

  @Test
  void aNodeThatExitsIsNotWaitedFor() throws SignerException {
    signer.disconnected(B);
    say(A, prevote(5, 1));
    assertThat(votes()).hasSize(1);
    assertThat(last(A, Pair.class).partner()).isEqualTo(Partner.ABSENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void aNodeThatFreezesIsWaitedForFourSecondsBeyondItsGrace(int pauseMillis)
      throws SignerException {
    say(A, prevote(5, 1));
    timerMillis += pauseMillis;
    pass(Math.min(pauseMillis, 19_000) + 2500, A);
    assertThat(votes()).isEmpty();
    pass(1500, A);
    assertThat(votes()).hasSize(1);
  }

  @Test
  void aNodeThatIsBusyForHalfOfEachSlotIsSoonAbsentAndStaysSo() throws SignerException {
    List<Boolean> present = new ArrayList<>();
    for (int round = 5; round < 11; round++) {
      progress[A] = at(round, 10);
      say(A, progress[A]);
      Wish wish = prevote(round, round);
      say(A, wish);
      say(B, new Answer(wish.id(), Reply.Wait.WORK));
      pass(2900, A, B);
      say(B, new Answer(wish.id(), Reply.CONSENT));
      pass(3100, A, B);
      present.add(isPresent(B));
    }
    assertThat(present).containsExactly(true, false, false, false, false, false);
    pass(9000, A, B);
    assertThat(isPresent(B)).isTrue();
  }

  @Test
  void aNodeThatCountsOtherwiseIsWaitedForWithAnAlarmUntilTheOperatorChooses()
      throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.VOTES));
    pass(10_000, A, B);
    assertThat(last(B, Pair.class).dispute()).contains("prevote", "counts the votes otherwise");
    pass(200_000, A, B);
    assertThat(votes()).isEmpty();

    signer.choose(OptionalInt.of(A));
    step();
    assertThat(votes()).hasSize(1);
    assertThat(last(A, Pair.class).dispute()).isEmpty();
  }

  enum Delay {
    IT_IS_STARVED,
    ITS_PARTNER_IS_SLOW_TO_SHOW,
    THE_VOTES_NAME_A_LONG_FORK
  }

  static Stream<Arguments> everyDelayAndSlot() {
    return Stream.of(Delay.values())
        .flatMap(delay -> Stream.of(1000, 6000).map(slot -> Arguments.of(delay, slot)));
  }

  /** Two slots of 1 s are less than a node's credit, and two of 6 s are more. */
  @ParameterizedTest
  @MethodSource("everyDelayAndSlot")
  void aNodeThatGetsTheVotesLateAndThenAgreesIsNotSaidToHaveABug(Delay delay, int slotMillis)
      throws SignerException {
    params = ChainParams.preset(0, slotMillis);
    restart();
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.VOTES));
    say(B, new AskVotes(7));
    switch (delay) {
      case IT_IS_STARVED -> {
        say(A, new ShowVotes(List.of()));
        pass(2L * slotMillis, A);
      }
      case ITS_PARTNER_IS_SLOW_TO_SHOW -> {
        pass(2L * slotMillis, A, B);
        say(A, new ShowVotes(List.of()));
      }
      case THE_VOTES_NAME_A_LONG_FORK -> {
        say(A, new ShowVotes(List.of()));
        for (int name = 0; name < 2 * slotMillis / 100; name++) {
          Block block = ((Wish.ToSeal) draft(11, name)).draft();
          say(B, new AskBlock(block.hash()));
          say(A, new ShowBlock(block));
          pass(100, A, B);
        }
      }
    }

    say(B, new Answer(wish.id(), Reply.CONSENT));

    assertThat(votes()).hasSize(1);
    assertThat(signer.status().disputes()).isZero();
  }

  @Test
  void aNodeThatIsShownTheVotesAndStillCountsOtherwiseRaisesTheAlarmWithinTwoSlots()
      throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.VOTES));

    for (int second = 0; second < 8; second++) {
      say(B, new AskVotes(7));
      say(A, new ShowVotes(List.of()));
      pass(1000, A, B);
    }

    assertThat(last(A, Pair.class).dispute()).contains("counts the votes otherwise");
    assertThat(isPresent(A)).isTrue();
  }

  @Test
  void aNodeThatNeverShowsTheVotesForItsWishIsAbsent() throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.VOTES));
    say(B, new AskVotes(7));

    pass(4500, A, B);

    assertThat(isPresent(A)).isFalse();
  }

  @Test
  void aNodeThatLacksABlockIsWaitedForUntilItHasBeenShownIt() throws SignerException {
    Block block = ((Wish.ToSeal) draft(11, 1)).draft();
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BLOCK));
    for (int second = 0; second < 6; second++) {
      say(B, new AskBlock(block.hash()));
      say(A, new ShowBlock(((Wish.ToSeal) draft(11, 2)).draft()));
      pass(1000, A, B);
    }
    assertThat(votes()).isEmpty();

    for (int second = 0; second < 5; second++) {
      say(B, new AskBlock(block.hash()));
      say(A, new ShowBlock(block));
      pass(1000, A, B);
    }
    assertThat(votes()).hasSize(1);
    assertThat(last(A, Pair.class).dispute()).isEmpty();
  }

  @Test
  void aNodeThatIsShownBlockAfterBlockIsNotLateForTheirTimeOnTheWire() throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BLOCK));
    for (int name = 0; name < 60; name++) {
      Block block = ((Wish.ToSeal) draft(11, name)).draft();
      say(B, new AskBlock(block.hash()));
      pass(200, A, B);
      say(A, new ShowBlock(block));
      pass(200, A, B);
    }
    assertThat(votes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"60, 60, false", "60, 2, true", "300, 300, true"})
  void beingShownALongChainRaisesNoAlarmUnlessItRepeatsOrNeverEnds(
      int shows, int blocks, boolean isAlarmed) throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BLOCK));
    for (int count = 0; count < shows; count++) {
      Block block = ((Wish.ToSeal) draft(11, count % blocks)).draft();
      say(B, new AskBlock(block.hash()));
      pass(200, A, B);
      say(A, new ShowBlock(block));
      pass(200, A, B);
    }

    assertThat(last(A, Pair.class).isInDispute()).isEqualTo(isAlarmed);
  }

  @Test
  @KnownBug(value = "slow-shows-raise-false-alarm", failsWith = "the alarm")
  void norIfThePartnerTakesMostOfASlotToShowEachBlock() throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BLOCK));
    for (int count = 0; count < 11; count++) {
      Block block = ((Wish.ToSeal) draft(11, count)).draft();
      for (int ask = 0; ask < 5; ask++) {
        say(B, new AskBlock(block.hash()));
        pass(1000, A, B);
      }
      say(A, new ShowBlock(block));
    }

    assertThat(last(A, Pair.class).dispute()).as("the alarm").isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"WORK", "VOTES"})
  void aWishWithNoKeyShowsAHungNodeButSignsNothingAndRaisesNoAlarm(Reply.Wait wait)
      throws SignerException {
    Wish wish = new Wish.ToVote(prevote(5, 1).ballot(), List.of());
    say(A, wish);
    say(B, new Answer(wish.id(), wait));
    pass(20_000, A, B);

    assertThat(heard(B, Wish.class)).containsExactly(wish);
    assertThat(isPresent(B)).isEqualTo(wait != Reply.Wait.WORK);
    assertThat(last(A, Pair.class).dispute()).isEmpty();
    assertThat(signer.status().signedAlone()).isZero();
  }

  @Test
  void aDraftThatIsPassedOverRaisesTheAlarmUnlessItsWisherConcedes() throws SignerException {
    Wish lost = draft(11, 1);
    say(A, lost);
    say(B, new Answer(lost.id(), Reply.Wait.BETTER));
    say(A, new Answer(lost.id(), Reply.Wait.BETTER));
    pass(20_000, A, B);
    assertThat(last(A, Pair.class).dispute()).isEmpty();

    Wish misjudged = draft(14, 2);
    say(A, misjudged);
    say(B, new Answer(misjudged.id(), Reply.Wait.BETTER));
    pass(8_000, A, B);
    assertThat(last(A, Pair.class).dispute()).contains("draft", "prefers another block");
  }

  @Test
  void aDraftIsSealedOnlyWithTheKeyThatThePartnerJudged() throws SignerException {
    seeds = List.of(SEED, hash(101).toBytes());
    Key otherKey = Signer.keyOf(seeds.getLast());
    disk.cutPower(0);
    mirror.cutPower(0);
    try (SlashingProtection logs =
        SlashingProtection.open(GENESIS, List.of(KEY, otherKey), disk, mirror, true)) {
      logs.trust(List.of(otherKey));
    }
    signer = restart();
    assertThat(signer.status().untrustedKeys()).isZero();
    Wish.ToSeal judged = (Wish.ToSeal) draft(11, 1);
    Wish other = new Wish.ToSeal(otherKey, judged.draft());
    say(A, judged);
    say(B, other);
    assertThat(heard(A, Sealed.class)).isEmpty();

    say(A, other);
    say(B, new Answer(judged.id(), Reply.CONSENT));
    assertThat(signer.status().signedByBoth()).isOne();
    assertThat(heard(B, Wish.ToSeal.class)).containsExactly(judged);
    assertThat(last(A, Sealed.class).header().isSealedBy(KEY)).isTrue();
  }

  @Test
  void aNodeThatOverstatesItsFinalizedSlotLosesNoDraftAndKeepsNobodyOut() throws SignerException {
    progress[A] = at(5, 1_000_000);
    say(A, progress[A]);
    agree(draft(11, 1));
    assertThat(heard(A, Sealed.class)).hasSize(1);

    signer.disconnected(B);
    say(A, draft(12, 2));
    connect(B);
    assertThat(isPresent(B)).isTrue();
    agree(draft(13, 3));
    assertThat(heard(A, Sealed.class)).hasSize(3);
  }

  @Test
  void thePartnerIsSparedKeysThatAreNotHeldAndTrialsOutsideADispute() throws SignerException {
    Key stranger = Signer.keyOf(hash(7).toBytes());
    say(A, new Wish.ToVote(prevote(5, 1).ballot(), List.of(KEY, stranger, KEY)));
    say(A, new Trial(1, GENESIS, 11, KEY, List.of()));
    assertThat(last(B, Wish.ToVote.class).keys()).containsExactly(KEY);
    assertThat(heard(B, Trial.class)).isEmpty();
  }

  @Test
  void aVotePastTheWishersOwnRoundIsNotSignedEvenAlone() throws SignerException {
    signer.disconnected(B);
    say(A, prevote(15, 1));
    assertThat(votes()).isEmpty();
  }

  @Test
  void aNodeLiftsItsOwnBanByWishingForThatBlock() throws SignerException {
    refuse(prevote(5, 1));
    say(A, prevote(5, 1));
    assertThat(last(A, Pair.class).bans()).hasSize(1);
    say(B, prevote(5, 1));
    assertThat(last(A, Pair.class).bans()).isEmpty();
  }

  @Test
  void inADisputeANodeWhoseWorkHasStoppedIsPassedOver() throws SignerException {
    refuse(prevote(5, 1));
    Wish wish = prevote(5, 2);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.WORK));
    pass(16_000, A, B);
    assertThat(votes()).hasSize(1);
  }

  @Test
  void inADisputeASlowNodeIsNotPassedOver() throws SignerException {
    refuse(prevote(5, 1));
    for (int slot = 11; slot < 17; slot++) {
      Wish wish = draft(slot, slot);
      say(A, wish);
      say(B, new Answer(wish.id(), Reply.Wait.WORK));
      pass(10_000, A, B);
      say(B, new Answer(wish.id(), new Reply.Refusal(wish.id(), "X3")));
    }
    assertThat(heard(A, Sealed.class)).isEmpty();
  }

  @Test
  void aRefusedBlockGetsNoVoteAfterTheNodeDiesWhateverItsPartnerRefuses() throws SignerException {
    Wish refused = prevote(5, 1);
    refuse(refused);
    for (int other = 2; other < 200; other++) {
      Wish wish = prevote(5, other);
      say(B, wish);
      say(A, new Answer(wish.id(), new Reply.Refusal(wish.base().hash(), "X3")));
      pass(200, A, B);
    }
    signer.disconnected(B);
    say(A, refused);
    assertThat(last(A, Pair.class).bans()).containsExactly(refused.base().hash());
    assertThat(votes()).isEmpty();
  }

  @Test
  void bansEndWhenTheNodeIsBackPerhapsPatched() throws SignerException {
    refuse(prevote(5, 1));
    signer.disconnected(B);
    connect(B);
    assertThat(last(A, Pair.class).bans()).isEmpty();
  }

  @Test
  void aRestartedNodeIsNotWaitedForUntilItHasCaughtUp() throws SignerException {
    signer.disconnected(B);
    progress[B] = new Progress("test", false, new Position(7, 1), hash(2), 2);
    connect(B);
    assertThat(isPresent(B)).isFalse();
    say(B, progress[A]);
    assertThat(isPresent(B)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {9, 10})
  void aNodeAtAnotherFinalBlockIsLetInUnlessItsSlotIsEarlier(long slot) throws SignerException {
    signer.disconnected(B);
    progress[B] = new Progress("test", false, new Position(7, 5), hash(2), slot);
    connect(B);
    assertThat(isPresent(B)).isEqualTo(slot == 10);
  }

  @Test
  void aNodeThatWasPassedOverComesBackOnceTheOperatorsChoiceIsLifted() throws SignerException {
    signer.choose(OptionalInt.of(A));
    pass(10_000, A, B);
    assertThat(isPresent(B)).isFalse();

    signer.choose(OptionalInt.empty());
    pass(10_000, A, B);
    assertThat(isPresent(B)).isTrue();
  }

  @Test
  void theNodeWhoseDraftIsSealedBecomesTheDrafter() throws SignerException {
    assertThat(last(A, Pair.class).drafts()).isTrue();
    Wish wish = draft(20, 1);
    say(B, wish);
    say(A, new Answer(wish.id(), Reply.CONSENT));
    assertThat(last(A, Pair.class).drafts()).isFalse();
    assertThat(last(B, Pair.class).drafts()).isTrue();
  }

  @Test
  void aFloodReachesThePartnerAsATrickleAndUsesNoneOfItsShare() throws SignerException {
    for (int copy = 0; copy < 1000; copy++) {
      say(A, prevote(5, copy));
      say(A, new AskVotes(7));
      say(A, new ShowVotes(List.of()));
    }
    assertThat(heard(B, Wish.class)).hasSize(16);
    assertThat(heard(B, Ask.class)).filteredOn(new AskVotes(7)::equals).hasSize(16);
    assertThat(heard(B, Show.class)).isEmpty();

    say(B, prevote(5, 1000));
    assertThat(heard(A, Wish.class)).hasSize(1);
  }

  @Test
  void aLostLogIsTrustedOnlyWhenBothNodesHaveRejoinedAtOnePlace() throws SignerException {
    agree(prevote(5, 1));
    loseTheLog();
    signer = restart();
    Challenge run = last(A, Keys.class).run();
    say(A, at(1L << 40, 10));
    say(A, new Rejoined(run, KEY));
    say(B, at(7, 10));
    say(B, new Rejoined(run, KEY));
    agree(prevote(7, 2));
    assertThat(signer.status().untrustedKeys()).isOne();

    say(A, at(7, 10));
    say(A, new Rejoined(run, KEY));
    agree(prevote(6, 3));
    agree(prevote(7, 4));
    assertThat(votes()).containsExactly(prevote(5, 1).base(), prevote(7, 4).base());
  }

  @Test
  void aVoteThatTheLogLacksEndsItsTrustAndTheRun() throws SignerException {
    Challenge run = last(A, Keys.class).run();
    Ballot ballot = prevote(6, 1).ballot();
    say(A, new Voted(new Vote(ballot, KEY, SigningKey.fromSeed(SEED).sign(ballot.encode()))));
    assertThat(last(B, Keys.class).run()).isNotEqualTo(run);
    assertThat(signer.status().untrustedKeys()).isOne();
  }

  @Test
  void aTwinsVotesAreReportedAlsoWhileTheLogIsUntrusted() throws SignerException {
    loseTheLog();
    signer = restart();
    showVoteOfRound(5);
    showVoteOfRound(6);
    assertThat(signer.status().lackedVotes()).isEqualTo(2);
  }

  @Test
  void onlyStatementsAreSignedWithoutTheLog() throws SignerException {
    say(A, new Sign(1, KEY, prevote(5, 1).ballot().encode()));
    say(A, new Sign(2, KEY, new Statement.Secret(9).message(GENESIS)));
    say(A, new Sign(3, KEY, new Statement.Secret(9).message(hash(1))));
    assertThat(heard(A, Signed.class))
        .extracting(signed -> signed.signature() != null)
        .containsExactly(false, true, false);
  }

  @Test
  void failingOverTheFirstWishIsSignedUnlessItsNodeIsBehind() throws SignerException {
    failsOver = true;
    signer = restart();
    say(A, at(5, 20));
    say(B, prevote(5, 1));
    say(A, prevote(5, 2));
    assertThat(votes()).containsExactly(prevote(5, 2).base());
  }

  @Test
  void neitherAForgedVoteNorOneThatTheLogHasEndsItsTrust() throws SignerException {
    agree(prevote(5, 1));
    Vote own = last(A, Voted.class).vote();
    Ballot other = prevote(6, 1).ballot();

    say(A, new Voted(own));
    say(A, new Voted(new Vote(other, KEY, own.signature())));
    say(A, new Voted(new Vote(other, Key.fromBytes(new byte[Key.BYTES]), own.signature())));

    assertThat(signer.status().untrustedKeys()).isZero();
    assertThat(heard(A, Keys.class)).hasSize(1);
  }

  @Test
  void nodesThatNeverRejoinInTheSameRoundBarOnlyRoundsThatBothHaveSaved() throws SignerException {
    showVoteOfRound(1);
    Challenge run = last(A, Keys.class).run();
    for (int round = 5; round < 8; round++) {
      say(A, at(round, 10));
      say(B, at(round, 10));
      say(round == 6 ? B : A, new Rejoined(run, KEY));
    }

    agree(prevote(5, 1));
    agree(prevote(6, 2));
    assertThat(votes()).containsExactly(prevote(6, 2).base());
  }

  enum Hitch {
    NONE,
    AN_EARLIER_RUN,
    A_NEW_CONNECTION,
    ANOTHER_FINAL_BLOCK,
    ANOTHER_FINAL_SLOT,
    A_ROUND_THAT_IS_NOT_SAVED,
    A_VOTE_SHOWN_SINCE
  }

  @ParameterizedTest
  @EnumSource
  void aRejoinCountsOnlyInThisRunOnThisConnectionAndAtTheSameFinalBlock(Hitch hitch)
      throws SignerException {
    Challenge earlier = last(A, Keys.class).run();
    showVoteOfRound(1);
    say(A, new Rejoined(hitch == Hitch.AN_EARLIER_RUN ? earlier : last(A, Keys.class).run(), KEY));
    switch (hitch) {
      case A_NEW_CONNECTION -> connect(A);
      case ANOTHER_FINAL_BLOCK ->
          say(A, new Progress("test", false, new Position(7, 5), hash(9), 10));
      case ANOTHER_FINAL_SLOT -> say(A, at(5, 11));
      case A_ROUND_THAT_IS_NOT_SAVED -> {
        say(A, at(6, 10));
        say(B, at(6, 10));
      }
      case A_VOTE_SHOWN_SINCE -> showVoteOfRound(2);
      default -> {}
    }

    say(B, new Rejoined(last(B, Keys.class).run(), KEY));
    step();

    assertThat(last(B, Keys.class).keys())
        .containsExactly(new Keys.Trust(KEY, hitch == Hitch.NONE));
    assertThat(signer.status().untrustedKeys()).isEqualTo(hitch == Hitch.NONE ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAKeyWhoseLogWasLostLetsTheSlotsThatItMayHaveSealedGoBy(boolean isLost)
      throws SignerException {
    if (isLost) {
      loseTheLog();
    }
    signer = restart();
    Challenge run = last(A, Keys.class).run();
    say(A, new Rejoined(run, KEY));
    say(B, new Rejoined(run, KEY));

    agree(draft(10 + SigningLog.LOST_LOG_UNITS, 1));
    agree(draft(11 + SigningLog.LOST_LOG_UNITS, 2));

    assertThat(heard(A, Sealed.class)).hasSize(isLost ? 1 : 2);
  }

  @Test
  void aNewcomerIsToldOfEveryLoggedVoteAndALateWishOfTheOneInItsPlace() throws SignerException {
    Ballot first = prevote(5, 1).ballot();
    Ballot precommit = new Ballot(first.position(), VoteKind.PRECOMMIT, first.target());
    agree(prevote(5, 1));
    agree(new Wish.ToVote(precommit, List.of(KEY)));
    say(A, at(6, 10));
    agree(prevote(6, 1));
    heard.get(B).clear();

    say(B, prevote(5, 2));
    assertThat(heard(B, Voted.class)).map(voted -> voted.vote().ballot()).containsExactly(first);

    signer.disconnected(B);
    heard.get(B).clear();
    pass(1000, A);
    assertThat(heard.get(B)).isEmpty();
    connect(B);
    assertThat(heard(B, Voted.class)).hasSize(3);
  }

  @Test
  void aSealRaisesTheFloorOnlyToTheLowerOfTheNodesFinalSlots() throws SignerException {
    timerMillis = PARAMS.slotStartMillis(20);
    say(A, at(5, 15));
    agree(draft(20, 1));

    disk.cutPower(0);
    mirror.cutPower(0);
    assertThat(
            Signer.open(GENESIS, List.of(SEED), disk, mirror, true).logs().getFirst().slotFloor())
        .isEqualTo(10);
  }

  @Test
  void aTwinsVoteInALoggedPlaceEndsTheRunOnlyOnce() throws SignerException {
    agree(prevote(5, 2));
    showVoteOfRound(5);
    showVoteOfRound(5);

    assertThat(signer.status().untrustedKeys()).isOne();
    assertThat(heard(A, Keys.class)).hasSize(2);
  }

  @Test
  void aRejoinSetsTheFloorsOnceAndOnlyForAKeyThatIsHeld() throws SignerException {
    showVoteOfRound(1);
    Challenge run = last(A, Keys.class).run();
    for (Key key : List.of(Signer.keyOf(hash(7).toBytes()), KEY)) {
      say(A, new Rejoined(run, key));
      say(B, new Rejoined(run, key));
    }
    say(A, at(5, 40));
    say(B, at(5, 40));

    agree(draft(11 + SigningLog.LOST_LOG_UNITS, 1));
    assertThat(heard(A, Sealed.class)).hasSize(1);
  }

  @Test
  void aStatementGoesOnlyToTheConnectionThatAskedForIt() throws SignerException {
    Sign sign = new Sign(1, KEY, new Statement.Secret(9).message(GENESIS));
    signer.receive(A, sign);
    signer.receive(B, sign);
    connect(B);

    assertThat(heard(A, Signed.class)).hasSize(1);
    assertThat(heard(B, Signed.class)).isEmpty();
  }

  @Test
  void theWishesOfANodeThatHasLeftAreDroppedAndItIsSentNothing() throws SignerException {
    Wish open = prevote(5, 1);
    say(A, open);
    signer.receive(A, draft(11, 1));
    signer.disconnected(A);
    heard.get(A).clear();

    say(B, new Answer(open.id(), Reply.CONSENT));
    say(B, prevote(5, 2));

    assertThat(heard(B, Wish.class)).containsExactly(open);
    assertThat(last(B, Voted.class).vote().ballot()).isEqualTo(prevote(5, 2).ballot());
    assertThat(heard.get(A)).isEmpty();
  }

  @Test
  void aNodeThatReplacesItsConnectionFromBehindIsNotWaitedFor() throws SignerException {
    progress[B] = new Progress("test", false, new Position(7, 1), hash(2), 2);
    connect(B);

    assertThat(isPresent(B)).isFalse();
  }

  @Test
  void aNodeThatHasDivergedNeitherConsentsNorWishes() throws SignerException {
    say(B, new Progress("test", true, new Position(7, 5), GENESIS, 10));
    say(B, prevote(5, 1));

    assertThat(heard(A, Wish.class)).isEmpty();
    assertThat(votes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDraftIsDroppedOnceBothNodesHaveFinalizedItsSlot(boolean haveBoth) throws SignerException {
    Wish wish = draft(11, 1);
    say(A, wish);
    say(A, at(5, 11));
    say(B, at(5, haveBoth ? 11 : 10));

    say(B, new Answer(wish.id(), Reply.CONSENT));

    assertThat(heard(A, Sealed.class)).hasSize(haveBoth ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVoteThatItsWisherHasGotPastRaisesTheAlarmOnlyIfThePartnerIsStuck(boolean isStuck)
      throws SignerException {
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.VOTES));
    progress[A] = at(6, 10);
    progress[B] = at(isStuck ? 5 : 6, 10);

    pass(10_000, A, B);

    assertThat(last(B, Pair.class).isInDispute()).isEqualTo(isStuck);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIME", "BETTER", "WORK"})
  void aSlotThatIsLostToThePartnersObjectionRaisesTheAlarmWithinAQuarterOfT(Reply.Wait wait)
      throws SignerException {
    Wish wish = draft(11, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), wait));
    pass(1000, A, B);
    assertThat(last(A, Pair.class).dispute()).isEmpty();

    say(B, at(6, 11));
    say(A, at(6, 11));
    pass(300);

    assertThat(last(A, Pair.class).isInDispute()).isEqualTo(wait != Reply.Wait.WORK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1100, 2500})
  void aPartnerMayWaitForTWithAShortDraftAndThenLoseTheSlotToItsWork(int waitMillis)
      throws SignerException {
    Wish wish = draft(11, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.TIME));
    pass(waitMillis, A, B);
    say(B, new Answer(wish.id(), Reply.Wait.WORK));

    say(B, at(6, 11));
    say(A, at(6, 11));
    pass(300);

    assertThat(last(A, Pair.class).isInDispute()).isEqualTo(waitMillis > 2000);
  }

  @Test
  void aNodeThatReturnsInAStallMayPreferAnotherBlockThanWasSignedWithoutIt()
      throws SignerException {
    signer.disconnected(B);
    Wish wish = prevote(5, 1);
    say(A, wish);
    assertThat(votes()).containsExactly(wish.base());

    connect(B);
    say(B, new Answer(wish.id(), Reply.Wait.BETTER));
    pass(20 * 6000, A, B);

    assertThat(isPresent(B)).isTrue();
    assertThat(signer.status().disputes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 900})
  void twoRightClocksRaiseNoAlarmHoweverFarApart(int waitMillis) throws SignerException {
    params = ChainParams.preset(0, 1200);
    signer = restart();
    Wish wish = draft(11, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.TIME));
    pass(waitMillis, A, B);
    say(B, new Answer(wish.id(), Reply.Wait.WORK));

    say(B, at(6, 11));
    say(A, at(6, 11));
    pass(300, A, B);

    assertThat(last(A, Pair.class).isInDispute()).isEqualTo(waitMillis > 500);
  }

  @Test
  void aNodeThatIsAloneCannotHaveAVoteSignedThatBarsEveryRealRound() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    assertAFarVoteOfALoneNodeBarsNothing();
  }

  @Test
  void norCanItAfterTheSignerHasRestartedWithoutItsPartner() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    restartWithoutB();
    assertAFarVoteOfALoneNodeBarsNothing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norCanItWhenEverTheSignerFirstStarted(boolean isRunning) throws SignerException {
    timerMillis = isRunning ? PARAMS.slotStartMillis(50) : -1;
    restartWithoutB();
    assertAFarVoteOfALoneNodeBarsNothing();
  }

  @Test
  void norCanOneWhosePartnerHasNeverShownTheSignerASet() throws SignerException {
    assertAFarVoteOfALoneNodeBarsNothing();
  }

  @Test
  void aSetThatALoneNodeHasProvedOutlastsTheSigner() throws SignerException {
    goOnAloneTo(new Position(8, 1));
    showEndOfSet(A, 7, 0, 1, 2);
    restartWithoutB();

    wishAloneAt(new Position(8, 2));
    assertThat(last(A, Ask.class)).isEqualTo(new AskVotes(8));
    say(A, new ShowVotes(precommits(8, 1, BLOCK, 0, 1, 2)));

    assertThat(last(A, Voted.class).vote().ballot().position()).isEqualTo(new Position(8, 2));
  }

  @Test
  void aRoundInWhichTheKeyHasVotedNeedsNoProofAfterARestart() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    agree(prevote(5, 1));
    restartWithoutB();
    signer.disconnected(B);

    Ballot precommit = new Ballot(new Position(7, 5), VoteKind.PRECOMMIT, BLOCK);
    say(A, new Wish.ToVote(precommit, List.of(KEY)));

    assertThat(votes()).contains(BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneSoundCopyOfTheSetIsEnoughAndWithNoneTheSignerStillSigns(int damaged)
      throws SignerException, IOException {
    showEndOfSet(B, 6, 0, 1, 2);
    progress[A] = new Progress("test", false, new Position(9, 9), GENESIS, 10);
    for (MemoryDisk each : List.of(disk, mirror).subList(0, damaged)) {
      for (String name : each.names()) {
        if (name.endsWith(".set")) {
          each.write(name, new byte[100]);
          each.sync(name);
        }
      }
    }
    restartWithoutB();

    wishAloneAt(new Position(9, 9));
    assertThat(warnings).hasSize(damaged);
    assertThat(votes()).isEmpty();
    assertThat(heard(A, Ask.class).contains(new AskVotes(7))).isEqualTo(damaged == 1);

    say(A, new ShowVotes(precommits(9, 8, BLOCK, 0, 1, 2)));
    assertThat(votes()).hasSize(1);
  }

  @Test
  void aSavedSetThatTheKeyLeftLongAgoSilencesNobody() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    signer.choose(OptionalInt.of(A));
    wishAloneAt(new Position(9, 1));
    restartWithoutB();

    wishAloneAt(new Position(9, 2));
    say(A, new ShowVotes(precommits(9, 1, BLOCK, 0, 1, 2)));

    assertThat(last(A, Voted.class).vote().ballot().position()).isEqualTo(new Position(9, 2));
  }

  @Test
  void aFalseSetThatWasSavedGivesWayToThePatchedPartnersWord() throws SignerException {
    say(B, new Progress("test", false, new Position(1001, 1), GENESIS, 10));
    showEndOfSet(B, 1000, 0, 1, 2);
    restart();
    showEndOfSet(B, 6, 0, 1, 2);

    assertAFarVoteOfALoneNodeBarsNothing();
  }

  @Test
  void aSetIsSavedForANodeAndNotForItsPlaceInTheList() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    say(A, new Progress("test", false, new Position(1001, 1), GENESIS, 10));
    showEndOfSet(A, 1000, 0, 1, 2);
    identities = identities.reversed();
    restart();
    signer.disconnected(A);

    say(B, at(1L << 40, 10));
    say(B, prevote(1L << 40, 1));

    assertThat(heard(B, Voted.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1000000, 10", "5, 1000000"})
  void aNodeThatIsAloneCannotSetALostLogsFloorsTooHigh(long round, long slot)
      throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    agree(prevote(5, 1));
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    Rejoined rejoined = new Rejoined(last(A, Keys.class).run(), KEY);

    say(A, at(round, slot));
    say(A, rejoined);
    say(A, at(5, slot));
    assertThat(signer.status().untrustedKeys()).isOne();

    say(A, at(round + 1, slot));
    Challenge claim = rejoin(A);
    showRound(A, 5, 3, claim);
    assertThat(signer.status().untrustedKeys()).isZero();

    progress[A] = at(6, 11);
    pass(500, A);
    say(A, new ShowVotes(precommits(7, 5, BLOCK, 0, 1, 2)));
    say(A, prevote(6, 2));
    say(A, draft(27, 1));
    assertThat(votes()).contains(prevote(6, 2).base());
    assertThat(last(A, Sealed.class).header().slot()).isEqualTo(27);
  }

  enum Proof {
    SOUND,
    NONE,
    OF_AN_OLD_ROUND,
    OF_TOO_FEW_MEMBERS,
    OF_A_CLAIM_THAT_A_STANDBY_HAS_OUTBID
  }

  static Stream<Arguments> proofs() {
    return Stream.of(Proof.values())
        .flatMap(proof -> Stream.of(Arguments.of(proof, false), Arguments.of(proof, true)));
  }

  @ParameterizedTest
  @MethodSource("proofs")
  void oneNodeBringsALostLogBackOnlyByProvingThatItsClaimIsFinal(Proof proof, boolean isFailOver)
      throws SignerException {
    failsOver = isFailOver;
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    progress[A] = at(6, 11);
    say(A, progress[A]);
    Challenge claim = rejoin(A);
    Challenge standbys =
        ClaimSecret.of(SigningKey.fromSeed(SEED)::sign, GENESIS).claim(9, 0xe15e).toChallenge();

    switch (proof) {
      case SOUND -> showRound(A, 5, 3, claim);
      case NONE -> showEndOfSet(A, 6, 0, 1, 2);
      case OF_AN_OLD_ROUND -> showRound(A, 5, 3, new Challenge(1, 2));
      case OF_TOO_FEW_MEMBERS -> showRound(A, 5, 2, claim);
      case OF_A_CLAIM_THAT_A_STANDBY_HAS_OUTBID -> showRound(A, 5, 3, claim, standbys);
    }

    assertThat(signer.status().untrustedKeys()).isEqualTo(proof == Proof.SOUND ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFloorsAreThoseOfTheProofAndNotOfTheNodesWord(boolean isFailOver) throws SignerException {
    failsOver = isFailOver;
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    progress[A] = at(6, 1);
    say(A, progress[A]);
    showRound(A, 5, 3, rejoin(A));

    for (int round = 4; round <= 6; round++) {
      pass(500, A);
      say(A, new ShowVotes(precommits(7, 5, BLOCK, 0, 1, 2)));
      say(A, prevote(round, round));
    }
    say(A, draft(26, 1));
    say(A, draft(27, 2));

    assertThat(votes()).containsExactly(prevote(6, 6).base());
    assertThat(heard(A, Sealed.class)).map(it -> it.header().slot()).containsExactly(27L);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 11})
  void aProofFromBeforeThePartnersStartCountsForNothing(int partnersSlot) throws SignerException {
    loseTheLog();
    progress[B] = at(5, partnersSlot);
    signer = restart();
    say(B, new ClaimMessage.Start(last(B, Keys.class).run()));
    progress[A] = at(6, 10);
    say(A, progress[A]);
    Challenge claim = rejoin(A);
    showEndOfSet(B, 6, 0, 1, 2);
    for (int slot = 12; slot < 32; slot++) {
      progress[B] = at(slot, slot);
      pass(6000, A, B);
      showRound(A, 5, 3, claim);
    }

    assertThat(signer.status().untrustedKeys()).isEqualTo(partnersSlot == 10 ? 0 : 1);
  }

  /** The later claim may become the log's term, which hides a standby's from the partner. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProofCountsOnlyOfTheNodesGreatestClaim(boolean hasGreater) throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    say(A, at(6, 10));
    Challenge claim = rejoin(A);
    if (hasGreater) {
      pass(6000, A);
      say(A, new ClaimMessage.Draw(KEY, 30, false));
      say(A, new ClaimMessage.Admitted(KEY, Claim.of(last(A, ClaimMessage.Drawn.class).value())));
      say(A, new ClaimMessage.Admitted(KEY, Claim.of(claim)));
    }
    showRound(A, 5, 3, claim);

    assertThat(signer.status().untrustedKeys()).isEqualTo(hasGreater ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 65})
  void aNodeThatCannotShowTheSetProvesWhatLiesOutOfAVotesReach(int blocks) throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    say(A, new Progress("test", false, new Position(9, 6), GENESIS, 100));

    List<Header> chain = chainEchoing(rejoin(A), blocks, 100);
    showChain(A, new Position(9, 5), 2, chain);

    assertThat(signer.status().untrustedKeys()).isEqualTo(blocks == 65 ? 0 : 1);
  }

  @Test
  @KnownBug(value = "lone-liar-ignores-standby", failsWith = "votes beside the standby")
  void aLoneNodeHasNothingSignedAboveAStandbysFinalClaim() throws SignerException {
    Challenge standbys =
        ClaimSecret.of(SigningKey.fromSeed(SEED)::sign, GENESIS).claim(8, 0xe15e).toChallenge();
    goOnAloneTo(new Position(7, 6));

    showRound(A, 5, 3, standbys);

    assertThat(votes()).as("votes beside the standby").isEmpty();
  }

  @Test
  void aTermFallsOnceBothNodesAreAdmittedAWindowBelowItAndTheLogKnowsBothClaims()
      throws SignerException {
    restartWithATermOfBase(8 + 64);

    Claim first = admit(A);
    assertThat(termToldTo(B).claim().base()).as("on one node's word").isEqualTo(8 + 64);
    Claim second = admit(B);

    restart();
    say(A, new ClaimMessage.Start(last(A, Keys.class).run()));
    assertThat(termToldTo(A))
        .isEqualTo(
            Term.NONE
                .logging(first)
                .logging(second)
                .raisedTo(Collections.min(List.of(first, second), Claim.ORDER)));
  }

  @Test
  @KnownBug(value = "signer-keeps-term-above-chain", failsWith = "the term's base")
  void soItDoesIfTheChainIsOnlyALittleBelowIt() throws SignerException {
    restartWithATermOfBase(8 + 63);

    admit(A);
    admit(B);

    assertThat(termToldTo(A).claim().base()).as("the term's base").isEqualTo(8);
  }

  private void restartWithATermOfBase(long base) throws SignerException {
    disk.cutPower(0);
    try (SlashingProtection logs =
        SlashingProtection.open(GENESIS, List.of(KEY), disk, mirror, true)) {
      logs.trust(List.of(KEY), base + 1);
    }
    restart();
    say(B, new ClaimMessage.Start(last(B, Keys.class).run()));
  }

  /** The key also votes, which brings its term to the mirror. */
  private Claim admit(int node) throws SignerException {
    Claim claim = Claim.of(drawClaim(node));
    say(node, new ClaimMessage.Admitted(KEY, claim));
    List.of(A, B).forEach(each -> progress[each] = at(6 + node, 10));
    say(A, progress[A]);
    say(B, progress[B]);
    agree(prevote(6 + node, 1));
    return claim;
  }

  private Term termToldTo(int node) {
    return last(node, ClaimMessage.Terms.class).keys().getFirst().term();
  }

  @Test
  void aClaimFromBeforeAKeyLeftProvesNothingOnceItIsBack() throws SignerException {
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    progress[A] = at(6, 11);
    say(A, progress[A]);
    drawClaim(A);
    say(A, ClaimMessage.Start.OFFER);
    SigningLog later = SigningLog.empty(KEY, false).withSlots(5, List.of());
    signer.change(
        new KeyChange.Add(
            List.of(SEED),
            new SigningHistory(GENESIS, List.of(new SigningHistory.Entry(later, true)))));
    pass(1000, A);

    showRound(A, 5, 3, rejoin(A));

    assertThat(signer.status().untrustedKeys()).isOne();
  }

  @Test
  void aNodeThatIsAloneVotesInARoundOnceItShowsThatTheLastHasEnded() throws SignerException {
    goOnAloneTo(new Position(7, 6));
    assertThat(last(A, Ask.class)).isEqualTo(new AskVotes(7));

    List<Vote> tooFew = new ArrayList<>(precommits(7, 5, BLOCK, 0, 1, 1));
    tooFew.add(new Vote(tooFew.getFirst().ballot(), SET.member(2), tooFew.getFirst().signature()));
    say(A, new ShowVotes(tooFew));
    assertThat(votes()).isEmpty();

    pass(500, A);
    say(A, new ShowVotes(precommits(7, 5, BLOCK, 0, 1, 2)));
    assertThat(votes()).containsExactly(BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void afterASkipALoneNodeVotesOnceOverAThirdDo(int voters) throws SignerException {
    goOnAloneTo(new Position(7, 1000));

    say(A, new ShowVotes(precommits(7, 1000, BLOCK, IntStream.range(0, voters).toArray())));

    assertThat(votes()).hasSize(voters - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aNodeThatIsAloneVotesInANewSetOnceItShowsThatAQuorumEndedTheLast(int voters)
      throws SignerException {
    goOnAloneTo(new Position(8, 1));

    showEndOfSet(A, 7, IntStream.range(0, voters).toArray());

    assertThat(votes()).hasSize(voters - 2);
  }

  @Test
  void aNodeThatProvesNothingRaisesTheAlarmAndSignsOnceItIsChosen() throws SignerException {
    goOnAloneTo(new Position(9, 9));
    pass(9 * 6000, A);
    assertThat(last(A, Pair.class).dispute()).contains("G12");
    assertThat(votes()).isEmpty();

    signer.choose(OptionalInt.of(A));
    step();

    assertThat(votes()).containsExactly(BLOCK);
  }

  @Test
  void aPartnerThatSyncsFromGenesisSilencesNoNodeThatHasJoined() throws SignerException {
    timerMillis = PARAMS.slotStartMillis(1000);
    say(B, new Progress("test", false, Position.first(GENESIS), GENESIS, 0));
    signer.disconnected(B);

    Position far = new Position(Position.first(GENESIS).setId() + 50, 3);
    say(A, new Progress("test", false, far, GENESIS, 999));
    say(A, new Wish.ToVote(new Ballot(far, VoteKind.PREVOTE, BLOCK), List.of(KEY)));
    pass(500);
    say(A, new ShowVotes(precommits(far.setId(), 2, BLOCK, 0, 1, 2)));

    assertThat(votes()).containsExactly(BLOCK);
  }

  @ParameterizedTest
  @CsvSource({"999, 50", "0, 0"})
  void aPartnerBindsANodeIfItIsUpToDateOrInTheSameSet(long finalizedSlot, long setsAhead)
      throws SignerException {
    timerMillis = PARAMS.slotStartMillis(1000);
    Position first = Position.first(GENESIS);
    say(A, new Progress("test", false, new Position(first.setId() + setsAhead, 1), GENESIS, 999));
    say(B, new Progress("test", false, first, GENESIS, finalizedSlot));
    signer.disconnected(B);

    Position far = new Position(first.setId() + 50, 3);
    say(A, new Progress("test", false, far, GENESIS, 999));
    say(A, new Wish.ToVote(new Ballot(far, VoteKind.PREVOTE, BLOCK), List.of(KEY)));

    assertThat(votes()).isEmpty();
  }

  @Test
  void aLoneNodesDraftOfAFarSlotBarsNoRealOne() throws SignerException {
    signer.disconnected(B);
    say(A, at(5, 1L << 40));
    say(A, draft((1L << 40) + 1, 1));

    say(A, draft(20, 2));

    assertThat(last(A, Sealed.class).header().slot()).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"5, 1000", "1000, 10"})
  void aLostLogThatALoneNodeCannotBringBackRaisesTheAlarm(long round, long slot)
      throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    progress[A] = at(round, slot);
    say(A, progress[A]);
    say(A, new Rejoined(last(A, Keys.class).run(), KEY));

    pass(9 * 6000, A);

    assertThat(last(A, Pair.class).dispute()).contains("its claim is final");
  }

  @Test
  void aLostLogComesBackWithOneNodeThoughTheSignersClockIsSlow() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    agree(prevote(5, 1));
    loseTheLog();
    restartWithoutB();
    signer.disconnected(B);
    say(A, at(6, 100));
    Challenge claim = rejoin(A);
    assertThat(signer.status().untrustedKeys()).isOne();
    showChain(A, new Position(7, 5), 3, chainEchoing(claim, 2, 100));

    assertThat(signer.status().untrustedKeys()).isZero();
  }

  @Test
  void aLoneNodeThatHasJoinedAcrossAChangeOfSetVotesWithoutBeingChosen() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    restartWithoutB();

    wishAloneAt(new Position(10, 2));
    showEndOfSet(A, 9, 0, 1, 2);
    say(A, new ShowVotes(precommits(10, 1, BLOCK, 0, 1, 2)));

    assertThat(votes()).containsExactly(BLOCK);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLaterSetsRoundIsProvedByOverAThirdOfTheLastSetThatIsKnown(int voters)
      throws SignerException {
    goOnAloneTo(new Position(10, 2));

    say(A, new ShowVotes(precommits(10, 1, BLOCK, IntStream.range(0, voters).toArray())));

    assertThat(votes()).hasSize(voters - 1);
  }

  @Test
  @KnownBug(value = "lone-node-held-back", failsWith = "the lone node's votes")
  void aLoneNodeThatHasJoinedVotesThoughNoKnownMemberIsLeft() throws SignerException {
    goOnAloneTo(new Position(10, 2));
    Ballot last = new Ballot(new Position(10, 1), VoteKind.PRECOMMIT, BLOCK);

    say(
        A,
        new ShowVotes(
            IntStream.range(0, 4)
                .mapToObj(i -> SigningKey.fromSeed(hash(400 + i).toBytes()))
                .map(member -> new Vote(last, member.key(), member.sign(last.encode())))
                .toList()));

    assertThat(votes()).as("the lone node's votes").containsExactly(BLOCK);
  }

  private void goOnAloneTo(Position position) throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    wishAloneAt(position);
  }

  private void wishAloneAt(Position position) throws SignerException {
    signer.disconnected(B);
    progress[A] = new Progress("test", false, position, GENESIS, 10);
    say(A, progress[A]);
    say(A, new Wish.ToVote(new Ballot(position, VoteKind.PREVOTE, BLOCK), List.of(KEY)));
  }

  private void showEndOfSet(int node, long setId, int... members) throws SignerException {
    Header change =
        new UnsealedHeader(GENESIS, setId, hash(1), Body.EMPTY.root(), setId, 0, SET)
            .seal(Signature.fromBytes(new byte[Signature.BYTES]));
    say(node, new ShowVotes(precommits(setId, 9, change.id(), members)));
    say(node, new ShowBlock(new Block(change, Body.EMPTY)));
  }

  private static List<Vote> precommits(long setId, long round, BlockId target, int... members) {
    Ballot ballot = new Ballot(new Position(setId, round), VoteKind.PRECOMMIT, target);
    return IntStream.of(members)
        .mapToObj(MEMBERS::get)
        .map(member -> new Vote(ballot, member.key(), member.sign(ballot.encode())))
        .toList();
  }

  private void assertAFarVoteOfALoneNodeBarsNothing() throws SignerException {
    signer.disconnected(B);
    say(A, at(1L << 40, 10));
    say(A, prevote(1L << 40, 1));

    connect(B);
    signer.disconnected(A);
    heard.get(B).clear();
    say(B, prevote(5, 2));

    assertThat(heard(B, Voted.class))
        .map(voted -> voted.vote().ballot())
        .contains(prevote(5, 2).ballot());
  }

  @ParameterizedTest
  @CsvSource({"1, 10, 2", "1, 11, 0", "1, 11, 1", "2, 11, 2"})
  void aSoundWisherThatLearnsOfTheBetterBlockLateRaisesNoAlarm(long number, long slot, int rank)
      throws SignerException {
    Wish wish = loseADraftTo(block(number, slot, rank));
    say(A, new Answer(wish.id(), Reply.Wait.BETTER));
    pass(300);

    assertThat(last(A, Pair.class).dispute()).isEmpty();
    assertThat(heard(A, Show.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 11, 2", "1, 12, 0", "2, 12, 0"})
  void aPartnerThatPrefersAWorseOrLaterBlockStillRaisesIt(long number, long slot, int rank)
      throws SignerException {
    Wish wish = loseADraftTo(block(number, slot, rank));
    say(A, new Answer(wish.id(), Reply.Wait.BETTER));

    assertThat(last(A, Pair.class).dispute()).contains("prefers another block");
  }

  @Test
  void aPartnerThatHasYetToCatchUpAndSoNamesNoHeadRaisesNone() throws SignerException {
    signer.disconnected(B);
    connect(B);
    Wish wish = draft(11, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BETTER));
    finalizeSlotEleven();

    assertThat(last(A, Pair.class).dispute()).isEmpty();
  }

  /** The draft has number 1, slot 11 and rank 1. B prefers its head, and shows it if asked. */
  private Wish loseADraftTo(Block head) throws SignerException {
    Ballot forHead = new Ballot(new Position(7, 5), VoteKind.PROPOSAL, head.header().id());
    say(B, new Wish.ToVote(forHead, List.of()));
    say(A, new Answer(new Wish.ToVote(forHead, List.of()).id(), Reply.Wait.VOTES));
    UnsealedHeader header = new UnsealedHeader(GENESIS, 1, hash(1), Body.EMPTY.root(), 11, 1, null);
    Wish wish = new Wish.ToSeal(KEY, new Block(Wish.ToSeal.draftOf(header), Body.EMPTY));
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BETTER));
    if (heard(B, Ask.class).contains(new AskBlock(head.hash()))) {
      say(B, new ShowBlock(head));
    }
    finalizeSlotEleven();
    return wish;
  }

  private void finalizeSlotEleven() throws SignerException {
    pass(1000, A, B);
    say(B, at(6, 11));
    say(A, at(6, 11));
    pass(1000, A, B);
  }

  private static Block block(long number, long slot, int rank) {
    UnsealedHeader header =
        new UnsealedHeader(GENESIS, number, hash(2), Body.EMPTY.root(), slot, rank, null);
    return new Block(header.seal(Signature.fromBytes(new byte[Signature.BYTES])), Body.EMPTY);
  }

  @Test
  void aNodeThatHasYetToCatchUpMayPreferItsChainWithoutAnAlarm() throws SignerException {
    restartAndObject();
    pass(8 * 6000, A, B);

    assertThat(last(A, Pair.class).dispute()).isEmpty();
  }

  @Test
  void itsObjectionCountsOnceItHasAWishOfItsOwn() throws SignerException {
    restartAndObject();
    Wish own = prevote(5, 2);
    say(B, own);
    say(A, new Answer(own.id(), Reply.CONSENT));
    Wish precommit =
        new Wish.ToVote(new Ballot(new Position(7, 5), VoteKind.PRECOMMIT, BLOCK), List.of(KEY));
    say(A, precommit);
    say(B, new Answer(precommit.id(), Reply.Wait.BETTER));
    pass(2 * 6000, A, B);

    assertThat(last(A, Pair.class).dispute()).isNotEmpty();
  }

  @Test
  void aNodeThatNeverWishesCannotObjectUnreportedForEver() throws SignerException {
    restartAndObject();
    pass(18 * 6000, A, B);

    assertThat(last(A, Pair.class).dispute()).isNotEmpty();
  }

  private void restartAndObject() throws SignerException {
    say(B, new Wish.ToVote(new Ballot(new Position(7, 5), VoteKind.PROPOSAL, BLOCK), List.of()));
    signer.disconnected(B);
    connect(B);
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BETTER));
  }

  @Test
  void aConcessionThatFollowsTheProgressWhichEndsItsDraftStillCounts() throws SignerException {
    Wish wish = draft(11, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.BETTER));
    pass(1000, A, B);

    say(B, at(6, 11));
    say(A, at(6, 11));
    say(A, new Answer(wish.id(), Reply.Wait.BETTER));
    pass(300);

    assertThat(last(A, Pair.class).dispute()).isEmpty();
  }

  @Test
  void aNodeThatMisstatesItsFinalBlockAndItsSlotKeepsNobodyOutForLong() throws SignerException {
    progress[A] = new Progress("test", false, new Position(7, 5), hash(9), 1L << 47);
    say(A, progress[A]);
    signer.disconnected(B);
    connect(B);

    pass(4 * 6000, A, B);

    assertThat(isPresent(B)).isTrue();
  }

  @Test
  void aNodeThatIsFarBehindStaysAbsentHoweverLongItIsConnected() throws SignerException {
    signer.disconnected(B);
    progress[B] = new Progress("test", false, new Position(7, 1), hash(2), 2);
    connect(B);
    Wish wish = prevote(5, 1);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.WORK));

    for (int slot = 0; slot < 20; slot++) {
      pass(6000, A, B);
      assertThat(isPresent(B)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aNodeThatFollowsTheChainUnheardKeepsNoLogUntrustedForLong(int sound) throws SignerException {
    loseTheLog();
    signer = restart();
    Challenge claim = rejoin(sound);
    say(1 - sound, new ClaimMessage.Start(last(A, Keys.class).run()));
    for (int slot = 11; slot < 30; slot++) {
      progress[sound] = at(slot + 1, slot + 1);
      progress[1 - sound] = at(slot, slot);
      pass(6000, A, B);
      say(sound, new Rejoined(last(A, Keys.class).run(), KEY));
      showEndOfSet(1 - sound, 6, 0, 1, 2);
      showRound(sound, slot, 3, claim);
      if (slot < 26) {
        assertThat(signer.status().untrustedKeys()).isOne();
      }
    }

    assertThat(signer.status().untrustedKeys()).isZero();
    agree(prevote(26, 1));
    agree(prevote(29, 2));
    assertThat(votes()).containsExactly(prevote(29, 2).base());
  }

  /** Neither node sends Rejoined, since no untrusted key votes until F has moved (S14, S8). */
  @Test
  @KnownBug(value = "untrusted-pair-stalls", failsWith = "untrusted keys")
  void aLogThatMissedAStandbysVoteComesBackInAStall() throws SignerException {
    progress[A] = at(9, 10);
    progress[B] = at(9, 10);
    pass(6000, A, B);
    showVoteOfRound(8);

    pass(60 * 6000, A, B);

    assertThat(signer.status().untrustedKeys()).as("untrusted keys").isZero();
  }

  enum Rejoiner {
    NOBODY,
    ONE_IN_A_STALL,
    ONE_AT_AN_OLD_ROUND,
    ONE_AT_A_FAR_SLOT
  }

  @ParameterizedTest
  @EnumSource
  void noWaitLetsOneNodeSetFloorsThatItsPartnerDoesNotBearOut(Rejoiner rejoiner)
      throws SignerException {
    loseTheLog();
    signer = restart();
    Challenge claim = rejoiner == Rejoiner.NOBODY ? drawClaim(A) : rejoin(A);
    say(B, new ClaimMessage.Start(last(B, Keys.class).run()));
    for (int slot = 11; slot < 60; slot++) {
      progress[B] = rejoiner == Rejoiner.ONE_IN_A_STALL ? at(5, 10) : at(slot, slot);
      progress[A] =
          switch (rejoiner) {
            case NOBODY, ONE_IN_A_STALL -> progress[B];
            case ONE_AT_AN_OLD_ROUND -> at(5, slot);
            case ONE_AT_A_FAR_SLOT -> at(slot, 1_000_000 + slot);
          };
      pass(6000, A, B);
      showRound(B, progress[B].position().round() - 1, 3, claim);
      showRound(A, progress[A].position().round() - 1, 3, new Challenge(1, 2));
      if (rejoiner != Rejoiner.NOBODY) {
        say(A, new Rejoined(last(A, Keys.class).run(), KEY));
      }
    }

    assertThat(signer.status().untrustedKeys()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 8000, 11_000})
  void aSignerThatWasCutOffWaitsForTheNodeWhoseLinkRecoversLast(int cutMillis)
      throws SignerException {
    pass(cutMillis);

    say(A, prevote(5, 1));
    pass(19_000, A);
    assertThat(votes()).isEmpty();

    pass(4000, A);
    assertThat(votes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatWasPausedWaitsForTheNodeThatHungUpMeanwhile(boolean seesTheEnd)
      throws SignerException {
    timerMillis += 30_000;
    signer.begin(timerMillis);
    say(B, progress[B]);
    say(A, prevote(5, 1));

    if (seesTheEnd) {
      signer.disconnected(B);
      pass(4000, A);
    }
    signer.connected(B);
    pass(500, A);

    assertThat(votes()).isEmpty();
  }

  enum Followed {
    BLOCKS_FROM_BEFORE_THE_RUN,
    A_FRESH_BLOCK_THAT_ONLY_A_LIAR_PRECOMMITS,
    FRESH_BLOCKS_IN_AN_OLD_ROUND
  }

  /** The signer's clock is a thousand slots slow, so by that all these blocks are new. */
  @ParameterizedTest
  @EnumSource
  void aNodeThatIsLedThroughOldRoundsBearsNoFloorOut(Followed followed) throws SignerException {
    for (int node : List.of(A, B)) {
      say(node, at(1000, 1000));
    }
    agree(prevote(1000, 2));
    loseTheLog();
    signer = restart();
    Challenge claim = drawClaim(A);
    for (int slot = 11; slot < 60; slot++) {
      progress[A] = at(followed == Followed.FRESH_BLOCKS_IN_AN_OLD_ROUND ? 5 : slot, slot);
      progress[B] = progress[A];
      pass(6000, A, B);
      say(A, new Rejoined(last(A, Keys.class).run(), KEY));
      switch (followed) {
        case BLOCKS_FROM_BEFORE_THE_RUN -> showRound(B, slot - 1, 3, new Challenge(1, 2));
        case A_FRESH_BLOCK_THAT_ONLY_A_LIAR_PRECOMMITS -> showRound(B, slot - 1, 1, claim);
        case FRESH_BLOCKS_IN_AN_OLD_ROUND -> showRound(B, 1001, 3, claim);
      }
    }

    assertThat(signer.status().untrustedKeys()).as("untrusted keys").isOne();
  }

  @Test
  void aVoteThatTheKeyCastOnAnotherChainIsIgnored() throws SignerException {
    Ballot ballot = new Ballot(new Position(1L << 47, 1), VoteKind.PREVOTE, prevote(5, 1).base());
    say(A, new Voted(new Vote(ballot, KEY, SigningKey.fromSeed(SEED).sign(ballot.encode()))));

    agree(prevote(5, 2));

    assertThat(votes()).containsExactly(prevote(5, 2).base());
  }

  @Test
  @KnownBug(value = "liar-still-locks-the-key", failsWith = "votes in the true round")
  void soIsOneOfAChainWhoseSetsHaveNearbyIds() throws SignerException {
    showVoteOfRound(1L << 40);
    for (int node : List.of(A, B)) {
      say(node, new Rejoined(last(node, Keys.class).run(), KEY));
    }

    agree(prevote(5, 2));

    assertThat(votes()).as("votes in the true round").contains(prevote(5, 2).base());
  }

  @Test
  @KnownBug(value = "false-set-silences-lone-node", failsWith = "the sound node's votes")
  void aNodeThatShowsAFalseSetAndLeavesDoesNotSilenceItsPartner() throws SignerException {
    showEndOfSet(B, 6, 0, 1, 2);
    say(B, new Progress("test", false, new Position(8, 1), GENESIS, 10));
    Header change =
        new UnsealedHeader(
                GENESIS, 7, hash(1), Body.EMPTY.root(), 7, 0, new ValidatorSet(identities))
            .seal(Signature.fromBytes(new byte[Signature.BYTES]));
    say(B, new ShowVotes(precommits(7, 9, change.id(), 0)));
    say(B, new ShowBlock(new Block(change, Body.EMPTY)));
    signer.disconnected(B);

    wishAloneAt(new Position(8, 2));
    showEndOfSet(A, 7, 0, 1, 2);
    say(A, new ShowVotes(precommits(8, 1, BLOCK, 0, 1, 2)));

    assertThat(votes()).as("the sound node's votes").isNotEmpty();
  }

  @Test
  void aNodeThatOnlyReadsAFaultyAuthorsEchoesDoesNotFlood() {
    readFullEchoes(7);
    assertThat(signer.isFlooding(A)).as("it floods").isFalse();

    readFullEchoes(43);
    assertThat(signer.isFlooding(A)).as("its share has a bound").isTrue();
  }

  @Test
  @KnownBug(value = "share-counts-messages", failsWith = "floods")
  void norIfItsSignerHasManyKeys() throws SignerException {
    seeds = IntStream.range(0, 8).mapToObj(i -> hash(100 + i).toBytes()).toList();
    restart();

    readFullEchoes(7);

    assertThat(signer.isFlooding(A)).as("it floods").isFalse();
  }

  private void readFullEchoes(int blocks) {
    List<Challenge> echo = LongStream.range(0, 2000).mapToObj(n -> new Challenge(0, n)).toList();
    for (int block = 0; block < blocks; block++) {
      signer.receive(A, new ClaimMessage.Read(block, echo));
    }
  }

  @Test
  @KnownBug(value = "liar-still-locks-the-key", failsWith = "far votes")
  void aLoneNodeHasNoFarRoundSignedInASetThatHasEnded() throws SignerException {
    signer.disconnected(B);

    say(
        A,
        new Wish.ToVote(
            new Ballot(new Position(6, 1L << 40), VoteKind.PREVOTE, BLOCK), List.of(KEY)));

    assertThat(votes()).as("far votes").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSeatedKeyThatWasNotFoundIsMissedUnlessItVotesElsewhere(boolean isFailingOver)
      throws SignerException {
    failsOver = isFailingOver;
    restartWithALogOf(MEMBERS.getFirst().key());
    assertThat(signer.status().missingKeys()).isOne();
    assertThat(heard(A, AskVotes.class)).contains(new AskVotes(7));

    say(A, new ShowVotes(precommits(7, 4, BLOCK, 0, 1, 2)));
    assertThat(signer.status().missingKeys()).isZero();

    pass(17 * 6000, A, B);
    assertThat(signer.status().missingKeys()).isOne();
  }

  @Test
  void oneThatHasLeftTheSetIsNot() throws SignerException {
    restartWithALogOf(Signer.keyOf(hash(101).toBytes()));

    assertThat(signer.status().missingKeys()).isZero();
  }

  private void restartWithALogOf(Key gone) throws SignerException {
    disk.cutPower(0);
    SlashingProtection.open(GENESIS, List.of(KEY, gone), disk, mirror, true).close();
    signer = restart();
    pass(5 * 6000, A, B);
    showEndOfSet(A, 6, 0, 1, 2);
    showEndOfSet(B, 6, 0, 1, 2);
  }

  @Test
  @KnownBug(value = "patched-nodes-slow-their-pairs", failsWith = "votes within a slot")
  void aNodeThatIsPatchedInADisputeDoesNotSetThePaceWhileItIsCold() throws SignerException {
    refuse(prevote(5, 1));
    signer.disconnected(B);
    connect(B);
    pass(12_000, A, B);
    assertThat(isPresent(B)).isTrue();

    Wish wish = prevote(5, 2);
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.Wait.WORK));
    pass(6000, A, B);

    assertThat(votes()).as("votes within a slot").containsExactly(wish.base());
  }

  @Test
  void failingOverALostLogIsTrustedOnTheProofOfEitherNode() throws SignerException {
    failsOver = true;
    loseTheLog();
    signer = restart();
    say(B, at(9, 14));
    Challenge claim = rejoin(B);
    assertThat(signer.status().untrustedKeys()).isOne();

    showRound(B, 8, 3, claim);
    assertThat(signer.status().untrustedKeys()).isZero();
  }

  @Test
  void aNodeThatFloodsIsNotWaitedForUntilItHasStopped() throws SignerException {
    say(A, prevote(5, 1));
    for (int copy = 0; copy < 20_000; copy++) {
      signer.receive(B, progress[B]);
    }
    step();
    assertThat(votes()).hasSize(1);

    say(B, new Answer(prevote(5, 1).id(), Reply.CONSENT));
    pass(9500, A, B);
    assertThat(isPresent(B)).isTrue();
  }

  @Test
  void aNodeCannotPileDraftsOnItsPartner() throws SignerException {
    Wish first = draft(11, 1);
    say(A, first);
    say(B, new Answer(first.id(), Reply.Wait.WORK));
    say(A, draft(11, 2));
    say(A, draft(11, 3));
    assertThat(heard(B, Wish.class)).containsExactly(first);

    say(B, new Answer(first.id(), Reply.Wait.BETTER));
    assertThat(heard(B, Wish.class)).containsExactly(first, draft(11, 3));
  }

  @Test
  void aNodeThatHangsGainsNoCreditByConnectingAgain() throws SignerException {
    pass(5000, A);
    signer.disconnected(B);
    pass(20_000, A);
    connect(B);

    assertThat(isPresent(B)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 17_000})
  void noNumberOfRefusedWishesPushesABanOut(int count) throws SignerException {
    for (int target = 1; target <= count; target++) {
      refuse(prevote(5, target));
      pass(200, A, B);
      heard.forEach(List::clear);
    }
    signer.disconnected(B);

    say(A, prevote(5, 1));
    say(A, prevote(5, count));

    assertThat(votes()).isEmpty();
  }

  @Test
  void twoNodesOfOneClientAreToldSo() throws SignerException {
    assertThat(last(A, Pair.class).partner()).isEqualTo(Partner.SAME_CLIENT);
    assertThat(signer.status().oneClient()).isTrue();

    say(B, new Progress("other", false, new Position(7, 5), GENESIS, 10));

    assertThat(last(A, Pair.class).partner()).isEqualTo(Partner.PRESENT);
    assertThat(signer.status().oneClient()).isFalse();
  }

  @Test
  void aHeartbeatIsAStrangersUnlessThePartnerHadItSigned() throws SignerException {
    Beat partners = new Beat(new Position(7, 5), 11, GENESIS, Challenge.NONE, Beat.Standing.VOTING);
    Beat twins = new Beat(new Position(7, 5), 11, GENESIS, Challenge.NONE, Beat.Standing.SILENT);
    say(B, new Sign(1, KEY, partners.message(GENESIS)));
    signer.disconnected(B);

    say(A, new Heard(partners));
    say(A, new Heard(twins));

    assertThat(heard(A, Heard.class)).containsExactly(new Heard(twins));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noFloodOfStatementsMakesANodeItsPartnersTwin(boolean areHeartbeats) throws SignerException {
    say(B, new Sign(0, KEY, beat(0).message(GENESIS)));
    int count = 0;
    for (int second = 0; second < 60; second++) {
      for (int copy = 0; copy < 40; copy++) {
        count++;
        byte[] secret = new Statement.Secret(count).message(GENESIS);
        say(B, new Sign(count, KEY, areHeartbeats ? beat(count).message(GENESIS) : secret));
      }
      pass(1000, A, B);
    }
    say(A, new Sign(0, KEY, beat(count + 1).message(GENESIS)));

    for (Signed signed : heard(B, Signed.class)) {
      if (signed.signature() != null && (areHeartbeats || signed.id() == 0)) {
        say(A, new Heard(beat(signed.id())));
      }
    }

    assertThat(heard(A, Heard.class)).isEmpty();
    assertThat(signer.status().refusedBeats() > 0).isEqualTo(areHeartbeats);
    assertThat(last(A, Signed.class).signature()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachOfManyKeysMayBeatWithItsOwnClaimInEveryPeriod(boolean isFast) throws SignerException {
    params =
        isFast ? ChainParams.preset(0, 400).with(new ChainParams.Timings(500, 400, 1000)) : PARAMS;
    seeds = IntStream.range(0, 200).mapToObj(i -> hash(100 + i).toBytes()).toList();
    restart();
    for (int id = 0; id < 20 * 200; id++) {
      say(A, new Sign(id, KEY, beat(id).message(GENESIS)));
      pass(id % 200 == 199 ? params.unitMillis() : 0, A, B);
    }

    assertThat(heard(A, Signed.class)).hasSize(4000).allMatch(each -> each.signature() != null);
  }

  @Test
  void aHeartbeatThatManyKeysShareCountsOnce() throws SignerException {
    for (int id = 0; id < 600; id++) {
      say(A, new Sign(id, KEY, beat(0).message(GENESIS)));
    }
    assertThat(heard(A, Signed.class)).hasSize(600).allMatch(each -> each.signature() != null);
  }

  @Test
  void aKeyThatIsSilentBecauseTheBansAreFullRaisesTheAlarm() throws SignerException {
    for (int ban = 0; ban < 16_384; ban++) {
      refuse(prevote(5, ban));
      pass(200, A, B);
    }
    signer.disconnected(B);
    pass(100_000, A);
    assertThat(last(A, Pair.class).dispute()).contains("too many blocks");

    signer.choose(OptionalInt.of(A));
    say(A, prevote(5, 1));

    assertThat(votes()).hasSize(1);
    assertThat(last(A, Pair.class).dispute()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theAlarmOutlastsANodeThatLeftABanOnlyWhileNothingIsFinalized(boolean isStalled)
      throws SignerException {
    refuse(prevote(5, 1));
    signer.disconnected(B);

    for (int slot = 11; slot < 31; slot++) {
      progress[A] = at(5, isStalled ? 10 : slot);
      pass(6000, A);
    }

    assertThat(last(A, Pair.class).isInDispute()).isEqualTo(isStalled);
  }

  @Test
  void afterAFloodEightWishesAndEightAsksPassInEachT() throws SignerException {
    for (int step = 0; step <= 10; step++) {
      for (int copy = 0; copy < 20; copy++) {
        say(A, prevote(5, 20 * step + copy));
        say(A, new AskVotes(7));
      }
      pass(step < 10 ? STEP_MILLIS : 0, A, B);
    }

    assertThat(heard(B, Wish.class)).hasSize(16 + 8);
    assertThat(heard(B, Ask.class)).filteredOn(new AskVotes(7)::equals).hasSize(16 + 8);
  }

  @Test
  void aSignerRunsOnWithNoNodeAndWithOneThatHasToldNothingYet() throws SignerException {
    signer.disconnected(A);
    signer.disconnected(B);
    step();
    signer.connected(A);
    connect(B);

    say(B, draft(10, 1));
    step();

    assertThat(isPresent(A)).isTrue();
    assertThat(heard(A, Sealed.class)).isEmpty();
  }

  private void showVoteOfRound(long round) throws SignerException {
    Ballot ballot = prevote(round, 1).ballot();
    say(A, new Voted(new Vote(ballot, KEY, SigningKey.fromSeed(SEED).sign(ballot.encode()))));
  }

  private PairSigner restart() throws SignerException {
    restartWithoutB();
    connect(B);
    return signer;
  }

  private void restartWithoutB() throws SignerException {
    disk.cutPower(0);
    mirror.cutPower(0);
    Signer guard = Signer.open(GENESIS, seeds, disk, mirror, true);
    signer =
        new PairSigner(
            Header.genesis(params, SET, Hash.ZERO),
            guard,
            setFiles(),
            _ -> {},
            failsOver,
            random,
            () -> timerMillis);
    connect(A);
  }

  private List<FollowedSetFile> setFiles() {
    return identities.stream()
        .map(node -> new FollowedSetFile(List.of(disk, mirror), GENESIS, node, warnings::add))
        .toList();
  }

  private void connect(int node) throws SignerException {
    signer.connected(node);
    say(node, progress[node]);
  }

  private void agree(Wish wish) throws SignerException {
    say(A, wish);
    say(B, new Answer(wish.id(), Reply.CONSENT));
  }

  private void refuse(Wish wish) throws SignerException {
    say(A, wish);
    say(B, new Answer(wish.id(), new Reply.Refusal(wish.base().hash(), "B3")));
  }

  private void say(int node, SignerMessage message) throws SignerException {
    signer.receive(node, message);
    step();
  }

  /** Lets time pass, in which these nodes show that they run. */
  private void pass(long millis, int... running) throws SignerException {
    for (long passed = 0; passed < millis; passed += STEP_MILLIS) {
      timerMillis += STEP_MILLIS;
      signer.begin(timerMillis);
      for (int node : running) {
        signer.receive(node, progress[node]);
      }
      step();
    }
  }

  private void step() throws SignerException {
    signer.finish().forEach(delivery -> heard.get(delivery.node()).add(delivery.message()));
  }

  private boolean isPresent(int node) {
    return signer.status().nodes().get(node).present();
  }

  private List<BlockId> votes() {
    return heard(A, Voted.class).stream()
        .map(voted -> voted.vote().ballot().target())
        .distinct()
        .toList();
  }

  private <T> List<T> heard(int node, Class<T> kind) {
    return heard.get(node).stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private <T> T last(int node, Class<T> kind) {
    return heard(node, kind).getLast();
  }

  private static Progress at(long round, long finalizedSlot) {
    return new Progress("test", false, new Position(7, round), GENESIS, finalizedSlot);
  }

  private static Wish.ToVote prevote(long round, int target) {
    BlockId block = new BlockId(hash(1000 + target), target);
    return new Wish.ToVote(
        new Ballot(new Position(7, round), VoteKind.PREVOTE, block), List.of(KEY));
  }

  private static Beat beat(long head) {
    return new Beat(new Position(7, 5), 11, hash(head), Challenge.NONE, Beat.Standing.VOTING);
  }

  private static Wish draft(long slot, int root) {
    UnsealedHeader header =
        new UnsealedHeader(GENESIS, 1, hash(root), Body.EMPTY.root(), slot, 0, null);
    return new Wish.ToSeal(KEY, new Block(Wish.ToSeal.draftOf(header), Body.EMPTY));
  }

  private static Hash hash(long value) {
    return new Hash(0, 0, 0, value);
  }

  private void loseTheLog() {
    disk.close();
    disk = new MemoryDisk();
  }

  private Challenge drawClaim(int node) throws SignerException {
    say(node, new ClaimMessage.Start(last(node, Keys.class).run()));
    say(node, new ClaimMessage.Draw(KEY, 8, false));
    return last(node, ClaimMessage.Drawn.class).value();
  }

  /** The node says that it has been admitted by a new claim, which this gives. */
  private Challenge rejoin(int node) throws SignerException {
    Challenge claim = drawClaim(node);
    say(node, new ClaimMessage.Admitted(KEY, Claim.of(claim)));
    say(node, new Rejoined(last(node, Keys.class).run(), KEY));
    return claim;
  }

  /** So many members have precommitted the child of a block that echoes the value. */
  private void showRound(int node, long round, int members, Challenge echoed, Challenge... inChild)
      throws SignerException {
    showEndOfSet(node, 6, 0, 1, 2);
    showChain(node, new Position(7, round), members, chainEchoing(echoed, 2, 10, inChild));
  }

  /** From #9, which echoes the value, to a block of that slot. */
  private static List<Header> chainEchoing(
      Challenge echoed, int length, long lastSlot, Challenge... inLast) {
    List<Header> chain = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      Hash parent = index == 0 ? GENESIS : chain.getLast().hash();
      long slot = lastSlot - (length - 1 - index);
      chain.add(
          new UnsealedHeader(parent, 9 + index, hash(1), Body.EMPTY.root(), slot, 0, null)
              .echoing(index == 0 ? List.of(echoed) : List.of(inLast))
              .seal(Signature.fromBytes(new byte[Signature.BYTES])));
    }
    return chain;
  }

  /**
   * So many members have precommitted its last block. The node shows only those that it is asked
   * for.
   */
  private void showChain(int node, Position round, int members, List<Header> chain)
      throws SignerException {
    pass(500);
    int[] voters = IntStream.range(0, members).toArray();
    int seen = heard.get(node).size();
    say(
        node,
        new ShowVotes(precommits(round.setId(), round.round(), chain.getLast().id(), voters)));
    for (Header block : chain.reversed()) {
      if (heard.get(node).lastIndexOf(new AskBlock(block.hash())) >= seen) {
        say(node, new ShowBlock(new Block(block, Body.EMPTY)));
      }
    }
  }
}
