package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Ping;
import kestrel.protocol.wire.Status;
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
  void aFarPeerIsNotTakenForAFullLink() {
    PeerStory behind = new PeerStory();
    behind.sleep(100 * PeerStory.SLOT_MILLIS);
    PeerId server = behind.peer(Feature.append("test", Feature.OURS), PeerStory.identity(1), null);
    long roundTripMillis = 1400;
    behind.pass(roundTripMillis);
    behind.hear(server, new Ping(behind.sentTo(server, Ping.class).getLast().value(), true));
    List<Blocks.Item> chain = new ArrayList<>();
    Header tip = behind.genesis;
    for (long slot = 1; slot <= 60; slot++) {
      tip = behind.block(tip, slot, block.body()).header();
      chain.addFirst(new Blocks.Item(tip, block.body(), null));
      behind.engine.consensus().header(tip);
    }
    behind.hear(server, new Status(tip.id(), behind.genesis.id(), behind.firstRound));

    int roundTrips = 0;
    for (; behind.engine.consensus().head().number() < 60 && roundTrips < 30; roundTrips++) {
      behind.pass(100);
      List<Effect.Send> sent = behind.take(Effect.Send.class);
      behind.pass(roundTripMillis - 100);
      for (Effect.Send send : sent) {
        if (send.message()
            instanceof GetBlocks(long id, GetBlocks.DownFrom(Hash top), int count, _)) {
          Stream<Blocks.Item> run =
              chain.stream().dropWhile(item -> !item.header().hash().equals(top));
          behind.hear(server, new Blocks(id, run.limit(count).toList()));
          // At once, since a node whose blocks wait has longer timeouts, and takes any answer for
          // quick.
          chain
              .reversed()
              .forEach(item -> behind.handle(new Event.Executed(item.header().hash(), true)));
        }
      }
    }

    assertThat(roundTrips).as("a window that stays at four takes fifteen").isLessThanOrEqualTo(9);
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
