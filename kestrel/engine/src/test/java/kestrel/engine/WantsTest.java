package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantEntries;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;

/** N13, and the parts of N6 to N9 that rest on it. */
class WantsTest {
  private static final Transaction PAYMENT = Transaction.ofContent(new byte[] {1});

  private final PeerStory story = new PeerStory(40);
  private final PeerId alice = story.greetedPeer();
  private final PeerId bob = story.greetedPeer();
  private final Block block = story.blockOfSlotOne(PAYMENT);

  @Test
  void aVoteThatIsNotWantedIsOnlyShownUntilItIsAskedFor() {
    story.hear(bob, new Wants(false, false, null, mask(0)));
    story.hear(alice, story.prevotes(0, 1));
    story.verify();
    story.pass(500);
    assertThat(story.sentTo(bob, Votes.class))
        .singleElement()
        .satisfies(votes -> {
          assertThat(votes.have()).containsExactly(0b11);
          assertThat(votes.included()).containsExactly(0b01);
        });

    story.hear(bob, new WantVotes(story.firstRound, VoteKind.PREVOTE, mask(1)));

    assertThat(story.sentTo(bob, Votes.class).getLast().included()).containsExactly(0b10);
  }

  @Test
  void aQuorumIsShownLaterToAPeerThatHasMovedOn() {
    Position next = new Position(story.firstRound.setId(), 2);
    story.hear(bob, Wants.NOTHING);
    story.hear(bob, new Status(story.genesis.id(), story.genesis.id(), next));
    story.hear(alice, story.prevotes(0, 1, 2));
    story.verify();

    story.pass(1000);
    assertThat(story.sentTo(bob, Votes.class)).isEmpty();

    story.pass(1000);
    assertThat(story.sentTo(bob, Votes.class).getLast().have()).containsExactly(0b111);
  }

  /** A peer's table that is full of them would no longer note what that peer has. */
  @Test
  void votesOfFarRoundsThatAPeerAsksForAreNotRemembered() {
    for (long round = 10; round < 140; round++) {
      Position far = new Position(story.firstRound.setId(), round);
      story.hear(alice, new Status(story.genesis.id(), story.genesis.id(), far));
      story.hear(alice, story.prevotesAt(far, 3));
      story.verify();
      story.hear(bob, new WantVotes(far, VoteKind.PREVOTE, mask(3)));
      story.pass(20);
    }
    assertThat(story.sentTo(bob, Votes.class)).hasSize(130);

    story.hear(bob, story.prevotes(0));
    story.verify();
    story.pass(500);

    assertThat(story.sentTo(bob, Votes.class))
        .noneMatch(votes -> votes.ballot().position().equals(story.firstRound));
  }

  @Test
  void peersThatShowAVoteAndKeepItBackCannotHideIt() {
    List<PeerId> liars = Stream.generate(story::greetedPeer).limit(3).toList();
    liars.forEach(liar -> story.hear(liar, story.shown(2)));
    story.hear(alice, story.shown(2));

    story.pass(3000);

    for (PeerId peer : Stream.concat(liars.stream(), Stream.of(alice)).toList()) {
      assertThat(story.sentTo(peer, WantVotes.class))
          .containsExactly(new WantVotes(story.firstRound, VoteKind.PREVOTE, mask(2)));
    }
  }

  @Test
  void aVoteThatArrivesSoonIsNotAskedFor() {
    story.hear(alice, story.shown(2));
    story.pass(200);
    story.hear(bob, story.prevotes(2));
    story.verify();
    story.pass(3000);

    assertThat(story.sentTo(alice, WantVotes.class)).isEmpty();
  }

  @Test
  void eachMemberIsWantedFromThreePeersAndFromTheOneThatWasFirst() {
    List<PeerId> peers = Stream.generate(story::greetedPeer).limit(12).toList();
    story.hear(peers.getLast(), story.prevotes(0, 1, 2));

    story.pass(PeerStory.SLOT_MILLIS);

    for (int member : new int[] {0, 1, 2}) {
      assertThat(Stream.concat(peers.stream(), Stream.of(alice, bob)))
          .filteredOn(peer -> lastWants(peer).members().names(member))
          .hasSize(3)
          .contains(peers.getLast());
    }
  }

  @Test
  void votesAreWantedFromSixPeersAtATimeAndEveryPeerHasItsTurn() {
    List<PeerId> peers = Stream.generate(story::greetedPeer).limit(12).toList();
    Set<PeerId> haveHadATurn = new HashSet<>();

    for (int slot = 0; slot < 200; slot++) {
      peers.forEach(peer ->
          story.hear(peer, new Status(story.genesis.id(), story.genesis.id(), story.firstRound)));
      story.pass(PeerStory.SLOT_MILLIS);
      List<PeerId> suppliers =
          peers.stream().filter(peer -> !lastWants(peer).members().within(4).isEmpty()).toList();
      assertThat(suppliers).hasSizeLessThanOrEqualTo(6);
      haveHadATurn.addAll(suppliers);
    }

    assertThat(haveHadATurn).containsAll(peers);
  }

  @Test
  void votesAreNotWantedFromPeersThatAreShortOfTimeWhileThereAreOthers() {
    List<PeerId> peers = Stream.generate(story::greetedPeer).limit(12).toList();
    story.pass(1000);
    Predicate<PeerId> supplies = peer -> !lastWants(peer).members().within(4).isEmpty();
    List<PeerId> laden = peers.stream().filter(supplies).toList();

    laden.forEach(peer ->
        story.hear(peer, new Wants(true, true, Wants.REPORT_PRIORITY, MemberMask.EVERYBODY)));
    story.pass(100);

    assertThat(laden).isNotEmpty().noneMatch(supplies);
    assertThat(peers).anyMatch(supplies);
  }

  @Test
  void suppliersThatSatOutARoundAreReplacedBeforeTheNext() {
    List<PeerId> peers =
        Stream.concat(Stream.of(alice, bob), Stream.generate(story::greetedPeer).limit(12))
            .toList();
    story.pass(1000);
    Predicate<PeerId> supplies = peer -> !lastWants(peer).members().within(4).isEmpty();
    List<PeerId> silent = peers.stream().filter(supplies).toList();

    for (PeerId peer : peers.stream().filter(supplies.negate()).toList()) {
      story.hear(peer, story.prevotes(0, 1, 2));
      story.hear(peer, story.votes(VoteKind.PRECOMMIT, story.firstRound, 0, 1, 2));
    }
    story.verify();
    story.pass(PeerStory.SLOT_MILLIS / 2);

    assertThat(silent).isNotEmpty().noneMatch(supplies);
  }

  @Test
  void entriesAreSentToThoseWhoWantThemOrAskAndOnlyOnce() {
    story.hear(bob, Wants.NOTHING);
    story.hear(alice, whole(block));
    story.hear(bob, new WantEntries(block.hash()));
    story.hear(bob, new WantEntries(block.hash()));

    assertThat(story.sentTo(bob, Announce.class))
        .containsExactly(new Announce(block.header(), null), whole(block));
  }

  @Test
  void aBareAnnouncementIsFollowedUpByAskingForEntriesAndNotForTheBody() {
    story.hear(alice, new Announce(block.header(), null));
    story.hear(bob, new Announce(block.header(), null));
    story.pass(1400);

    assertThat(story.sentTo(alice, WantEntries.class)).hasSize(1);
    assertThat(story.sentTo(bob, WantEntries.class)).hasSize(1);
    assertThat(story.sentTo(alice, GetBlocks.class)).isEmpty();
    assertThat(story.sentTo(bob, GetBlocks.class)).isEmpty();
  }

  @Test
  void aPooledTransactionWhoseCheckDiffersIsFetched() {
    Transaction namesake = Transaction.ofContent(new byte[77]);
    pool(RankedTransaction.equally(List.of(namesake)));
    int check = Announce.ShortId.of(block.hash(), PAYMENT).check();

    story.hear(
        alice,
        new Announce(block.header(), List.of(new Announce.ShortId(namesake.shortId(), check))));

    assertThat(story.sentTo(alice, GetMissing.class)).hasSize(1);
  }

  @Test
  void aBodyThatHasTheRightRootIsTakenWhateverItsChecks() {
    pool(RankedTransaction.equally(List.of(PAYMENT)));
    Announce.ShortId right = Announce.ShortId.of(block.hash(), PAYMENT);

    story.hear(
        alice,
        new Announce(
            block.header(), List.of(new Announce.ShortId(right.value(), right.check() ^ 1))));

    assertThat(story.sentTo(alice, GetMissing.class)).isEmpty();
    assertThat(story.sentTo(bob, Announce.class)).map(Announce::header).contains(block.header());
  }

  @Test
  void aPaymentThatOutbidsAFloodIsOfferedAtOnce() {
    pool(flood(30_000, 5, 0));
    story.pass(2000);
    pool(List.of(new RankedTransaction(PAYMENT, 6, 0)));
    story.pass(500);

    assertThat(offeredTo(bob)).contains(PAYMENT.shortId()).hasSizeLessThan(4000);
  }

  @Test
  void aSteadyFloodDoesNotSpendTheAllowanceThatPaymentsNeed() {
    List<RankedTransaction> all = flood(30_000, 5, 0);
    List<Transaction> payments = story.transactions(400);
    for (int tenth = 0; tenth < 100; tenth++) {
      pool(all.subList(300 * tenth, 300 * (tenth + 1)));
      if (tenth == 75) {
        pool(payments.stream().map(payment -> new RankedTransaction(payment, 6, 0)).toList());
      }
      story.pass(100);
    }

    assertThat(offeredTo(bob)).containsAll(payments.stream().map(Transaction::shortId).toList());
  }

  @Test
  void longRunsOfHighTipsDoNotKeepAnUntippedPaymentBack() {
    pool(flood(30_000, 1000, 1));
    pool(List.of(new RankedTransaction(PAYMENT, 0, 0)));
    story.pass(500);

    assertThat(offeredTo(bob)).contains(PAYMENT.shortId());
  }

  @Test
  void aBusySendersOldPaymentIsNotKeptBackByLaterSenders() {
    pool(List.of(new RankedTransaction(PAYMENT, 5, 30)));
    pool(flood(30_000, 5, 0));
    story.pass(500);

    assertThat(offeredTo(bob)).contains(PAYMENT.shortId()).hasSizeLessThan(4000);
  }

  @Test
  void whatArrivedBehindAGapIsOfferedAfterWhatFilledIt() {
    story.hear(bob, Wants.NOTHING);
    Transaction first = story.transactions(1).getFirst();
    pool(List.of(RankedTransaction.notReady(PAYMENT)));
    pool(List.of(new RankedTransaction(first, 5, 0), new RankedTransaction(PAYMENT, 5, 1)));
    story.pass(2000);
    story.hear(bob, Wants.EVERYTHING);
    story.pass(2000);

    assertThat(offeredTo(bob)).containsExactly(first.shortId(), PAYMENT.shortId());
  }

  @Test
  void whatAPeerComesToWantForTheLastPlacesIsOfferedThoughItsLeastPriorityRose() {
    story.hear(bob, new Wants(false, true, (9L << 32) + 10, MemberMask.NOBODY));
    pool(List.of(new RankedTransaction(PAYMENT, (1L << 32) + 9, 0)));
    story.pass(2000);
    assertThat(offeredTo(bob)).isEmpty();

    story.hear(bob, new Wants(false, true, (10L << 32) + 2, MemberMask.NOBODY));
    story.pass(2000);

    assertThat(offeredTo(bob)).containsExactly(PAYMENT.shortId());
  }

  @Test
  void whatAPeerComesToWantIsOfferedThenAndOnce() {
    story.hear(bob, new Wants(false, true, 7L, MemberMask.NOBODY));
    pool(List.of(new RankedTransaction(PAYMENT, 6, 0)));
    story.pass(2000);
    assertThat(offeredTo(bob)).isEmpty();

    for (Wants wants : List.of(Wants.EVERYTHING, Wants.NOTHING, Wants.EVERYTHING)) {
      story.hear(bob, wants);
      story.pass(2000);
    }

    assertThat(offeredTo(bob)).containsExactly(PAYMENT.shortId());
  }

  @Test
  void sweepsGoOnFromWhereTheyStoppedUntilAPoolOfManyBlocksIsOfferedOnce() {
    List<RankedTransaction> flood = flood(30_000, 5, 1);
    story.hear(bob, Wants.NOTHING);
    pool(flood);
    story.pass(1000);
    // It has all but some that no single sweep reaches.
    flood.stream()
        .limit(29_000)
        .map(each -> each.transaction().shortId())
        .gather(Gatherers.windowFixed(1000))
        .forEach(ids -> story.hear(bob, new HaveTransactions(ids)));

    story.hear(bob, Wants.EVERYTHING);
    story.pass(1);
    assertThat(offeredTo(bob)).isEmpty();
    story.pass(6000);

    assertThat(offeredTo(bob))
        .isEqualTo(flood.stream().skip(29_000).map(each -> each.transaction().shortId()).toList());
  }

  @Test
  void aPaymentIsSentBeforeLargeTransactionsUseUpAPeersBytes() {
    List<Transaction> all = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      all.add(Transaction.ofContent(new ScaleWriter().u32(i).raw(new byte[250_000]).toBytes()));
    }
    all.add(PAYMENT);
    pool(RankedTransaction.equally(all));

    story.hear(bob, new WantTransactions(all.stream().map(Transaction::shortId).toList()));

    assertThat(story.sentTo(bob, Transactions.class))
        .flatExtracting(Transactions::transactions)
        .contains(PAYMENT)
        .hasSizeLessThan(all.size());
  }

  @Test
  void whatReturnsFromABlockThatLostIsOfferedEvenToThePeerThatSentIt() {
    story.hear(bob, new Transactions(List.of(PAYMENT)));
    pool(RankedTransaction.equally(List.of(PAYMENT)));
    story.pass(1000);
    assertThat(offeredTo(bob)).isEmpty();

    story.handle(new Event.Unpooled(List.of(PAYMENT)));
    pool(RankedTransaction.equally(List.of(PAYMENT)));
    story.pass(1000);

    assertThat(offeredTo(bob)).containsExactly(PAYMENT.shortId());
  }

  @Test
  void aCongestedPeerIsOfferedNothingUntilItHasCaughtUp() {
    story.handle(new Event.Congested(bob, true));
    pool(RankedTransaction.equally(List.of(PAYMENT)));
    story.pass(2000);
    assertThat(offeredTo(bob)).isEmpty();

    story.handle(new Event.Congested(bob, false));
    story.pass(1000);

    assertThat(offeredTo(bob)).containsExactly(PAYMENT.shortId());
  }

  @Test
  void whatCouldNotBeOfferedYetIsCheckedTogetherAndOfferedNoLater() {
    List<Transaction> two = flood(2, 0, 0).stream().map(RankedTransaction::transaction).toList();
    story.pass(2000);
    pool(RankedTransaction.equally(List.of(PAYMENT)));
    assertThat(offeredTo(bob)).containsExactly(PAYMENT.shortId());

    two.forEach(each -> story.hear(alice, new Transactions(List.of(each))));
    assertThat(story.take(Effect.Admit.class)).isEmpty();
    story.pass(story.genesis.params().gossipMillis() / 10 - 1);
    assertThat(story.take(Effect.Admit.class)).containsExactly(new Effect.Admit(two));
  }

  @Test
  void transactionsWaitForAnImportAndALongImportShutsThemOut() {
    story.hear(alice, whole(block));
    story.hear(alice, new Transactions(List.of(Transaction.ofContent(new byte[] {2}))));
    assertThat(story.take(Effect.Admit.class)).isEmpty();
    story.pass(4000);
    assertThat(lastWants(bob).leastPriority()).isEqualTo(Wants.REPORT_PRIORITY);

    story.handle(new Event.Executed(block.hash(), true));
    story.pass(1000);

    assertThat(story.take(Effect.Admit.class)).hasSize(1);
    assertThat(lastWants(bob).leastPriority()).isZero();
  }

  @Test
  void aNodeThatCannotKeepUpWithAPeersTransactionsAsksThatPeerForHigherPriorities() {
    pool(List.of(new RankedTransaction(PAYMENT, 5, 0)));
    story.hear(
        alice,
        new Transactions(flood(1000, 0, 0).stream().map(RankedTransaction::transaction).toList()));

    story.pass(3000);

    assertThat(lastWants(alice).leastPriority()).isEqualTo(1);
    assertThat(lastWants(bob).leastPriority()).isZero();
  }

  private void pool(List<RankedTransaction> transactions) {
    story.handle(new Event.Pooled(transactions, false));
  }

  /** With a step of 1 they are one sender's run, and with 0 each has a sender of its own. */
  private static List<RankedTransaction> flood(int count, long priority, int step) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            new RankedTransaction(
                Transaction.ofContent(new ScaleWriter().u32(i).toBytes()),
                priority,
                (long) i * step))
        .toList();
  }

  private List<Long> offeredTo(PeerId peer) {
    return story.sentTo(peer, HaveTransactions.class).stream()
        .flatMap(offer -> offer.shortIds().stream())
        .toList();
  }

  private Wants lastWants(PeerId peer) {
    return story.sentTo(peer, Wants.class).getLast();
  }

  private static Announce whole(Block block) {
    return new Announce(block.header(), List.of(new Announce.Whole(PAYMENT)));
  }

  private static MemberMask mask(int member) {
    return MemberMask.of(BitSet.valueOf(new long[] {1L << member}), 4);
  }
}
