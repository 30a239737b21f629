package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.MemberMask;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Ping;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Tree.Portion;
import kestrel.protocol.wire.Tree.Role;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;

/** N17.1 and N17.2, for a node with no key. T is a second. */
class LeafTest {
  private static final String CLIENT = Feature.append("test", Feature.OURS);

  private final PeerStory story =
      new PeerStory(
          new NetworkSettings(
              PeerStory.identity(100), CLIENT, null, List.of(), List.of(), 16, 2, true, true));

  @Test
  void itTakesEverythingFromOneNearHubAndVotesFromAnother() {
    PeerId first = parent(0, Portion.ALL);
    PeerId second = parent(1, Portion.VOTES);

    assertThat(toldTo(first).takes()).isEqualTo(Portion.ALL);
    assertThat(toldTo(second).takes()).isEqualTo(Portion.VOTES);
    assertThat(toldTo(first).isFed()).as("neither has delivered yet").isFalse();
    assertThat(wantedOf(first)).isEqualTo(Wants.EVERYTHING);
    assertThat(wantedOf(second).members()).isEqualTo(MemberMask.EVERYBODY);
  }

  @Test
  void itAsksNothingOfAFarHubOrOfOneThatIsNoMember() {
    PeerId far = story.peer(CLIENT, PeerStory.identity(1), null, story.members.get(0));
    answerPing(far, 80);
    PeerId stranger = story.peer(CLIENT, PeerStory.identity(2), null);
    answerPing(stranger, 1);

    story.hear(far, hub(Portion.NOTHING));
    story.hear(stranger, hub(Portion.NOTHING));
    story.pass(100);

    assertThat(toldTo(far).takes()).isEqualTo(Portion.NOTHING);
    assertThat(toldTo(stranger).takes()).isEqualTo(Portion.NOTHING);
  }

  @Test
  void withAQuorumAmongItsPeersItKeepsToTheMesh() {
    PeerId hub = story.peer(CLIENT, PeerStory.identity(1), null, story.members.get(0));
    answerPing(hub, 1);
    story.member(1);
    story.member(2);
    story.pass(PeerStory.SLOT_MILLIS);

    story.hear(hub, hub(Portion.NOTHING));
    story.pass(100);

    assertThat(toldTo(hub).takes()).isEqualTo(Portion.NOTHING);
  }

  @Test
  void onceFedItKeepsThreeWitnessesAndQuietsTheRestButThoseThatAsk() {
    PeerId voter = story.peer(CLIENT, PeerStory.identity(2), null, story.members.get(1));
    List<PeerId> others = List.of(voter, other(1), other(2), other(3), other(4));
    beFed(voter);

    assertThat(others).filteredOn(peer -> !toldTo(peer).isQuiet()).hasSize(3);
    assertThat(others).allMatch(peer -> wantedOf(peer).members().equals(MemberMask.NOBODY));
    assertThat(others).allMatch(peer -> wantedOf(peer).offers() != toldTo(peer).isQuiet());

    others.forEach(peer -> story.hear(peer, new Route(1, true)));
    story.pass(150);

    assertThat(others).allMatch(peer -> !toldTo(peer).isQuiet() && wantedOf(peer).offers());
  }

  @Test
  void oneMemberWithManyConnectionsIsOneWitness() {
    PeerId voter = story.peer(CLIENT, PeerStory.identity(2), null, story.members.get(1));
    List<PeerId> clones =
        IntStream.range(20, 26)
            .mapToObj(i -> story.peer(CLIENT, PeerStory.identity(i), null, story.members.get(1)))
            .toList();
    PeerId honest = other(1);
    beFed(voter);

    assertThat(clones).filteredOn(peer -> !toldTo(peer).isQuiet()).hasSizeLessThan(2);
    assertThat(toldTo(honest).isQuiet()).isFalse();
  }

  @Test
  void aSilentParentIsDroppedForTheMeshAndNotAskedAgainSoon() {
    PeerId other = other(1);
    PeerId parent = beFed(story.member(1));

    story.pass(400);
    story.hear(other, story.atGenesis);
    story.pass(400);
    story.hear(parent, hub(Portion.NOTHING));
    story.pass(100);

    assertThat(toldTo(parent).takes()).isEqualTo(Portion.NOTHING);
    assertThat(toldTo(other).isFed()).isFalse();
    assertThat(wantedOf(other).members()).isNotEqualTo(MemberMask.NOBODY);
  }

  @Test
  void backInTheMeshItWantsVotesFromThePeerWhoseOwnPrevoteCameFirst() {
    PeerId voter = story.member(1);
    List<PeerId> showy = IntStream.range(0, 4).mapToObj(_ -> story.member(2)).toList();
    PeerId prompt = story.member(3);
    PeerId parent = beFed(voter);
    Position second = new Position(story.firstRound.setId(), 2);
    story.hear(prompt, story.prevotesAt(second, 3));
    showy.forEach(peer -> story.hear(peer, story.prevotesAt(second, 0, 1)));

    story.hear(parent, hub(Portion.NOTHING));
    story.pass(100);

    assertThat(wantedOf(prompt).members().within(4).cardinality()).isEqualTo(4);
  }

  @Test
  void itAsksNothingOfAHubThatIsShortOfTime() {
    PeerId hub = story.peer(CLIENT, PeerStory.identity(1), null, story.members.get(0));
    answerPing(hub, 1);
    story.hear(hub, new Wants(true, true, Wants.REPORT_PRIORITY, MemberMask.EVERYBODY));

    story.hear(hub, hub(Portion.NOTHING));
    story.pass(100);

    assertThat(toldTo(hub).takes()).isEqualTo(Portion.NOTHING);
  }

  @Test
  void aRoundThatStandsStillBringsTheMeshBackThoughTheParentTalks() {
    PeerId other = other(1);
    PeerId parent = beFed(story.member(1));

    for (int i = 0; i < 41; i++) {
      story.hear(parent, hub(Portion.ALL));
      story.pass(200);
    }

    assertThat(toldTo(parent).takes()).isEqualTo(Portion.ALL);
    assertThat(toldTo(other).isFed()).isFalse();
    assertThat(wantedOf(other).members()).isNotEqualTo(MemberMask.NOBODY);
  }

  @Test
  void aParentThatTalksAndPassesOnNothingIsNotReliedOnThoughNoSampleCounts() {
    PeerId voter = story.member(1);
    PeerId parent = beFed(voter);

    for (int round = 2; round <= 3; round++) {
      Position position = new Position(story.firstRound.setId(), round);
      story.hear(voter, story.prevotesAt(position, 0, 1, 2));
      story.verify();
      story.hear(parent, hub(Portion.ALL));
      story.pass(400);
      story.hear(voter, story.votes(VoteKind.PRECOMMIT, position, 0, 1, 2));
      story.verify();
      story.hear(parent, hub(Portion.ALL));
      story.pass(100);
    }

    assertThat(story.engine.consensus().position().round()).isEqualTo(4);
    assertThat(toldTo(parent).isFed()).isFalse();
  }

  @Test
  void aParentThatOnlyShowsVotesIsNotReliedOn() {
    PeerId parent = parent(0, Portion.ALL);
    PeerId voter = story.member(1);
    story.pass(100);

    story.hear(voter, story.prevotes(0, 1, 2));
    story.hear(parent, story.shown(1));
    story.hear(voter, story.votes(VoteKind.PRECOMMIT, story.firstRound, 0, 1, 2));
    story.verify();
    story.pass(100);

    assertThat(story.engine.consensus().position().round()).isEqualTo(2);
    assertThat(toldTo(parent).isFed()).isFalse();
  }

  @Test
  void aSentryHandsItsValidatorsVoteToAParentThatDoesNotWantIt() {
    PeerId parent = parent(0, Portion.ALL);
    PeerId inner = other(1);
    PeerId plain = other(2);
    story.hear(parent, Wants.NOTHING);
    story.hear(inner, new Route(2, true));

    story.hear(inner, story.prevotes(2));
    story.hear(plain, story.prevotes(3));
    story.verify();
    story.pass(20);

    assertThat(story.sentTo(parent, Votes.class))
        .extracting(Votes::included)
        .containsExactly(story.prevotes(2).included());
  }

  @Test
  void aQuietPeerIsShownNoVoteUntilItIsQuietNoLonger() {
    PeerId quiet = other(1);
    story.hear(quiet, Wants.NOTHING);
    story.hear(quiet, fedLeaf(true));

    story.hear(story.member(0), story.prevotes(0));
    story.verify();
    story.pass(2000);
    assertThat(story.sentTo(quiet, Votes.class)).isEmpty();

    story.hear(quiet, fedLeaf(false));
    story.pass(500);
    assertThat(story.sentTo(quiet, Votes.class)).isNotEmpty();
  }

  @Test
  void aFedPeerIsOfferedATransactionOnlyOnceTheTreesHaveHadTheirChance() {
    PeerId fed = other(1);
    PeerId unfed = other(2);
    story.hear(fed, fedLeaf(false));
    story.pass(50);

    story.handle(new Event.Pooled(RankedTransaction.equally(story.transactions(1)), false));
    story.pass(150);
    assertThat(story.sentTo(unfed, HaveTransactions.class)).hasSize(1);
    assertThat(story.sentTo(fed, HaveTransactions.class)).isEmpty();

    story.pass(300);
    assertThat(story.sentTo(fed, HaveTransactions.class)).hasSize(1);
  }

  @Test
  void aNodeWithTreesTurnedOffSaysNothingOfThem() {
    PeerStory off = new PeerStory();
    PeerId peer = off.peer(CLIENT, PeerStory.identity(1), null, off.members.get(0));

    off.hear(peer, hub(Portion.ALL));
    off.pass(1000);

    assertThat(off.sentTo(peer, Tree.class)).isEmpty();
  }

  @Test
  void norIsAPeerWithoutTheFeatureToldOfThem() {
    PeerId older = story.greetedPeer();
    parent(0, Portion.ALL);

    assertThat(story.sentTo(older, Tree.class)).isEmpty();
  }

  /** A peer's own prevote comes, the parent brings the whole round in time, and the round ends. */
  private PeerId beFed(PeerId voter) {
    PeerId parent = parent(0, Portion.ALL);
    story.hear(voter, story.atGenesis);
    story.pass(100);
    story.hear(voter, story.prevotes(1));
    story.hear(parent, story.prevotes(0, 1, 2));
    story.verify();
    story.hear(parent, story.votes(VoteKind.PRECOMMIT, story.firstRound, 0, 1, 2));
    story.verify();
    story.pass(100);
    assertThat(toldTo(parent).isFed()).isTrue();
    return parent;
  }

  private PeerId parent(int member, Portion share) {
    PeerId peer =
        story.peer(CLIENT, PeerStory.identity(member + 1), null, story.members.get(member));
    answerPing(peer, 2);
    story.hear(peer, hub(Portion.NOTHING));
    story.pass(30);
    story.hear(peer, hub(share));
    story.pass(30);
    return peer;
  }

  /** It was dialled, and so is vetted, but has no key. */
  private PeerId other(int number) {
    return story.peer(CLIENT, PeerStory.identity(10 + number), new Address("other", number));
  }

  private void answerPing(PeerId peer, long millis) {
    Ping ping = story.sentTo(peer, Ping.class).getLast();
    story.pass(millis);
    story.hear(peer, new Ping(ping.value(), true));
  }

  private Tree toldTo(PeerId peer) {
    return story.sentTo(peer, Tree.class).getLast();
  }

  private Wants wantedOf(PeerId peer) {
    return story.sentTo(peer, Wants.class).getLast();
  }

  private static Tree hub(Portion gives) {
    return new Tree(Role.HUB, true, false, Portion.ALL, Portion.NOTHING, gives, List.of());
  }

  private static Tree fedLeaf(boolean isQuiet) {
    return new Tree(
        Role.LEAF, true, isQuiet, Portion.NOTHING, Portion.NOTHING, Portion.NOTHING, List.of());
  }
}
