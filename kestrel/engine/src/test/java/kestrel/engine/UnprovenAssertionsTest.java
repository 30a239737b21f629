package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerSummary;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ScheduleSeed;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N14: whatever peers claim, an honest one gets its turn, and nothing is taken for done. */
class UnprovenAssertionsTest {
  private static final long TIMEOUT_MILLIS = 500;
  private static final Transaction PAYMENT = Transaction.ofContent(new byte[] {1});

  private final PeerStory story = new PeerStory(40);
  private final List<PeerId> strangers = Stream.generate(story::greetedPeer).limit(11).toList();
  private final PeerId stranger = strangers.getFirst();
  private final PeerId honest = story.member(0);
  private final Block block = story.blockOfSlotOne(PAYMENT);
  private final Announce bare = new Announce(block.header(), null);
  private final Announce listed = listing(Announce.ShortId.of(block.hash(), PAYMENT));
  private final Announce madeUp = listing(new Announce.ShortId(7, 7), new Announce.ShortId(8, 8));

  @Test
  void strangersWithFalseEntriesDoNotDelayAMembersTrueOnes() {
    strangers.forEach(each -> story.hear(each, madeUp));
    story.hear(honest, listed);

    GetMissing request = story.sentTo(honest, GetMissing.class).getFirst();
    assertThat(request.indices()).containsExactly(0);
    story.hear(honest, new Missing(request.id(), List.of(PAYMENT)));
    assertThat(story.take(Effect.Store.class)).hasSize(1);
  }

  @Test
  void eachSilentPeerCostsOneTimeoutAndNoMore() {
    strangers.forEach(each -> story.hear(each, madeUp));
    story.pass(10 * TIMEOUT_MILLIS);

    assertThat(strangers).allMatch(each -> story.sentTo(each, GetMissing.class).size() == 1);
  }

  @Test
  void onePeerAtATimeIsAskedWhileAllAreAlike() {
    strangers.forEach(each -> story.hear(each, listed));
    story.pass(TIMEOUT_MILLIS - 1);

    assertThat(strangers).filteredOn(each -> wasAsked(each, GetMissing.class)).hasSize(1);
    assertThat(wasAsked(honest, GetBlocks.class)).isFalse();
  }

  @Test
  void aMemberThatHasFailedOnceHoldsUpNobodyEvenAfterReconnecting() {
    PeerId liar = story.member(1);
    story.hear(liar, madeUp);
    story.handle(new Event.Disconnected(liar, "it left", false));
    story.hear(story.member(1), madeUp);
    story.hear(honest, listed);

    assertThat(wasAsked(honest, GetMissing.class)).isTrue();
  }

  @Test
  void silentMembersDoNotKeepAStrangerFromItsTurn() {
    IntStream.range(1, 4).forEach(index -> story.hear(story.member(index), madeUp));
    story.hear(stranger, listed);
    story.pass(TIMEOUT_MILLIS);

    assertThat(wasAsked(stranger, GetMissing.class)).isTrue();
  }

  @Test
  void aPeerCannotRenewItsTurnByListingTheBlockAgain() {
    story.hear(stranger, madeUp);
    story.hear(strangers.getLast(), listed);
    for (int i = 0; i < 5; i++) {
      story.pass(TIMEOUT_MILLIS / 5);
      story.hear(stranger, madeUp);
    }

    assertThat(story.sentTo(stranger, GetMissing.class)).hasSize(1);
    assertThat(wasAsked(strangers.getLast(), GetMissing.class)).isTrue();
  }

  @Test
  void aBodyWithTheWrongRootIsNeverStoredAndTheWholeOneIsAskedFor() {
    List<Transaction> other = story.transactions(1);
    story.hear(stranger, listing(new Announce.Whole(other.getFirst())));
    story.hear(honest, listed);
    story.hear(honest, new Missing(story.sentTo(honest, GetMissing.class).getFirst().id(), other));
    GetBlocks whole = story.sentTo(honest, GetBlocks.class).getLast();
    story.hear(
        honest,
        new Blocks(whole.id(), List.of(new Blocks.Item(block.header(), new Body(other), null))));

    assertThat(whole.bodies()).isTrue();
    assertThat(story.take(Effect.Store.class)).isEmpty();
  }

  @Test
  void anAnswerFromAPeerThatWasNotAskedCountsForNothing() {
    story.hear(honest, listed);
    long id = story.sentTo(honest, GetMissing.class).getFirst().id();
    story.hear(stranger, new Missing(id, List.of()));
    story.hear(honest, new Missing(id, List.of(PAYMENT)));

    assertThat(story.take(Effect.Store.class)).hasSize(1);
  }

  @Test
  void aLateAnswerIsStillTaken() {
    story.hear(honest, listed);
    story.hear(stranger, bare);
    story.pass(5 * TIMEOUT_MILLIS);
    long id = story.sentTo(honest, GetMissing.class).getFirst().id();
    story.hear(honest, new Missing(id, List.of(PAYMENT)));

    assertThat(story.take(Effect.Store.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 10_000})
  void strangersThatNameAHeadDoNotDelayAMemberThatHasIt(long number) {
    Status ahead =
        new Status(new BlockId(new Hash(0, 0, 0, 1), number), story.genesis.id(), story.firstRound);
    strangers.forEach(each -> story.hear(each, ahead));
    story.hear(honest, ahead);

    assertThat(wasAsked(honest, GetBlocks.class)).isTrue();
  }

  @Test
  void headersOtherThanThoseAskedForAreNotTaken() {
    BlockId claimed = new BlockId(new Hash(0, 0, 0, 1), 1);
    story.hear(stranger, new Status(claimed, story.genesis.id(), story.firstRound));
    long id = story.sentTo(stranger, GetBlocks.class).getFirst().id();
    story.hear(stranger, new Blocks(id, List.of(new Blocks.Item(block.header(), null, null))));

    assertThat(story.engine.consensus().findHeader(block.hash())).isNull();
  }

  @Test
  void aValidJustificationThatIsIgnoredDoesNotEndTheSearch() {
    Header change = importChangeBlock();
    Header seedless = story.block(change, 2, Body.EMPTY).header();
    Justification truth = story.justify(change.id());
    List<Justification.Precommit> precommits = new ArrayList<>(truth.precommits());
    precommits.add(story.precommit(story.members.getLast(), seedless.id()));

    serve(
        story.member(3), change, new Justification(1, change.id(), precommits, List.of(seedless)));
    story.verify();
    assertThat(story.take(Effect.Finalize.class)).isEmpty();
    assertThat(story.punished()).isEmpty();

    serve(honest, change, truth);
    story.verify();
    assertThat(story.take(Effect.Finalize.class)).hasSize(1);
  }

  @Test
  void anUncheckedJustificationDoesNotDisplaceAnotherOfTheSameBlock() {
    Header change = importChangeBlock();
    Justification tooShort = new Justification(1, change.id(), List.of(), List.of());

    serve(stranger, change, tooShort);
    serve(strangers.getLast(), change, tooShort);
    serve(honest, change, story.justify(change.id()));
    story.verify();

    assertThat(story.take(Effect.Finalize.class)).hasSize(1);
  }

  @Test
  void aForgedJustificationFinalizesNothingAndCostsItsServerTheConnection() {
    Header change = importChangeBlock();

    serve(
        stranger,
        change,
        new Justification(2, change.id(), story.justify(change.id()).precommits(), List.of()));
    story.verify();

    assertThat(story.take(Effect.Finalize.class)).isEmpty();
    assertThat(story.punished()).containsExactly(stranger);
  }

  @Test
  void strangersThatShowAVoteNeitherHastenNorDelayAskingAMember() {
    strangers.forEach(each -> story.hear(each, story.shown(2)));
    story.pass(3 * TIMEOUT_MILLIS);
    story.hear(honest, story.shown(2));

    story.pass(TIMEOUT_MILLIS / 2 - 1);
    assertThat(wasAsked(honest, WantVotes.class)).isFalse();
    story.pass(TIMEOUT_MILLIS / 4);
    assertThat(wasAsked(honest, WantVotes.class)).isTrue();
  }

  @Test
  void repeatingAHeldVoteDoesNotPutOffAskingForTheSameMembersOtherOne() {
    PeerId liar = story.member(1);
    story.hear(liar, story.prevotes(2));
    story.verify();
    Ballot other = new Ballot(story.firstRound, VoteKind.PREVOTE, block.header().id());
    story.hear(honest, new Votes(other, story.shown(2).have(), new byte[1], List.of()));
    for (int i = 0; i < 5; i++) {
      story.pass(TIMEOUT_MILLIS / 5);
      story.hear(liar, story.prevotes(2));
    }

    assertThat(wasAsked(honest, WantVotes.class)).isTrue();
  }

  @Test
  void strangersCannotTakeEveryPlaceAsSourcesOrAsFollowers() {
    Stream.generate(story::greetedPeer).limit(4).forEach(each -> story.hear(each, story.shown(2)));
    story.hear(stranger, story.prevotes(1));
    story.verify();
    story.pass(PeerStory.SLOT_MILLIS);

    Wants wants = story.sentTo(honest, Wants.class).getLast();
    assertThat(wants.entries() && wants.offers() && wants.members().names(2)).isTrue();
    assertThat(story.sentTo(honest, Votes.class)).isNotEmpty();
  }

  @Test
  void aStrangersOfferDoesNotDelayAMembers() {
    HaveTransactions offer = new HaveTransactions(List.of(PAYMENT.shortId()));
    strangers.forEach(each -> story.hear(each, offer));
    story.hear(honest, offer);

    assertThat(strangers).filteredOn(each -> wasAsked(each, WantTransactions.class)).hasSize(1);
    assertThat(wasAsked(honest, WantTransactions.class)).isTrue();
  }

  @Test
  void aPeerThatHasKeptBackOneOfferDoesNotDelayTheNext() {
    for (Transaction transaction : story.transactions(2)) {
      story.pass(2 * TIMEOUT_MILLIS);
      story.hear(stranger, new HaveTransactions(List.of(transaction.shortId())));
      story.hear(strangers.getLast(), new HaveTransactions(List.of(transaction.shortId())));
    }

    assertThat(story.sentTo(strangers.getLast(), WantTransactions.class)).hasSize(2);
  }

  @Test
  void onePeersJunkDoesNotKeepAnothersTransactionWaiting() {
    story.hear(stranger, new Transactions(story.transactions(4000)));
    story.hear(honest, new Transactions(List.of(PAYMENT)));
    story.take(Effect.Admit.class);
    story.handle(new Event.Admitted(128));

    assertThat(story.take(Effect.Admit.class)).contains(new Effect.Admit(List.of(PAYMENT)));
  }

  @Test
  void falseFoldsFromOnePeerDoNotCrowdOutAnothersTrueOne() {
    PeerId liar = story.member(1);
    story.hear(stranger, new AskEcho(challenge(0), 4));
    story.pass(PeerStory.SLOT_MILLIS);
    Challenge fold = story.sentTo(stranger, Folded.class).getFirst().fold();
    for (int i = 1; i < 200; i++) {
      story.hear(liar, new Folded(List.of(fold, challenge(i))));
    }
    Folded truth = new Folded(List.of(fold, challenge(200)));
    story.hear(honest, truth);

    assertThat(story.sentTo(stranger, Folded.class)).contains(truth).hasSizeLessThan(100);
  }

  @Test
  void strangersDoNotOutvoteAMemberInWhatTheOperatorIsTold() {
    assertThat(PeerSummary.mostCredible(story.engine.peers()))
        .extracting(PeerSummary::id)
        .containsExactly(honest);
  }

  /** Block 1, which has a seed and ends the first set. */
  private Header importChangeBlock() {
    Header change =
        story.seal(
            story.genesis,
            new UnsealedHeader(
                    story.genesis.hash(), 1, Hash.ZERO, Body.EMPTY.root(), 1, 0, story.set)
                .with(null, new ScheduleSeed(story.genesis.hash(), Hash.ZERO)));
    story.hear(honest, new Announce(change, List.of()));
    story.handle(new Event.Executed(change.hash(), true));
    return change;
  }

  /** The peer says that it has finalized the block, and is asked within two timeouts. */
  private void serve(PeerId peer, Header header, Justification justification) {
    Position nextSet = new Position(story.firstRound.setId() + 1, 1);
    story.hear(peer, new Status(header.id(), header.id(), nextSet));
    story.pass(wasAsked(peer, GetJustifications.class) ? 0 : 2 * TIMEOUT_MILLIS);
    long id = story.sentTo(peer, GetJustifications.class).getLast().id();
    story.hear(
        peer, new Justifications(id, List.of(new Justifications.Item(header, justification))));
  }

  private Announce listing(Announce.Entry... entries) {
    return new Announce(block.header(), List.of(entries));
  }

  private boolean wasAsked(PeerId peer, Class<? extends Message> type) {
    return !story.sentTo(peer, type).isEmpty();
  }

  private static Challenge challenge(int number) {
    return new Challenge(0, number);
  }
}
