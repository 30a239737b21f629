package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Ping;
import kestrel.protocol.wire.WantEntries;
import kestrel.protocol.wire.WantTransactions;
import org.junit.jupiter.api.Test;

/** N16: a request to a far peer holds back no near one. */
class NearPeersTest {
  private final PeerStory story = new PeerStory(16);
  private final PeerId far = answeringAfter(0, 200);
  private final PeerId alsoFar = answeringAfter(1, 140);
  private final PeerId near = answeringAfter(2, 4);
  private final Transaction payment = story.transactions(1).getFirst();
  private final Block block = story.blockOfSlotOne(payment);

  @Test
  void aPingIsAnsweredAndAnAnswerIsNot() {
    story.hear(near, new Ping(7, false));
    story.hear(near, new Ping(8, true));
    assertThat(story.sentTo(near, Ping.class))
        .filteredOn(Ping::isAnswer)
        .containsExactly(new Ping(7, true));
  }

  @Test
  void anOlderPeerIsNotPinged() {
    PeerId older = story.greetedPeer();
    story.pass(3 * PeerStory.SLOT_MILLIS);
    assertThat(story.sentTo(older, Ping.class)).isEmpty();
  }

  @Test
  void entriesAreAskedOfANearPeerThatAnnouncesLater() {
    assertThat(askedAfterAnnouncing(10, far, alsoFar, near)).containsExactly(far, near);
  }

  @Test
  void butNotOnceTheFarAnswerIsAboutToCome() {
    assertThat(askedAfterAnnouncing(180, far, near)).containsExactly(far);
  }

  @Test
  void norOfAStrangerHoweverNear() {
    PeerId stranger = story.peer(Feature.append("test", Feature.OURS), PeerStory.identity(9), null);
    answer(stranger, 1);
    assertThat(askedAfterAnnouncing(10, far, stranger)).containsExactly(far);
  }

  @Test
  void norOfOneThatOnlyGuessesThePing() {
    PeerId liar = knowing(3);
    story.hear(liar, new Ping(0, true));
    assertThat(askedAfterAnnouncing(10, far, liar)).containsExactly(far);
  }

  @Test
  void anOfferedTransactionIsAskedOfANearPeerToo() {
    List<PeerId> peers = List.of(far, alsoFar, near);
    peers.forEach(peer -> story.hear(peer, new HaveTransactions(List.of(payment.shortId()))));
    assertThat(peers)
        .filteredOn(peer -> !story.sentTo(peer, WantTransactions.class).isEmpty())
        .containsExactly(far, near);
  }

  @Test
  void onlyFarPeersGetTransactionsWholeInTheEntries() {
    story.hear(alsoFar, new Announce(block.header(), List.of(new Announce.Whole(payment))));
    assertThat(story.sentTo(far, Announce.class).getLast().entries())
        .hasExactlyElementsOfTypes(Announce.Whole.class);
    assertThat(story.sentTo(near, Announce.class).getLast().entries())
        .hasExactlyElementsOfTypes(Announce.ShortId.class);
  }

  private List<PeerId> askedAfterAnnouncing(long gapMillis, PeerId... peers) {
    for (PeerId peer : peers) {
      story.hear(peer, new Announce(block.header(), null));
      story.sleep(gapMillis);
    }
    return List.of(peers).stream()
        .filter(peer -> !story.sentTo(peer, WantEntries.class).isEmpty())
        .toList();
  }

  private PeerId answeringAfter(int member, long millis) {
    PeerId peer = knowing(member);
    answer(peer, millis);
    return peer;
  }

  private PeerId knowing(int member) {
    return story.peer(
        Feature.append("test", Feature.OURS),
        PeerStory.identity(member + 1),
        null,
        story.members.get(member));
  }

  private void answer(PeerId peer, long millis) {
    Ping ping = story.sentTo(peer, Ping.class).getLast();
    story.pass(millis);
    story.hear(peer, new Ping(ping.value(), true));
  }
}
