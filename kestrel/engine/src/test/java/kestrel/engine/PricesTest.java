package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerSummary;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.GetWitness;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import org.junit.jupiter.api.Test;

class PricesTest {
  private static final Origin SHARED = Origin.named("shared");

  private final PeerStory bench = new PeerStory();

  @Test
  void aFlooderIsPausedButNotDroppedAndItsQuietNeighbourIsNeither() {
    PeerId neighbour = bench.greetedPeer(SHARED);
    PeerId flooder = bench.greetedPeer(SHARED);
    flood(flooder);
    bench.hear(neighbour, bench.atGenesis);

    List<Effect.Pause> pauses = bench.take(Effect.Pause.class);
    assertThat(pauses).extracting(Effect.Pause::peer).containsOnly(flooder);
    assertThat(pauses.getLast().millis()).isGreaterThan(5 * PeerStory.SLOT_MILLIS);
    bench.pass(1000);
    assertThat(bench.dropped()).isEmpty();
  }

  @Test
  void aPeerPaysNothingForCheckingVotesThatTheNodeNeeds() {
    assertThat(debtMillisAddedByVotesAt(bench.firstRound)).isLessThanOrEqualTo(1);
  }

  @Test
  void aPeerPaysForGoodVotesOfAFarRound() {
    assertThat(debtMillisAddedByVotesAt(new Position(bench.firstRound.setId(), 9)))
        .isGreaterThanOrEqualTo(2);
  }

  /** Four signatures take 2.4 ms to pay for, and their message a seventh of that. */
  private long debtMillisAddedByVotesAt(Position position) {
    PeerId peer = bench.member(0);
    bench.hear(peer, new Status(bench.genesis.id(), bench.genesis.id(), position));
    flood(peer);
    long beforeMillis = bench.take(Effect.Pause.class).getLast().millis();
    bench.hear(peer, bench.prevotesAt(position, 0, 1, 2, 3));
    assertThat(bench.verify()).isEqualTo(4);
    return bench.take(Effect.Pause.class).getLast().millis() - beforeMillis;
  }

  @Test
  void aDebtOutlivesItsConnectionButIsNotAMembersAtTheSameAddress() {
    PeerId flooder = bench.greetedPeer(SHARED);
    flood(flooder);
    bench.handle(new Event.Disconnected(flooder, "", false));
    paused();

    PeerId again = bench.greetedPeer(SHARED);
    bench.greetedPeer(Origin.named("elsewhere"));
    assertThat(paused()).containsOnly(again);
    PeerId member = bench.greetedPeer(SHARED, bench.members.getFirst());
    assertThat(bench.take(Effect.Pause.class).getLast()).isEqualTo(new Effect.Pause(member, 0));
    assertThat(placed()).contains(member).doesNotContain(again);
  }

  @Test
  void theTransportIsToldOfACallerThatProvesAMembersKeyAndOfNoOther() {
    bench.greetedPeer(SHARED);
    PeerId member = bench.greetedPeer(SHARED, bench.members.getFirst());

    assertThat(bench.take(Effect.Vet.class)).containsExactly(new Effect.Vet(member, true));
  }

  @Test
  void anAddressThatKeepsOffendingHasNoPlaceForAWhile() {
    for (int i = 0; i < 3; i++) {
      bench.handle(new Event.Disconnected(bench.greetedPeer(SHARED), "", true));
    }

    bench.greetedPeer(SHARED);
    assertThat(placed()).isEmpty();
    bench.pass(10_000);
    PeerId later = bench.greetedPeer(SHARED);
    assertThat(placed()).containsExactly(later);
  }

  @Test
  void answersWaitForTheBytesOfEarlierOnesToBePaidOff() {
    PeerId peer = bench.greetedPeer();
    bench.hear(peer, new GetJustifications(1, 0));
    bench.take(Effect.Serve.class);
    bench.handle(new Event.Served(peer, (192 + 56) << 20));
    bench.hear(peer, new GetJustifications(2, 0));

    bench.pass(990);
    assertThat(bench.take(Effect.Serve.class)).isEmpty();
    bench.pass(20);
    assertThat(bench.take(Effect.Serve.class)).hasSize(1);
  }

  @Test
  void oneAddressMayHaveEveryPlaceUntilOthersWantThem() {
    List<PeerId> crowd = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      crowd.add(bench.greetedPeer(new Origin("a1", "a", false)));
    }
    assertThat(placed()).isEqualTo(crowd);

    PeerId sameSubnet = bench.greetedPeer(new Origin("a2", "a", false));
    PeerId otherSubnet = bench.greetedPeer(new Origin("b1", "b", false));
    bench.greetedPeer(new Origin("a1", "a", false));
    assertThat(placed()).containsExactly(crowd.get(0), crowd.get(1), sameSubnet, otherSubnet);
  }

  @Test
  void anAddressHeardFromOutsideMustNotBePrivateAndIsNotSavedOrToldToInsiders() {
    PeerId outsider = bench.greetedPeer(new Origin("a1", "a", false));
    bench.hear(outsider, new Peers(List.of(new Peers.Entry("10.0.0.1:22", null))));
    bench.pass(100);

    assertThat(bench.take(Effect.Dial.class))
        .extracting(Effect.Dial::mayBePrivate)
        .containsOnly(false);
    assertThat(bench.engine.addresses().entries()).isEmpty();
    PeerId insider = bench.greetedPeer();
    bench.hear(insider, new GetPeers());
    assertThat(bench.sentTo(insider, Peers.class)).containsExactly(new Peers(List.of()));
  }

  @Test
  void aBodyBeyondTheLimitsIsTakenAsMissing() {
    Transaction large = Transaction.ofContent(new byte[262_144]);
    Block bomb = bench.blockOfSlotOne(Collections.nCopies(9, large).toArray(Transaction[]::new));
    PeerId author = bench.greetedPeer();
    PeerId other = bench.greetedPeer();
    bench.handle(new Event.Pooled(RankedTransaction.equally(List.of(large)), false));
    bench.hear(
        author,
        new Announce(
            bomb.header(), Collections.nCopies(9, Announce.ShortId.of(bomb.hash(), large))));

    assertThat(bench.take(Effect.Store.class)).isEmpty();
    assertThat(bench.sentTo(other, Announce.class)).isEmpty();
    assertThat(bench.engine.consensus().missingBodies(Long.MAX_VALUE))
        .containsExactly(bomb.header());
  }

  @Test
  void aPeerIsSentOnlyHalfAsManyRequestsAsAServerAllows() {
    PeerId peer = bench.greetedPeer();
    for (int doubt = 0; doubt < Request.MAX_OUTSTANDING; doubt++) {
      bench.handle(new Event.Doubted(peer, 0));
    }

    assertThat(bench.sentTo(peer, GetJustifications.class)).hasSize(Request.MAX_OUTSTANDING / 2);
  }

  @Test
  void anAnswerThatEndsAfterItsPeerHasLeftStartsNoOther() {
    PeerId peer = bench.greetedPeer();
    for (int id = 1; id <= 3; id++) {
      bench.hear(peer, new GetJustifications(id, 0));
    }
    bench.handle(new Event.Disconnected(peer, "", false));

    bench.handle(new Event.Served(peer, 1));

    assertThat(bench.take(Effect.Serve.class)).hasSize(2);
  }

  @Test
  void aCostlyRequestIsPaidForHoweverShortItsAnswer() {
    PeerId peer = bench.greetedPeer();
    for (int id = 1; id <= 4; id++) {
      bench.hear(peer, new GetWitness(id, Hash.ZERO));
      bench.handle(new Event.Served(peer, 0));
    }

    bench.hear(peer, new GetWitness(5, Hash.ZERO));

    assertThat(bench.take(Effect.Serve.class)).hasSize(4);
  }

  private void flood(PeerId peer) {
    for (int i = 0; i < 5000; i++) {
      bench.hear(peer, new GetPeers());
    }
  }

  private List<PeerId> paused() {
    return bench.take(Effect.Pause.class).stream().map(Effect.Pause::peer).toList();
  }

  private List<PeerId> placed() {
    return bench.engine.peers().stream().map(PeerSummary::id).toList();
  }
}
