package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantEntries;
import kestrel.protocol.wire.Wants;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** N13.1, at a full node with no key and default settings. */
class RoutesTest {
  private final PeerStory story =
      new PeerStory(
          new NetworkSettings(
              PeerStory.identity(100), "test", null, List.of(), List.of(), 16, 2, true, false));
  private final List<PeerId> peers = new ArrayList<>();

  @Test
  void replayingAChangeOfSetDoesNotEndBeingStuck() {
    PeerId near = dialled(0);
    PeerId asker = dialled(3);
    tell(asker, new Route(3, true));
    passSlotsWithNoVotes(7);
    Header change = story.changeBlock(story.genesis, 1).header();
    story.hear(near, new Announce(change, List.of()));
    story
        .engine
        .consensus()
        .justification(
            ValidJustification.check(
                    story.justify(change.id()), story.firstRound.setId(), story.set)
                .orElseThrow());
    story.handle(new Event.Executed(change.hash(), true));
    story.handle(new Event.Finalized(null));
    passSlotsWithNoVotes(2);

    assertThat(story.engine.consensus().position().setId()).isGreaterThan(story.firstRound.setId());
    assertThat(routeTo(asker).distance()).isEqualTo(Route.LOST);
  }

  @Test
  void itRestsWhileItKnowsAWayAndNobodyAsks() {
    PeerId central = dialled(0);
    passSlots(6);

    assertThat(relays()).isFalse();
    assertThat(routeTo(central)).isEqualTo(new Route(1, false));
    assertThat(story.sentTo(central, Wants.class).getLast()).isEqualTo(Wants.NOTHING);

    Block block = story.block(story.genesis, 7, new Body(story.transactions(2)));
    story.hear(central, new Announce(block.header(), null));
    assertThat(story.sentTo(central, WantEntries.class)).isEmpty();
    assertThat(story.sentTo(central, GetBlocks.class)).singleElement().matches(GetBlocks::bodies);
  }

  @Test
  void aValidatorBehindItGetsTheVotesOfTheOthersAndTheyGetItsOwnAtOnce() {
    PeerId central = dialled(0);
    passSlotsWithNoVotes(6);
    PeerId hidden = peer("test", null, story.members.get(3));
    tell(hidden, new Route(2, true));
    assertThat(routeTo(central).asks()).isTrue();
    assertThat(routeTo(hidden).asks()).isFalse();

    story.hear(central, story.prevotes(0));
    story.verify();
    story.pass(100);
    assertThat(story.sentTo(hidden, Votes.class).getLast().signatures()).hasSize(1);

    story.hear(central, Wants.NOTHING);
    story.hear(hidden, story.prevotes(3));
    story.verify();
    assertThat(story.sentTo(central, Votes.class).getLast().signatures()).hasSize(1);
  }

  @Test
  void whenAskedItAsksOnlyNearerPeersAndRestsAgainAfterwards() {
    PeerId near = dialled(1);
    PeerId level = dialled(2);
    tell(level, new Route(2, true));
    passSlots(6);
    assertThat(relays()).isTrue();
    assertThat(asked()).containsExactly(near);

    tell(level, new Route(2, false));
    assertThat(asked()).isEmpty();
    passSlots(6);
    assertThat(relays()).isFalse();
  }

  @Test
  void forAWalletItAsksTheThreeNearestVettedPeersAndAllOnceItIsIgnored() {
    dialled(4);
    List<PeerId> nearest = List.of(dialled(3), dialled(0), dialled(1));
    tell(peer("test", null), new Route(0, false));

    story.handle(new Event.PoolUsed());
    story.pass(100);
    assertThat(asked()).isEqualTo(nearest);

    passSlots(19);
    assertThat(asked()).as("no block has echoed its challenge").isEqualTo(peers);
    assertThat(relays()).isTrue();

    passSlots(3);
    assertThat(asked()).isEmpty();
    assertThat(relays()).isFalse();
  }

  @Test
  void aKeeperRelaysOnlyOnceTheOwnerOfItsCopiesHasGone() {
    PeerId central = dialled(0);
    PeerId owner = peer("test", null);
    story.handle(new Event.CopiesSaved(owner, story.transactions(1)));
    passSlots(6);
    assertThat(relays()).isFalse();

    story.handle(new Event.Disconnected(owner, "it left", false));
    story.pass(100);
    assertThat(relays()).isTrue();
    assertThat(routeTo(central).asks()).isTrue();
  }

  @Test
  void aRestingNodeFindsAWayOutForAKeptPaymentThatComesToBeAbleToRun() {
    PeerId central = dialled(0);
    passSlots(6);
    assertThat(relays()).isFalse();

    story.handle(new Event.Pooled(RankedTransaction.equally(story.transactions(1)), false));
    passSlots(1);
    assertThat(relays()).as("the next block may yet hold it").isFalse();

    passSlots(3);
    assertThat(routeTo(central).asks()).isTrue();
    passSlots(30);
    assertThat(routeTo(central).asks()).isTrue();
  }

  @Test
  void aQueueOfWhatGossipOrALostBlockBroughtIsNoNeedUntilBlocksHaveLeftItOut() {
    PeerId central = dialled(0);
    List<Transaction> both = story.transactions(2);
    story.hear(central, new Transactions(both.subList(0, 1)));
    story.handle(new Event.Unpooled(both.subList(1, 2)));
    story.handle(new Event.Pooled(RankedTransaction.equally(both), false));

    passSlots(4);
    assertThat(routeTo(central).asks()).isFalse();

    passSlots(3);
    assertThat(routeTo(central).asks()).isTrue();
  }

  @Test
  void aStrangersWordOfAWayDoesNotLetItRest() {
    PeerId stranger = peer("test", null);
    tell(stranger, new Route(0, false));
    passSlots(6);

    assertThat(relays()).isTrue();
    assertThat(routeTo(stranger)).isEqualTo(Route.UNKNOWN);
  }

  @Test
  void onceAskedInVainItGivesNoWayAndAsksEveryPeerUntilItsRoundMoves() {
    PeerId near = dialled(0);
    dialled(4);
    PeerId asker = dialled(3);
    passSlotsWithNoVotes(10);
    tell(asker, new Route(3, true));
    passSlotsWithNoVotes(3);
    assertThat(routeTo(asker)).isEqualTo(new Route(1, false));

    passSlotsWithNoVotes(3);
    tell(asker, new Route(3, false));
    passSlotsWithNoVotes(3);
    assertThat(peers).extracting(this::routeTo).containsOnly(new Route(Route.LOST, true));

    passSlots(2);
    assertThat(routeTo(near)).isEqualTo(new Route(1, false));
  }

  @Test
  void aNodeThatHasDivergedDrawsNoRoute() {
    story.engine.restoreDivergence();

    assertThat(routeTo(dialled(0))).isEqualTo(new Route(Route.LOST, false));
  }

  private PeerId dialled(int distance) {
    PeerId peer = peer("test", new Address("peer" + peers.size(), 1));
    tell(peer, new Route(distance, false));
    return peer;
  }

  private PeerId peer(String client, @Nullable Address address, SigningKey... keys) {
    peers.add(story.peer(client, PeerStory.identity(200 + peers.size()), address, keys));
    return peers.getLast();
  }

  private void tell(PeerId peer, Route route) {
    story.hear(peer, route);
    story.pass(250);
  }

  /** The validators end a round in each. */
  private void passSlots(int slots) {
    for (int slot = 0; slot < slots; slot++) {
      Position round = story.engine.consensus().position();
      story.hear(peers.getFirst(), story.prevotesAt(round, 0, 1, 2));
      story.hear(peers.getFirst(), story.votes(VoteKind.PRECOMMIT, round, 0, 1, 2));
      story.verify();
      passSlotsWithNoVotes(1);
    }
  }

  private void passSlotsWithNoVotes(int slots) {
    for (int slot = 0; slot < slots; slot++) {
      peers.forEach(peer -> story.hear(peer, story.atGenesis));
      story.pass(PeerStory.SLOT_MILLIS);
    }
  }

  private boolean relays() {
    return story.sentTo(peers.getFirst(), Status.class).getLast().followsVotes();
  }

  private Route routeTo(PeerId peer) {
    return story.sentTo(peer, Route.class).getLast();
  }

  private List<PeerId> asked() {
    return peers.stream().filter(peer -> routeTo(peer).asks()).toList();
  }
}
