package kestrel.signer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Consent;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Reject;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.pair.SignerMessage.WishSeal;
import kestrel.protocol.pair.SignerMessage.WishVote;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Hello;
import org.junit.jupiter.api.Test;

class PairSignerTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final ChainParams PARAMS = ChainParams.preset(0, 6000);
  private static final Hash GENESIS = hash(0);
  private static final byte[] SEED = hash(100).toBytes();
  private static final Key KEY = Signer.keyOf(SEED);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<List<SignerMessage>> heard = List.of(new ArrayList<>(), new ArrayList<>());
  private MemoryDisk disk = new MemoryDisk();
  private final MemoryDisk mirror = new MemoryDisk();
  private PairLog log;
  private PairSigner signer;
  private boolean failsOver;
  private long timerMillis;

  PairSignerTest() throws SignerException {
    log = open();
    log.trust(List.of(KEY));
    signer = restart();
  }

  @Test
  void aWishIsPassedOnAndSignedOnlyWithConsent() throws SignerException {
    WishVote wish = wish(5, 1);
    say(A, wish);
    assertThat(heard(B, WishVote.class)).containsExactly(wish);
    assertThat(votes()).isEmpty();

    say(B, new Consent(wish.id()));
    assertThat(votes()).containsExactly(wish.ballot());
    assertThat(heard(B, Voted.class).getFirst().vote().isValidlySigned()).isTrue();
  }

  @Test
  void aLaterWishForTheSamePlaceGetsTheFirstVoteEvenAfterAPowerCut() throws SignerException {
    agree(wish(5, 1));
    disk.cutPower(0);
    mirror.cutPower(0);
    signer = restart();
    agree(wish(5, 2));
    assertThat(votes()).containsOnly(wish(5, 1).ballot());
  }

  @Test
  void aSlotIsSealedOnce() throws SignerException {
    agree(draft(7, 1));
    agree(draft(7, 2));
    assertThat(heard(A, Sealed.class)).hasSize(1);
    assertThat(heard(A, Sealed.class).getFirst().header().isSealedBy(KEY)).isTrue();
  }

  @Test
  void aNodeThatExitsIsNotWaitedFor() throws SignerException {
    signer.disconnected(B);
    say(A, wish(5, 1));
    assertThat(votes()).hasSize(1);
  }

  @Test
  void aNodeThatHangsIsWaitedForTwoSlotsOfTheSignersOwnRunning() throws SignerException {
    say(A, wish(5, 1));
    timerMillis += 60_000;
    pass(9000);
    assertThat(votes()).isEmpty();
    pass(3000);
    assertThat(votes()).hasSize(1);
  }

  @Test
  void aNodeThatAgreesOnlyToOldBlocksHasHungToo() throws SignerException {
    BlockId old = new BlockId(GENESIS, 0);
    for (int round = 5; round < 9; round++) {
      say(B, progress(round));
      say(A, wish(round, 1));
      agree(new WishVote(new Ballot(position(round), VoteKind.PRECOMMIT, old), List.of(KEY)));
      pass(4000);
    }
    assertThat(votes()).contains(wish(8, 1).ballot());
  }

  @Test
  void aDraftIsStillSealedOnceAHungNodeIsDropped() throws SignerException {
    say(A, draft(7, 1));
    pass(13_000);
    assertThat(heard(A, Sealed.class)).hasSize(1);
  }

  @Test
  void aDraftThatFinalityHasPassedMakesNobodyAbsent() throws SignerException {
    say(A, draft(7, 1));
    say(B, new Progress(true, position(6), hash(2), 7));
    pass(13_000);
    say(A, wish(6, 1));
    assertThat(heard(A, Sealed.class)).isEmpty();
    assertThat(votes()).isEmpty();
  }

  @Test
  void whileNeitherIsCaughtUpEachStillChecksTheOther() throws SignerException {
    say(A, new Progress(false, position(5), GENESIS, 0));
    say(B, new Progress(false, position(5), GENESIS, 0));
    say(A, wish(5, 1));
    assertThat(votes()).isEmpty();
    say(A, progress(5));
    assertThat(votes()).hasSize(1);
  }

  @Test
  void aRejectedBlockGetsNoVoteOnceItsRejecterIsGoneUntilTheBansAreLifted() throws SignerException {
    say(B, new Reject(hash(1), false, List.of()));
    signer = restart();
    signer.disconnected(B);
    say(A, new Consent(hash(1)));
    say(A, wish(5, 1));
    assertThat(votes()).isEmpty();

    signer.liftBans();
    pass(1000);
    assertThat(votes()).hasSize(1);
  }

  @Test
  void aWishThatCrossedABanIsNotSignedAlone() throws SignerException {
    say(B, new Reject(hash(1), false, List.of()));
    signer.disconnected(B);
    say(A, wish(5, 2));
    say(A, new Consent(hash(1)));
    assertThat(votes()).isEmpty();
    say(A, wish(5, 3));
    assertThat(votes()).containsExactly(wish(5, 3).ballot());
  }

  @Test
  void aMadNodeLocksNothingAndIsSlowedDown() throws SignerException {
    signer.disconnected(A);
    for (int i = 0; i < 100; i++) {
      say(B, wish(1_000_000 + i, 1));
      say(B, draft(1_000_000 + i, 1));
    }
    assertThat(heard(B, Voted.class)).hasSize(32);
    assertThat(heard(B, Sealed.class)).hasSize(2);

    signer = restart();
    agree(wish(5, 1));
    assertThat(votes()).contains(wish(5, 1).ballot());
  }

  @Test
  void anOldCopyThatLacksOnlyALowerVoteIsUntrusted() throws SignerException {
    agree(wish(9, 1));
    MemoryDisk old = disk.copy();
    agree(wish(5, 1));
    disk = old;
    signer = restart();
    agree(wish(5, 2));
    assertThat(votes()).containsExactly(wish(9, 1).ballot());
    assertThat(keys().keys()).containsExactly(new Keys.Trust(KEY, false));
  }

  @Test
  void aLogThatHasSignedOrWasLostIsNoLaunch() throws SignerException {
    assertThat(log.mayHaveSigned()).isFalse();
    agree(wish(5, 1));
    assertThat(log.mayHaveSigned()).isTrue();
    disk = new MemoryDisk();
    signer = restart();
    assertThat(log.mayHaveSigned()).isTrue();
  }

  @Test
  void aLostLogTakesTheHigherFloorsOfBothNodesOnceBothHavePassedThem() throws SignerException {
    disk = new MemoryDisk();
    signer = restart();
    say(A, new Rejoined(keys().run(), KEY, position(3), 3));
    say(B, new Rejoined(keys().run(), KEY, position(6), 3));
    say(B, progress(7));
    assertThat(log.active().getFirst().trusted()).isFalse();

    say(A, progress(7));
    agree(wish(6, 1));
    agree(wish(7, 1));
    assertThat(votes()).containsExactly(wish(7, 1).ballot());
  }

  @Test
  void aVoteThatTheLogLacksStartsANewRunButAForgeryDoesNot() throws SignerException {
    Keys before = keys();
    Ballot ballot = wish(5, 1).ballot();
    SigningKey secret = SigningKey.fromSeed(SEED);
    say(A, new Voted(new Vote(ballot, KEY, secret.sign(new byte[1]))));
    assertThat(keys()).isEqualTo(before);

    say(A, new Voted(new Vote(ballot, KEY, secret.sign(ballot.encode()))));
    assertThat(keys().run()).isNotEqualTo(before.run());
    assertThat(keys().keys().getFirst().trusted()).isFalse();
  }

  @Test
  void floorsFollowTheSlowerNodeMuchLater() throws SignerException {
    say(A, progress(1_000_000));
    pass(2 * 1024 * 6000 + 1000);
    assertThat(log.standing(KEY).floor()).isEqualTo(position(3));
  }

  @Test
  void failingOverItWaitsOnlyForANodeThatIsAhead() throws SignerException {
    failsOver = true;
    signer = restart();
    say(B, new Reject(hash(1), false, List.of()));
    say(A, wish(5, 1));
    say(B, new Progress(true, position(9), GENESIS, 9));
    say(A, draft(10, 1));
    assertThat(votes()).hasSize(1);
    assertThat(heard(A, Sealed.class)).isEmpty();
  }

  @Test
  void onlyStatementsOfThisChainAreSignedWithoutALog() throws SignerException {
    say(A, new Sign(0, KEY, Hello.Proof.message(GENESIS, KEY)));
    say(A, new Sign(1, KEY, Hello.Proof.message(hash(1), KEY)));
    say(A, new Sign(2, KEY, wish(5, 1).ballot().encode()));
    say(A, new Sign(3, KEY, draft(7, 1).draft().header().unsealed().sealMessage()));
    assertThat(heard(A, Signed.class))
        .map(answer -> answer.signature() != null)
        .containsExactly(true, false, false, false);
  }

  @Test
  void nothingLeavesIfTheLogCannotBeWritten() {
    disk.failAfter(0);
    assertThatThrownBy(() -> agree(wish(5, 1))).isInstanceOf(SignerException.class);
    assertThat(votes()).isEmpty();
  }

  @Test
  void aHistoryMovesOutAndInAndAnOldOneIsNotTrusted() throws SignerException {
    agree(wish(5, 1));
    SigningHistory first = log.export();
    signer = restart();
    assertThat(keys().keys()).isEmpty();

    log.importHistory(first);
    signer = restart();
    agree(wish(5, 2));
    agree(wish(6, 1));
    assertThat(votes()).containsOnly(wish(5, 1).ballot(), wish(6, 1).ballot());

    log.importHistory(first);
    assertThat(log.active()).map(SigningLog::trusted).containsExactly(false);
  }

  private PairLog open() throws SignerException {
    return PairLog.open(GENESIS, List.of(KEY), KEY, disk, mirror, true);
  }

  /** Both nodes then connect, and are caught up in round 5. */
  private PairSigner restart() throws SignerException {
    log.close();
    log = open();
    heard.forEach(List::clear);
    signer = new PairSigner(PARAMS, List.of(SEED), log, 2, failsOver, random);
    for (int node : List.of(A, B)) {
      signer.connected(node);
      say(node, progress(5));
    }
    return signer;
  }

  private void agree(SignerMessage.Wish wish) throws SignerException {
    say(A, wish);
    say(B, wish);
  }

  private void say(int node, SignerMessage message) throws SignerException {
    signer.receive(node, SignerMessage.decode(message.encode()));
    deliver();
  }

  private void pass(long millis) throws SignerException {
    for (long passed = 0; passed < millis; passed += 1000) {
      timerMillis += 1000;
      deliver();
    }
  }

  private void deliver() throws SignerException {
    for (PairSigner.Delivery delivery : signer.finish(timerMillis)) {
      heard.get(delivery.node()).add(SignerMessage.decode(delivery.message().encode()));
    }
  }

  private <T> List<T> heard(int node, Class<T> kind) {
    return heard.get(node).stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private List<Ballot> votes() {
    return heard(A, Voted.class).stream().map(voted -> voted.vote().ballot()).toList();
  }

  private Keys keys() {
    return heard(A, Keys.class).getLast();
  }

  private static WishVote wish(long round, int block) {
    BlockId target = new BlockId(hash(block), 1);
    return new WishVote(new Ballot(position(round), VoteKind.PREVOTE, target), List.of(KEY));
  }

  private static WishSeal draft(long slot, int root) {
    UnsealedHeader header =
        new UnsealedHeader(GENESIS, 1, hash(root), Body.EMPTY.root(), slot, 0, null);
    return new WishSeal(KEY, new Block(WishSeal.draftOf(header), Body.EMPTY));
  }

  private static Progress progress(long round) {
    return new Progress(true, position(round), GENESIS, 0);
  }

  private static Position position(long round) {
    return new Position(1, round);
  }

  private static Hash hash(int name) {
    return Hash.of(new byte[] {(byte) name});
  }
}
