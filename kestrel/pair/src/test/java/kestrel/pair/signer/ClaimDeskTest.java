package kestrel.pair.signer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.ClaimMessage.Admitted;
import kestrel.protocol.pair.ClaimMessage.Counted;
import kestrel.protocol.pair.ClaimMessage.Draw;
import kestrel.protocol.pair.ClaimMessage.Drawn;
import kestrel.protocol.pair.ClaimMessage.Overtaken;
import kestrel.protocol.pair.ClaimMessage.Read;
import kestrel.protocol.pair.ClaimMessage.Start;
import kestrel.protocol.pair.ClaimMessage.Terms;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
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
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The signer's side of G13. Every message goes through its bytes. */
class ClaimDeskTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final ChainParams PARAMS = ChainParams.preset(0, 6000);
  private static final byte[] SEED = new Hash(0, 0, 0, 100).toBytes();
  private static final Key KEY = Signer.keyOf(SEED);
  private static final Header GENESIS =
      Header.genesis(PARAMS, new ValidatorSet(List.of(KEY)), Hash.ZERO);
  private static final ClaimSecret SECRET =
      ClaimSecret.of(SigningKey.fromSeed(SEED)::sign, GENESIS.hash());
  private static final Claim STANDBYS = SECRET.claim(50, 0xe15e);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<List<SignerMessage>> heard = List.of(new ArrayList<>(), new ArrayList<>());
  private final MemoryDisk disk = new MemoryDisk();
  private final MemoryDisk mirror = new MemoryDisk();
  private final long[] finalizedSlots = {10, 10};
  private final List<Long> savedHeights = new ArrayList<>();
  private PairSigner signer;
  private long timerMillis;

  ClaimDeskTest() throws SignerException {
    try (SlashingProtection logs =
        SlashingProtection.open(GENESIS.hash(), List.of(KEY), disk, mirror, true)) {
      logs.trust(List.of(KEY));
    }
    signer = open();
    connect(A);
    connect(B);
  }

  @Test
  void itsRunHasThePrefixAndItSendsNoClaimsToANodeThatDoesNotStart() throws SignerException {
    heard.get(B).clear();
    signer.connected(B);
    admit(A, 20);

    assertThat(last(B, Keys.class).run().encode()).startsWith("signer\3".getBytes(US_ASCII));
    assertThat(heard.get(B)).noneMatch(ClaimMessage.class::isInstance);
  }

  @Test
  void noNodeGetsTheSecret() throws SignerException {
    byte[] message = new ScaleWriter().ascii("tessera/claim").hash(GENESIS.hash()).toBytes();

    say(A, new Sign(1, KEY, message));

    assertThat(last(A, Signed.class).signature()).isNull();
  }

  @Test
  void aClaimIsInTheLogAfterAPowerCut() throws SignerException {
    Claim claim = draw(A, 20);

    restart();

    assertThat(termOf(B).later()).containsExactly(claim);
    assertThat(read(B, claim.toChallenge())).containsExactly(claim);
  }

  @Test
  void aNodeIsShownItsOwnClaimsAndAStrangersButNotItsPartners() throws SignerException {
    Claim own = draw(A, 20);
    Claim partners = draw(B, 21);
    Challenge forged = new Claim(22, 1, 2).toChallenge();

    assertThat(read(A, own.toChallenge(), partners.toChallenge(), forged, STANDBYS.toChallenge()))
        .containsExactly(own, STANDBYS);
  }

  @Test
  void aFinalClaimOfAStrangerCostsTheLogItsTrustAndStartsOneNewRun() throws SignerException {
    Challenge first = last(B, Keys.class).run();

    say(A, new Overtaken(KEY, STANDBYS));
    Keys second = last(B, Keys.class);
    say(A, new Overtaken(KEY, STANDBYS));

    assertThat(second.run()).isNotEqualTo(first).isEqualTo(last(B, Keys.class).run());
    restart();
    assertThat(signer.status().untrustedKeys()).isOne();
  }

  enum FalseWord {
    FORGED,
    THE_PARTNERS,
    BEFORE_THE_TERM,
    WITHDRAWN
  }

  @ParameterizedTest
  @EnumSource
  void noOtherClaimDoes(FalseWord word) throws SignerException {
    Claim claim =
        switch (word) {
          case FORGED -> new Claim(50, 1, 2);
          case THE_PARTNERS -> draw(B, 50);
          case BEFORE_THE_TERM -> {
            admit(A, 51);
            admit(B, 51);
            yield STANDBYS;
          }
          case WITHDRAWN -> {
            assertThat(read(B, SECRET.withdrawalOf(STANDBYS))).isEmpty();
            yield STANDBYS;
          }
        };

    say(A, new Overtaken(KEY, claim));

    assertThat(signer.status().untrustedKeys()).isZero();
  }

  enum Besides {
    NOTHING,
    ANOTHER_CLAIM,
    A_VOTE,
    A_RESTART
  }

  @ParameterizedTest
  @EnumSource
  void aWithdrawalGivesBackTheTrustThatItsClaimAloneTook(Besides besides) throws SignerException {
    say(A, new Overtaken(KEY, STANDBYS));
    connect(A);
    switch (besides) {
      case NOTHING -> {}
      case ANOTHER_CLAIM -> read(A, SECRET.claim(49, 3).toChallenge());
      case A_VOTE -> {
        Ballot ballot = new Ballot(Position.first(GENESIS.hash()), VoteKind.PREVOTE, GENESIS.id());
        say(A, new SignerMessage.Voted(signed(ballot)));
        connect(A);
      }
      case A_RESTART -> restart();
    }
    assertThat(signer.status().untrustedKeys()).isOne();

    read(A, SECRET.withdrawalOf(STANDBYS));
    pass(100);

    assertThat(last(A, Keys.class).keys().getFirst().trusted())
        .isEqualTo(besides == Besides.NOTHING);
  }

  @Test
  void oneNodeCannotRaiseTheLogsTermPastItsPartners() throws SignerException {
    admit(A, 4_000_000_000L);
    Claim sound = admit(B, 20);

    restart();

    assertThat(termOf(A).claim()).isEqualTo(sound);
  }

  @Test
  void norHideAStandbyFromItsPartner() throws SignerException {
    Claim sound = admit(B, 20);
    admit(A, 51);
    tellHead(B, 60);
    assertThat(termOf(B).claim()).isEqualTo(sound);

    say(B, new Overtaken(KEY, STANDBYS));

    assertThat(signer.status().untrustedKeys()).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {59, 60})
  void aLoneNodesClaimBecomesTheTermOnceVotesBearItsBaseOut(long voted) throws SignerException {
    signer.disconnected(B);
    Claim claim = admit(A, 60);
    Position first = Position.first(GENESIS.hash());
    say(A, new Progress("test", false, new Position(first.setId(), 2), GENESIS.hash(), 70));
    Ballot ballot = new Ballot(first, VoteKind.PRECOMMIT, new BlockId(Hash.ZERO, voted));
    say(A, new SignerMessage.ShowVotes(List.of(signed(ballot))));

    restart();

    assertThat(termOf(B).claim()).isEqualTo(voted == 60 ? claim : Claim.ZERO);
  }

  @Test
  void aNodeIsToldOfEveryLoggedClaimThatItMeets() throws SignerException {
    Claim oldest = draw(A, 20);
    for (int base = 21; base < 120; base++) {
      pass(PARAMS.gossipMillis());
      connect(A);
      draw(A, base);
    }
    restart();

    read(A, oldest.toChallenge());

    assertThat(termOf(A).knows(oldest)).isTrue();
  }

  @Test
  void onlyInAStallItKeepsTheLowerOfItsNodesHeights() throws SignerException {
    tellHead(A, 4_000_000_000L);
    tellHead(B, 60);

    pass(3 * PARAMS.slotMillis());

    assertThat(savedHeights).containsExactly(Seat.NO_HEIGHT, 60L);

    finalizedSlots[A]++;
    pass(PARAMS.slotMillis());
    assertThat(savedHeights).endsWith(Seat.NO_HEIGHT);
  }

  enum Partner {
    HELD_THE_KEY,
    IS_STILL_WAITING,
    IS_BEHIND,
    HAS_RECONNECTED,
    HAS_READ_A_STRANGERS_CLAIM
  }

  @ParameterizedTest
  @EnumSource
  void aNodeIsSparedItsWaitOnlyByAPartnerThatHeldTheKeyAllAlong(Partner partner)
      throws SignerException {
    admit(B, 20);
    int slots = partner == Partner.IS_STILL_WAITING ? 5 : 6;
    finalizedSlots[A] += slots;
    finalizedSlots[B] += partner == Partner.IS_BEHIND ? 5 : slots;
    pass(slots * PARAMS.slotMillis());
    if (partner == Partner.HAS_RECONNECTED) {
      connect(B);
    } else if (partner == Partner.HAS_READ_A_STRANGERS_CLAIM) {
      read(B, STANDBYS.toChallenge());
    }

    Claim claim = admit(A, 60);

    assertThat(last(A, Terms.class).keys().getFirst().covered())
        .isEqualTo(partner == Partner.HELD_THE_KEY ? claim : Claim.ZERO);
  }

  enum SinceLaunch {
    NOTHING,
    A_STANDBY_CLAIMED,
    THE_NODE_MISSED_BLOCKS
  }

  @ParameterizedTest
  @EnumSource
  void aLaunchedKeyNeedsNoWaitUnlessItMayHaveHadAnotherHolder(SinceLaunch since)
      throws SignerException {
    signer.noteLaunch();
    finalizedSlots[A] = 0;
    connect(A);
    switch (since) {
      case NOTHING -> {}
      case A_STANDBY_CLAIMED -> read(A, SECRET.claim(10, 77).toChallenge());
      case THE_NODE_MISSED_BLOCKS -> {
        finalizedSlots[A] = 15;
        connect(A);
      }
    }

    Claim claim = admit(A, 20);

    assertThat(last(A, Terms.class).keys().getFirst().covered())
        .isEqualTo(since == SinceLaunch.NOTHING ? claim : Claim.ZERO);
  }

  @Test
  void aStandbysVotesEndOnlyOneRunAndItsKeyIsClaimedOnceTheyStop() throws SignerException {
    Set<Challenge> runs = new HashSet<>();
    for (int round = 1; round <= 5; round++) {
      Position position = new Position(Position.first(GENESIS.hash()).setId(), round);
      say(A, new SignerMessage.Voted(signed(new Ballot(position, VoteKind.PREVOTE, GENESIS.id()))));
      runs.add(last(A, Keys.class).run());
      say(A, new Start(last(A, Keys.class).run()));
      say(A, new Draw(KEY, 20, false));
      finalizeForAUnit();
    }
    assertThat(runs).as("runs, each of which silences every key").hasSize(1);
    pass(5 * PARAMS.unitMillis());
    assertThat(heard.get(A)).as("in a stall").noneMatch(Drawn.class::isInstance);

    finalizeForAUnit();
    assertThat(heard.get(A)).anyMatch(Drawn.class::isInstance);
  }

  private void finalizeForAUnit() throws SignerException {
    finalizedSlots[A]++;
    pass(PARAMS.unitMillis());
  }

  @Test
  void backersGoToThePartnerOnlySoOften() throws SignerException {
    Beat beat =
        new Beat(
            Position.first(GENESIS.hash()), 1, Hash.ZERO, Challenge.NONE, Beat.Standing.VOTING);
    var signature = SigningKey.fromSeed(SEED).sign(beat.message(GENESIS.hash()));
    var backers = new ClaimMessage.Backers(List.of(new Heartbeat(beat, KEY, signature)));
    for (int copy = 0; copy < 20; copy++) {
      say(A, backers);
    }

    assertThat(heard.get(B)).filteredOn(backers::equals).hasSize(8);
  }

  @Test
  void aNodeThatDrawsWithoutEndCostsFourWritesInEachT() throws SignerException {
    for (int base = 0; base < 100; base++) {
      say(A, new Draw(KEY, base, false));
      pass(10);
    }

    assertThat(heard.get(A)).filteredOn(Drawn.class::isInstance).hasSizeBetween(4, 5);
  }

  @Test
  void onlyANodeThatHasOfferedKeepsItsRunWhenAKeyComesAnew() throws SignerException {
    say(A, Start.OFFER);
    Challenge run = last(A, Keys.class).run();
    heard.forEach(List::clear);

    comeAnew();

    assertThat(keysToldTo(A)).extracting(Keys::run).containsExactly(run, run);
    assertThat(keysToldTo(A)).extracting(told -> told.keys().size()).containsExactly(0, 1);
    assertThat(keysToldTo(B)).singleElement().matches(told -> told.keys().size() == 1);
    assertThat(last(B, Keys.class).run()).isNotEqualTo(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStallGivesANodeANewRunUnlessItsNewKeyHasBeenAdmitted(boolean isAdmitted)
      throws SignerException {
    say(A, Start.OFFER);
    Claim earlier = draw(A, 20);
    comeAnew();
    pass(PARAMS.gossipMillis());
    Challenge run = last(A, Keys.class).run();

    say(A, new Admitted(KEY, isAdmitted ? draw(A, 30) : earlier));
    pass(4 * PARAMS.unitMillis());

    assertThat(last(A, Keys.class).run().equals(run)).isEqualTo(isAdmitted);
  }

  @Test
  void soDoesItsNextConnection() throws SignerException {
    say(A, Start.OFFER);
    comeAnew();
    Challenge run = last(A, Keys.class).run();

    connect(A);

    assertThat(last(A, Keys.class).run()).isNotEqualTo(run);
  }

  /** The key is given a history that adds to its log. */
  private void comeAnew() throws SignerException {
    SigningLog later = SigningLog.empty(KEY, true).withSlots(5, List.of());
    SigningHistory history =
        new SigningHistory(GENESIS.hash(), List.of(new SigningHistory.Entry(later, true)));
    signer.begin(timerMillis);
    signer.change(new KeyChange.Add(List.of(SEED), history));
    tellProgress(A);
  }

  private List<Keys> keysToldTo(int node) {
    return heard.get(node).stream().filter(Keys.class::isInstance).map(Keys.class::cast).toList();
  }

  private Claim admit(int node, long base) throws SignerException {
    Claim claim = draw(node, base);
    say(node, new Admitted(KEY, claim));
    return claim;
  }

  private Claim draw(int node, long base) throws SignerException {
    say(node, new Draw(KEY, base, false));
    Claim claim = Claim.of(last(node, Drawn.class).value());
    assertThat(claim).isEqualTo(SECRET.claim(base, last(node, Terms.class).run()));
    return claim;
  }

  private List<Claim> read(int node, Challenge... values) throws SignerException {
    say(node, new Read(1, List.of(values)));
    return last(node, Counted.class).claims().stream().map(Counted.OfKey::claim).toList();
  }

  private Term termOf(int node) {
    return last(node, Terms.class).keys().getFirst().term();
  }

  private PairSigner open() throws SignerException {
    List<FollowedSetFile> nodes =
        List.of(1, 2).stream()
            .map(node -> Key.fromBytes(new Hash(0, 0, 0, node).toBytes()))
            .map(node -> new FollowedSetFile(List.of(disk, mirror), GENESIS.hash(), node, _ -> {}))
            .toList();
    Signer guard = Signer.open(GENESIS.hash(), List.of(SEED), disk, mirror, true);
    return new PairSigner(
        GENESIS, guard, nodes, savedHeights::add, false, random, () -> timerMillis);
  }

  private void restart() throws SignerException {
    disk.cutPower(0);
    mirror.cutPower(0);
    signer = open();
    connect(A);
    connect(B);
  }

  private void connect(int node) throws SignerException {
    signer.connected(node);
    tellProgress(node);
    say(node, new Start(last(node, Keys.class).run()));
  }

  private void pass(long millis) throws SignerException {
    for (long end = timerMillis + millis; timerMillis < end; ) {
      timerMillis = Math.min(end, timerMillis + 100);
      signer.begin(timerMillis);
      tellProgress(A);
      tellProgress(B);
    }
  }

  private void tellProgress(int node) throws SignerException {
    Position first = Position.first(GENESIS.hash());
    say(node, new Progress("test", false, first, GENESIS.hash(), finalizedSlots[node]));
  }

  private void say(int node, SignerMessage message) throws SignerException {
    signer.receive(node, SignerMessage.decode(message.encode()));
    for (Delivery delivery : signer.finish()) {
      heard.get(delivery.node()).add(SignerMessage.decode(delivery.message().encode()));
    }
  }

  private <T> T last(int node, Class<T> kind) {
    return heard.get(node).stream().filter(kind::isInstance).map(kind::cast).toList().getLast();
  }

  private static Vote signed(Ballot ballot) {
    return new Vote(ballot, KEY, SigningKey.fromSeed(SEED).sign(ballot.encode()));
  }

  /** Its partner answers, and so stays present. */
  private void tellHead(int node, long number) throws SignerException {
    BlockId head = new BlockId(Hash.ZERO, number);
    Wish wish =
        new Wish.ToVote(
            new Ballot(Position.first(GENESIS.hash()), VoteKind.PROPOSAL, head), List.of());
    say(node, wish);
    say(1 - node, new SignerMessage.Answer(wish.id(), Reply.Wait.BETTER));
  }
}
