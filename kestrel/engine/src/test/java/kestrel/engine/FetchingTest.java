package kestrel.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Votes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N6 and N10, one request at a time: headers that votes name, bodies, and what the node serves. */
class FetchingTest {
  private static final long TIMEOUT_MILLIS = 500;
  private static final Signature BLANK = Signature.fromBytes(new byte[Signature.BYTES]);

  private final PeerStory story = new PeerStory();
  private final Consensus node = story.engine.consensus();
  private final PeerId peer = story.greetedPeer();
  private final Block first = story.block(story.genesis, 1, new Body(story.transactions(2)));
  private final Block second = story.block(first.header(), 2, new Body(story.transactions(1)));

  @Test
  void theBodiesOfALongForkAreAskedForAWindowAtATime() {
    story.sleep(100 * PeerStory.SLOT_MILLIS);
    Header head = story.genesis;
    for (long slot = 1; slot <= 30; slot++) {
      head = story.block(head, slot, Body.EMPTY).header();
      story.hear(peer, new Announce(head, List.of()));
      story.handle(new Event.Executed(head.hash(), true));
    }
    Header fork = story.genesis;
    for (long slot = 31; slot <= 70; slot++) {
      fork = story.block(fork, slot, first.body()).header();
      node.header(fork);
    }

    story.hear(peer, new Status(fork.id(), story.genesis.id(), story.firstRound));
    story.hear(peer, new Announce(fork, null));
    story.pass(10);

    assertThat(asked(peer, true).stream().mapToInt(GetBlocks::count).sum()).isEqualTo(4);
  }

  @Test
  void aNodeWhoseClockIsWrongStillRelaysHeartbeatsInAStall() {
    story.pass(18_000);
    SigningKey member = story.members.getFirst();
    Beat beat =
        new Beat(story.firstRound, 100, story.genesis.hash(), Challenge.NONE, Beat.Standing.VOTING);
    Heartbeat heartbeat =
        new Heartbeat(beat, member.key(), member.sign(beat.message(story.genesis.hash())));

    story.hear(story.member(0), new Heartbeats(List.of(heartbeat)));
    story.verify();
    story.pass(1000);

    assertThat(story.sentTo(peer, Heartbeats.class)).as("what is relayed").isNotEmpty();
  }

  @Test
  void aHeaderThatManyVotesNameGoesAheadOfOlderMadeUpOnes() {
    for (int target = 0; target < 6; target++) {
      voteFor(target / 2, new BlockId(new Hash(0, 0, 1, target), 5));
    }
    story.pass(10);
    BlockId real = new BlockId(new Hash(0, 0, 2, 0), 5);
    Ballot ballot = new Ballot(story.firstRound, VoteKind.PRECOMMIT, real);
    node.votes(
        story.members.stream()
            .limit(3)
            .map(key -> new Vote(ballot, key.key(), key.sign(ballot.encode())))
            .toList());
    story.hear(peer, story.atGenesis);
    story.pass(100);

    answer(peer, false);
    story.pass(1);

    assertThat(asked(peer, false).get(4).start()).isEqualTo(new GetBlocks.DownFrom(real.hash()));
  }

  @Test
  void soDoesOneThatIsAllThatItsOnlyVoterNames() {
    for (int target = 0; target < 6; target++) {
      voteFor(target / 2, new BlockId(new Hash(0, 0, 1, target), 5));
    }
    story.pass(10);
    BlockId real = new BlockId(new Hash(0, 0, 2, 0), 5);
    voteFor(3, real);
    story.pass(100);

    answer(peer, false);
    story.pass(1);

    assertThat(asked(peer, false).get(4).start()).isEqualTo(new GetBlocks.DownFrom(real.hash()));
  }

  @Test
  void aFarTargetOfAJustificationIsAskedForByHashOnceFinalityStandsStill() {
    Header far = orphan(1, 256);
    passHearingPeer(37);
    long id = story.sentTo(peer, GetJustifications.class).getLast().id();

    story.hear(
        peer,
        new Justifications(id, List.of(new Justifications.Item(far, story.justify(far.id())))));
    story.verify();
    passHearingPeer(7);

    assertThat(asked(peer, false))
        .extracting(GetBlocks::start)
        .contains(new GetBlocks.DownFrom(far.hash()));
  }

  @Test
  void silentPeersThatWereDialledKeepAMemberFromItsTurnOnlyOnce() {
    assertThat(silentTurnsBefore(story.members.getFirst())).isEqualTo(1);
  }

  @Test
  void silentPeersHaveNoSecondTurnBeforeAnotherHasHadItsFirst() {
    assertThat(silentTurnsBefore()).isEqualTo(6);
  }

  /** Six dialled peers say that they have an old block. The seventh only has a longer chain. */
  private long silentTurnsBefore(SigningKey... keys) {
    PeerStory late = new PeerStory(40);
    late.sleep(20 * PeerStory.SLOT_MILLIS);
    late.engine.consensus().header(first.header());
    Map<PeerId, Status> peers = new LinkedHashMap<>();
    for (int i = 0; i < 7; i++) {
      Address address = new Address("peer" + i, 1);
      PeerId each =
          late.peer("test", PeerStory.identity(i), address, i < 6 ? new SigningKey[0] : keys);
      peers.put(
          each,
          new Status((i < 6 ? first : second).header().id(), late.genesis.id(), late.firstRound));
    }
    List<PeerId> asked = new ArrayList<>();
    for (int seconds = 0; seconds < 600; seconds++) {
      peers.forEach(late::hear);
      late.pass(1000);
      for (Effect.Send send : late.take(Effect.Send.class)) {
        if (send.message() instanceof GetBlocks get && get.bodies()) {
          asked.add(send.peer());
        } else if (send.message() instanceof Request request) {
          late.hear(send.peer(), request.emptyAnswer());
        }
      }
    }
    return asked.indexOf(List.copyOf(peers.keySet()).getLast());
  }

  @Test
  void aBodyIsNotWantedUntilTheSetOfItsAuthorIsProven() {
    Header change = story.changeBlock(story.genesis, 1).header();
    Block child = story.block(change, 2, new Body(story.transactions(1)));
    story.hear(peer, new Announce(change, null));
    story.hear(peer, new Announce(child.header(), null));
    assertThat(asked(peer, true)).isEmpty();

    story.handle(new Event.Executed(change.hash(), true));
    assertThat(asked(peer, true))
        .extracting(GetBlocks::start)
        .containsExactly(new GetBlocks.DownFrom(child.hash()));
  }

  @Test
  void aChainOfHeadersIsTakenPastSeveralThatWereTooMany() {
    story.sleep(9 * PeerStory.SLOT_MILLIS);
    List<Block> chain = new ArrayList<>();
    Header parent = story.genesis;
    for (long slot = 1; slot <= 4; slot++) {
      for (int rivals = 0; slot < 4 && rivals < 4; rivals++) {
        node.header(story.block(story.genesis, slot, new Body(story.transactions(1))).header());
      }
      chain.addFirst(story.block(parent, slot, new Body(story.transactions(1))));
      parent = chain.getFirst().header();
    }

    story.hear(peer, new Status(parent.id(), story.genesis.id(), story.firstRound));
    answer(peer, false, chain.toArray(Block[]::new));
    assertThat(node.statusOf(parent.hash()).isPlaced()).isTrue();
  }

  @Test
  void aBodyThatComesLongAfterItsRequestWasGivenUpIsStillTaken() {
    node.header(first.header());
    passHearingPeer(7);
    long id = asked(peer, true).getFirst().id();
    passHearingPeer(30);

    story.hear(peer, new Blocks(id, List.of(new Blocks.Item(first.header(), first.body(), null))));

    assertThat(node.statusOf(first.hash())).isEqualTo(BlockStatus.WHOLE);
  }

  @Test
  void aPeerThatAnswersSlowlyIsAskedNoFasterThanItAnswers() {
    story.sleep(20 * PeerStory.SLOT_MILLIS);
    for (long slot = 1; slot <= 12; slot++) {
      node.header(story.block(story.genesis, slot, first.body()).header());
    }

    for (int answered = 0; answered < 4; answered++) {
      passHearingPeer(15);
      assertThat(story.sentTo(peer, GetBlocks.class)).hasSize(8 + answered);
      long id = story.sentTo(peer, GetBlocks.class).get(answered).id();
      story.hear(peer, new Blocks(id, List.of()));
    }
  }

  @Test
  void aSlowLinkCarriesEachBodyAtMostTwice() {
    story.sleep(20 * PeerStory.SLOT_MILLIS);
    List<PeerId> peers = List.of(story.greetedPeer(), story.greetedPeer(), story.greetedPeer());
    Map<GetBlocks.Start, Header> wanted = new HashMap<>();
    for (long slot = 1; slot <= 4; slot++) {
      Header header = story.block(story.genesis, slot, first.body()).header();
      wanted.put(new GetBlocks.DownFrom(header.hash()), header);
      node.header(header);
    }

    Queue<Effect.Send> link = new ArrayDeque<>();
    int carried = 0;
    do {
      peers.forEach(each -> story.hear(each, story.atGenesis));
      passHearingPeer(3);
      story.take(Effect.Send.class).stream()
          .filter(send -> send.message() instanceof GetBlocks)
          .forEach(link::add);
      if (link.poll() instanceof Effect.Send send && send.message() instanceof GetBlocks get) {
        Blocks.Item item =
            new Blocks.Item(requireNonNull(wanted.get(get.start())), first.body(), null);
        story.hear(send.peer(), new Blocks(get.id(), List.of(item)));
        carried++;
      }
    } while (!link.isEmpty() && carried < 100);

    assertThat(carried).isBetween(wanted.size(), 2 * wanted.size());
  }

  @Test
  void aHalfBuiltBodyIsNotKeptOnceItsRequestIsGivenUp() {
    story.hear(
        peer,
        new Announce(first.header(), List.of(whole(first).getFirst(), new Announce.ShortId(1, 1))));
    long id = story.sentTo(peer, GetMissing.class).getLast().id();
    passHearingPeer(30);

    story.hear(peer, new Missing(id, first.body().transactions().subList(1, 2)));

    assertThat(node.statusOf(first.hash())).isEqualTo(BlockStatus.HEADER);
  }

  private void passHearingPeer(int seconds) {
    for (int passed = 0; passed < seconds; passed++) {
      story.hear(peer, story.atGenesis);
      story.pass(1000);
    }
  }

  @Test
  void thousandsOfBodiesThatNeverComeHideNoOther() {
    story.sleep(3010 * PeerStory.SLOT_MILLIS);
    Block last = first;
    for (long slot = 1; slot <= 3000; slot++) {
      last = story.block(story.genesis, slot, first.body());
      node.header(last.header());
    }
    PeerId server = story.greetedPeer();
    GetBlocks.DownFrom wanted = new GetBlocks.DownFrom(last.hash());
    boolean wasAsked = false;
    for (int step = 0; step < 13 * 60 && !wasAsked; step++) {
      story.hear(server, story.atGenesis);
      story.pass(PeerStory.SLOT_MILLIS / 60);
      for (Effect.Send send : story.take(Effect.Send.class)) {
        if (send.message() instanceof GetBlocks get) {
          wasAsked |= get.start().equals(wanted);
          story.hear(send.peer(), new Blocks(get.id(), List.of()));
        }
      }
    }
    assertThat(wasAsked).as("within thirteen slots").isTrue();
  }

  @Test
  void aHeaderThatAVoteNamesIsAskedOfAPeerWhoseChainIsLongEnoughAndThenOfTheOthers() {
    PeerId longEnough = story.greetedPeer();
    Header rival = story.blockOfSlotOne().header();
    story.hear(longEnough, new Announce(rival, null));
    story.hear(longEnough, new Status(rival.id(), story.genesis.id(), story.firstRound));
    Header named = story.block(story.genesis, 2, Body.EMPTY).header();

    voteFor(named);
    story.pass(TIMEOUT_MILLIS / 5 - 1);
    assertThat(asked(longEnough, false)).as("its announcement may be on the way").isEmpty();
    story.pass(1);
    assertThat(asked(longEnough, false)).extracting(GetBlocks::count).containsExactly(1);
    assertThat(asked(peer, false)).isEmpty();

    answer(longEnough, false, second);
    assertThat(node.statusOf(second.hash())).isEqualTo(BlockStatus.UNKNOWN);
    answer(peer, false, new Block(named, Body.EMPTY));
    assertThat(node.statusOf(named.hash()).isPlaced()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"7, 7", "8, 8", "64, 64", "65, 0"})
  void aVoteHasItsAncestorsFetchedTooButNotFromBeyondItsReach(long number, int count) {
    voteFor(
        new UnsealedHeader(Hash.ZERO, number, Hash.ZERO, Hash.ZERO, number, 0, null).seal(BLANK));
    story.pass(TIMEOUT_MILLIS);

    assertThat(asked(peer, false).stream().mapToInt(GetBlocks::count).sum()).isEqualTo(count);
  }

  @Test
  void madeUpTargetsLeaveRoomToAskForBodies() {
    for (int member = 0; member < 4; member++) {
      for (int target = 0; target < 2; target++) {
        voteFor(member, new BlockId(new Hash(0, 0, member, target), 5));
      }
    }
    assertThat(asked(peer, false)).hasSize(4);

    story.hear(peer, new Announce(first.header(), List.of(new Announce.ShortId(1, 1))));
    assertThat(story.sentTo(peer, GetMissing.class)).hasSize(1);

    story.pass(20_000 + PeerStory.SLOT_MILLIS);
    assertThat(asked(peer, false)).as("silence is given up on").hasSizeGreaterThan(4);
  }

  @Test
  void anAnswerOfTheWrongKindOrLengthCountsAsEmpty() {
    PeerId other = story.greetedPeer();
    Announce listed =
        new Announce(
            first.header(), List.of(new Announce.ShortId(1, 1), new Announce.ShortId(2, 2)));
    story.hear(peer, listed);
    story.hear(peer, new Blocks(story.sentTo(peer, GetMissing.class).getLast().id(), List.of()));
    story.hear(other, listed);
    story.hear(
        other,
        new Missing(
            story.sentTo(other, GetMissing.class).getLast().id(),
            first.body().transactions().subList(0, 1)));
    answer(peer, true);
    assertThat(story.take(Effect.Store.class)).isEmpty();

    answer(other, true, first);

    assertThat(story.take(Effect.Store.class))
        .extracting(Effect.Store::block)
        .containsExactly(first);
  }

  @Test
  void entriesThatNoBodyCouldHaveAreNotCompleted() {
    int most = story.genesis.params().maxTransactions();
    Announce.Entry unknown = new Announce.ShortId(1, 1);
    Announce.Entry large =
        new Announce.Whole(
            Transaction.ofContent(new byte[story.genesis.params().maxBodyBytes() / 2]));

    for (List<Announce.Entry> entries :
        List.of(
            Collections.nCopies(most + 1, unknown),
            List.of(large, large, unknown),
            Collections.nCopies(most, unknown))) {
      PeerId sender = story.greetedPeer();
      story.hear(sender, new Announce(first.header(), entries));
      story.pass(4 * TIMEOUT_MILLIS);

      assertThat(story.sentTo(sender, GetMissing.class)).hasSize(entries.size() == most ? 1 : 0);
    }
  }

  @Test
  void aPeerHasOneChanceWithEntriesAndFourBlocksAtATime() {
    Announce wrong = new Announce(first.header(), List.of());
    story.hear(peer, wrong);
    story.hear(peer, new Announce(first.header(), whole(first)));
    assertThat(story.take(Effect.Store.class)).isEmpty();

    List<Block> blocks =
        LongStream.rangeClosed(2, 5)
            .mapToObj(slot -> story.block(story.genesis, slot, first.body()))
            .toList();
    story.pass(4 * PeerStory.SLOT_MILLIS);
    blocks.subList(0, 3).forEach(block -> story.hear(peer, new Announce(block.header(), null)));
    story.hear(peer, new Announce(blocks.get(3).header(), whole(first)));
    assertThat(story.take(Effect.Store.class)).isEmpty();

    story.hear(peer, new Announce(blocks.get(2).header(), whole(first)));
    story.pass(1);
    story.hear(peer, new Announce(blocks.get(3).header(), whole(first)));
    assertThat(story.take(Effect.Store.class))
        .extracting(Effect.Store::block)
        .isEqualTo(blocks.subList(2, 4));
  }

  @Test
  void theBodyOfAHeaderThatWaitsIsKeptUntilItsBlockIsLive() {
    for (int rival = 0; rival < EngineLimits.NODE.blocksPerAuthor(); rival++) {
      Block block = story.block(story.genesis, 1, new Body(story.transactions(1)));
      story.hear(peer, new Announce(block.header(), whole(block)));
    }
    story.take(Effect.Store.class);
    story.hear(peer, new Announce(first.header(), whole(first)));
    story.pass(1);
    assertThat(story.take(Effect.Store.class)).isEmpty();

    story.hear(peer, new Announce(second.header(), whole(second)));
    story.pass(PeerStory.SLOT_MILLIS + 1);

    assertThat(story.take(Effect.Store.class)).extracting(Effect.Store::block).contains(first);
  }

  @Test
  void aHeaderWithAFalseNumberIsNotKeptAndForgedOnesCostTheirSenderItsTime() {
    story.hear(peer, new Announce(first.header(), null));
    Header skipping =
        new UnsealedHeader(first.hash(), 3, Hash.ZERO, Hash.ZERO, 2, 0, null).seal(BLANK);
    story.hear(peer, new Announce(skipping, null));
    assertThat(asked(peer, false))
        .extracting(GetBlocks::start)
        .containsExactly(new GetBlocks.DownFrom(skipping.hash()));

    PeerId repeater = story.greetedPeer();
    for (int i = 0; i < 1500; i++) {
      story.hear(repeater, new Announce(first.header(), null));
      story.hear(
          peer,
          new Announce(
              new UnsealedHeader(first.hash(), 2, Hash.ZERO, Hash.ZERO, 2 + i, 0, null).seal(BLANK),
              null));
    }

    assertThat(story.take(Effect.Pause.class)).extracting(Effect.Pause::peer).containsOnly(peer);
  }

  @Test
  void aJustificationThatComesWithAForgedHeaderIsNotLookedAt() {
    Header forged = first.header().unsealed().seal(BLANK);
    Header child =
        new UnsealedHeader(forged.hash(), 2, Hash.ZERO, Hash.ZERO, 2, 0, null).seal(BLANK);
    story.hear(
        peer, new Status(new BlockId(Hash.ZERO, 1000), story.genesis.id(), story.firstRound));

    List<Blocks.Item> items =
        List.of(
            new Blocks.Item(forged, null, null),
            new Blocks.Item(child, null, story.justify(child.id())));
    story.hear(peer, new Blocks(asked(peer, false).getLast().id(), items));
    story.pass(PeerStory.SLOT_MILLIS - 1);

    assertThat(story.verify()).isZero();
    assertThat(node.statusOf(child.hash())).isEqualTo(BlockStatus.UNKNOWN);
    assertThat(asked(peer, false)).as("it rests for a slot").hasSize(1);
    story.pass(1);
    assertThat(asked(peer, false)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1500", "2, 6000"})
  void aPeerThatAnswersNothingOfTheHeadThatItNamesIsLeftAloneForAWhile(long head, long restMillis) {
    story.hear(
        peer, new Status(new BlockId(Hash.ZERO, head), story.genesis.id(), story.firstRound));

    answer(peer, false);
    story.pass(restMillis - 1);
    assertThat(asked(peer, false)).hasSize(1);
    story.pass(1);
    assertThat(asked(peer, false)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"PROPOSAL", "PREVOTE", "PRECOMMIT"})
  void aForgedVoteOfAnyKindCostsItsSenderTheConnection(VoteKind kind) {
    Ballot ballot = new Ballot(story.firstRound, kind, story.genesis.id());
    BitSet all = new BitSet();
    all.set(0, story.members.size());
    List<Signature> forged = story.members.stream().map(key -> key.sign(new byte[1])).toList();

    story.hear(peer, Votes.of(ballot, story.members.size(), all, all, forged));
    story.verify();

    assertThat(story.punished()).containsExactly(peer);
    assertThat(node.heldVotes(1)).isEmpty();
  }

  @Test
  void aForgedHeartbeatIsNotHeldAndCostsItsSenderTheConnection() {
    SigningKey member = story.members.getFirst();
    Beat beat =
        new Beat(story.firstRound, 1, story.genesis.hash(), Challenge.NONE, Beat.Standing.VOTING);
    Heartbeat honest =
        new Heartbeat(beat, member.key(), member.sign(beat.message(story.genesis.hash())));
    PeerId forger = story.greetedPeer();

    story.hear(
        forger,
        new Heartbeats(
            List.of(new Heartbeat(beat, member.key(), member.sign(beat.message(Hash.ZERO))))));
    story.verify();
    assertThat(node.heldHeartbeats()).isEmpty();
    assertThat(story.punished()).containsExactly(forger);

    story.hear(peer, new Heartbeats(List.of(honest)));
    story.verify();
    assertThat(node.heldHeartbeats()).containsExactly(honest);
  }

  @Test
  void blocksAboveFAreServedByHashOnAnyBranchAndByNumberOnTheHeads() {
    Header third = story.block(second.header(), 3, Body.EMPTY).header();
    story.pass(3 * PeerStory.SLOT_MILLIS);
    for (Block block : List.of(first, second)) {
      story.hear(peer, new Announce(block.header(), whole(block)));
      story.handle(new Event.Executed(block.hash(), true));
    }
    story.hear(peer, new Announce(third, null));

    assertThat(served(new GetBlocks.UpFrom(0), 2)).containsExactly(first.header());
    assertThat(served(new GetBlocks.UpFrom(1), 9)).containsExactly(first.header(), second.header());
    assertThat(served(new GetBlocks.DownFrom(third.hash()), 2))
        .containsExactly(third, second.header());
    assertThat(served(new GetBlocks.DownFrom(first.hash()), 9))
        .containsExactly(first.header(), story.genesis);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void anOrphansParentIsAskedForOnlyWithinTheLookahead(int beyond, int requests) {
    node.header(orphan(1, EngineLimits.HEADER_LOOKAHEAD + beyond + 1));
    story.hear(peer, story.atGenesis);
    story.pass(PeerStory.SLOT_MILLIS);

    assertThat(asked(peer, false).stream().map(GetBlocks::start).distinct()).hasSize(requests);
  }

  @Test
  void missingHeadersTakeTurnsAfterThoseThatAVoteNeeds() {
    for (int parent = 1; parent <= 12; parent++) {
      node.header(orphan(parent, 5));
    }
    story.hear(peer, story.atGenesis);
    story.pass(PeerStory.SLOT_MILLIS);
    assertThat(asked(peer, false)).hasSize(4);
    story.pass(1);
    BlockId named = new BlockId(new Hash(0, 0, 1, 0), 5);
    voteFor(0, named);

    for (int answered = 0; answered < 24; answered++) {
      story.hear(peer, new Blocks(asked(peer, false).get(answered).id(), List.of()));
      story.hear(peer, story.atGenesis);
      story.pass(PeerStory.SLOT_MILLIS / 4);
    }

    List<GetBlocks.Start> starts = asked(peer, false).stream().map(GetBlocks::start).toList();
    assertThat(starts.get(4)).isEqualTo(new GetBlocks.DownFrom(named.hash()));
    assertThat(starts.stream().distinct()).hasSize(1 + 12);
  }

  private static Header orphan(int parent, long number) {
    return new UnsealedHeader(
            new Hash(0, 0, 0, parent), number, Hash.ZERO, Hash.ZERO, number, 0, null)
        .seal(BLANK);
  }

  private List<Header> served(GetBlocks.Start start, int count) {
    story.hear(peer, new GetBlocks(1, start, count, false));
    story.handle(new Event.Served(peer, 100));
    return story.take(Effect.Serve.class).getFirst().query().unfinalized();
  }

  private void voteFor(Header target) {
    voteFor(0, target.id());
  }

  private void voteFor(int member, BlockId target) {
    Ballot ballot = new Ballot(story.firstRound, VoteKind.PREVOTE, target);
    BitSet voter = new BitSet();
    voter.set(member);
    Signature signature = story.members.get(member).sign(ballot.encode());
    story.hear(peer, Votes.of(ballot, story.set.size(), voter, voter, List.of(signature)));
    story.verify();
  }

  private List<GetBlocks> asked(PeerId whom, boolean bodies) {
    return story.sentTo(whom, GetBlocks.class).stream()
        .filter(get -> get.bodies() == bodies)
        .toList();
  }

  private void answer(PeerId who, boolean bodies, Block... blocks) {
    List<Blocks.Item> items =
        Stream.of(blocks)
            .map(block -> new Blocks.Item(block.header(), bodies ? block.body() : null, null))
            .toList();
    story.hear(who, new Blocks(asked(who, bodies).getLast().id(), items));
  }

  private static List<Announce.Entry> whole(Block block) {
    return block.body().transactions().stream().<Announce.Entry>map(Announce.Whole::new).toList();
  }
}
