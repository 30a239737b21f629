package kestrel.engine;

import static kestrel.engine.PeerStory.identity;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.api.Unreached;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.PinnedPeer;
import org.junit.jupiter.api.Test;

/** N5.1, and what an operator can see and say of peers. */
class PinnedPeersTest {
  private static final Key FRIEND = identity(1);
  private static final Address HOME = new Address("friend", 1);
  private static final Address BOOT = new Address("peer", 1);

  private final PeerStory story = new PeerStory(BOOT);

  @Test
  void aFullNodeHasPlacesForAPinnedCallerAndAMemberAndTakesNobodyElsesForThem() {
    pin(new PinnedPeer(FRIEND, null), false);
    for (int caller = 0; caller < 5; caller++) {
      story.greetedPeer();
    }
    assertThat(connected()).hasSize(4);
    List<PeerId> owed = List.of(story.peer("test", FRIEND, null), story.member(0));
    assertThat(connected()).hasSize(6).containsAll(owed);
  }

  @Test
  void aStalledNodeThatMakesRoomNeverGivesAPinnedPlaceAway() {
    pin(new PinnedPeer(FRIEND, null), false);
    PeerId friend = story.peer("test", FRIEND, null);
    for (int slot = 0; slot < 60; slot++) {
      story.greetedPeer();
      connected().forEach(peer -> story.hear(peer, story.atGenesis));
      story.pass(PeerStory.SLOT_MILLIS);
    }
    assertThat(story.dropped()).hasSizeGreaterThan(50).doesNotContain(friend);
  }

  @Test
  void nobodyIsToldWhereAPinnedPeerIsEvenOnceItHasBeenDropped() {
    pin(new PinnedPeer(FRIEND, HOME), false);
    greetWithAddress(FRIEND, "other-door:1");
    story.peer("test", FRIEND, new Address("back-door", 1));
    PeerId asker = greetWithAddress(identity(2), "asker:1");
    story.handle(new Event.PeerDropped(FRIEND));
    story.hear(asker, new GetPeers());
    assertThat(story.sentTo(asker, Peers.class).getLast().entries())
        .extracting(Peers.Entry::address)
        .containsExactlyInAnyOrder(BOOT.toString(), "asker:1");
    assertThat(story.engine.addresses().entries())
        .noneMatch(entry -> !entry.address().equals("asker:1"));
  }

  @Test
  void norOnceARecallLooksForItOrAStrangerNamesItsAddress() {
    pin(new PinnedPeer(FRIEND, null), false);
    CopyName name = new CopyName(7, 7);
    List<ListedKeeper> listed = List.of(new ListedKeeper(FRIEND, HOME, true, name));
    story.handle(new Event.CopiesBegun(name, List.of(), listed, listed, Long.MAX_VALUE));
    greetWithAddress(FRIEND, "other-door:1");
    PeerId asker = greetWithAddress(identity(2), "other-door:1");
    story.hear(asker, new GetPeers());
    assertThat(story.sentTo(asker, Peers.class).getLast().entries())
        .extracting(Peers.Entry::address)
        .containsExactly(BOOT.toString());
  }

  @Test
  void aHiddenNodeDialsOnlyPinnedAddressesGivesNoneAndSaysNothingToOthers() {
    pin(new PinnedPeer(FRIEND, HOME), true);
    story.pass(10 * PeerStory.SLOT_MILLIS);
    assertThat(story.take(Effect.Dial.class)).containsExactly(new Effect.Dial(HOME, true));
    PeerId stranger = story.connect(identity(2), false);
    PeerId friend = story.peer("test", FRIEND, HOME);
    assertThat(story.sentTo(stranger, Hello.class)).isEmpty();
    assertThat(story.sentTo(friend, Hello.class)).extracting(Hello::address).containsExactly("");
    assertThat(story.dropped()).containsExactly(stranger);
  }

  @Test
  void anotherIdentityAtAPinnedAddressIsRefusedAndTheAddressIsTriedAgain() {
    pin(new PinnedPeer(FRIEND, HOME), false);
    story.pass(100);
    story.peer("test", identity(2), null);
    PeerId impostor = story.peer("test", identity(2), HOME);
    assertThat(story.dropped()).containsExactly(impostor);
    assertThat(story.engine.unreached()).singleElement().asString().contains("not the pinned one");
    story.take(Effect.Dial.class);
    story.pass(5000);
    assertThat(story.take(Effect.Dial.class)).contains(new Effect.Dial(HOME, true));
  }

  @Test
  void aDroppedPeerIsRefusedUntilItIsAddedAgain() {
    story.peer("test", FRIEND, HOME);
    story.handle(new Event.PeerDropped(FRIEND));
    story.peer("test", FRIEND, null);
    story.pass(10_000);
    assertThat(connected()).isEmpty();
    assertThat(story.take(Effect.Dial.class)).extracting(Effect.Dial::address).doesNotContain(HOME);
    story.handle(new Event.AddressAdded(HOME));
    story.pass(100);
    assertThat(story.take(Effect.Dial.class)).contains(new Effect.Dial(HOME, true));
    PeerId back = story.peer("test", FRIEND, HOME);
    assertThat(connected()).containsExactly(back);
  }

  @Test
  void theLastTroubleWithABootNodeIsKnownUntilItIsAPeer() {
    story.handle(new Event.DialFailed(BOOT, "refused"));
    assertThat(story.engine.unreached())
        .containsExactly(new Unreached("peer:1", Unreached.Kind.BOOT, "refused"));
    story.hear(
        story.connect(identity(2), true),
        new Hello(Hello.VERSION, Hash.ZERO, "test", "", List.of()));
    assertThat(story.engine.unreached()).singleElement().asString().contains("genesis");
    story.peer("test", identity(3), BOOT);
    assertThat(story.engine.unreached()).isEmpty();
  }

  @Test
  void aNodeThatSeesOnlyOneEndOfAConnectionToItsOwnIdentityHasACopy() {
    story.connect(story.engine.identity(), true);
    story.connect(story.engine.identity(), false);
    story.pass(20_000);
    assertThat(story.engine.isIdentityShared()).isFalse();
    story.connect(story.engine.identity(), false);
    story.pass(20_000);
    assertThat(story.engine.isIdentityShared()).isTrue();
  }

  private void pin(PinnedPeer peer, boolean only) {
    story.engine.pin(List.of(peer), only);
  }

  private List<PeerId> connected() {
    return story.engine.peers().stream().map(PeerSummary::id).toList();
  }

  private PeerId greetWithAddress(Key identity, String address) {
    PeerId peer = story.connect(identity, false);
    story.hear(peer, new Hello(Hello.VERSION, story.genesis.hash(), "test", address, List.of()));
    story.hear(peer, story.atGenesis);
    return peer;
  }
}
