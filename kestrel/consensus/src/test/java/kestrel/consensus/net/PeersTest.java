package kestrel.consensus.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.codec.wire.Answer;
import kestrel.codec.wire.GetJustifications;
import kestrel.codec.wire.GetPeers;
import kestrel.codec.wire.Hello;
import kestrel.codec.wire.Justifications;
import kestrel.codec.wire.Message;
import kestrel.codec.wire.Tag;
import kestrel.consensus.Effect;
import kestrel.consensus.Event;
import kestrel.consensus.PeerId;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import org.junit.jupiter.api.Test;

class PeersTest {
  private final Bench bench = new Bench();

  @Test
  void aPeerOfAnotherChainOrWithoutAHelloIsDropped() {
    PeerId stranger = bench.connect(Bench.identity(1), false);
    PeerId rude = bench.connect(Bench.identity(2), false);
    bench.hear(stranger, new Hello(Hello.VERSION, Hash.ZERO, "", "", List.of()));
    bench.hear(rude, new GetPeers());

    assertThat(bench.punished()).containsExactly(stranger, rude);
  }

  @Test
  void aProofForAnotherIdentityIsAForgery() {
    SigningKey member = bench.members.getFirst();
    Signature proof = member.sign(Hello.Proof.message(bench.genesis.hash(), Bench.identity(1)));
    Hello hello =
        new Hello(
            Hello.VERSION,
            bench.genesis.hash(),
            "",
            "",
            List.of(new Hello.Proof(member.key(), proof)));
    PeerId owner = bench.connect(Bench.identity(1), false);
    PeerId thief = bench.connect(Bench.identity(2), false);
    bench.hear(owner, hello);
    bench.hear(thief, hello);
    bench.verify();

    assertThat(bench.punished()).containsExactly(thief);
  }

  @Test
  void ofTwoConnectionsTheOneDialledByTheLowerIdentityStays() {
    PeerId toLower = bench.connect(Bench.identity(1), true);
    bench.connect(Bench.identity(1), false);
    bench.connect(Bench.identity(200), true);
    PeerId fromHigher = bench.connect(Bench.identity(200), false);

    assertThat(bench.dropped()).containsExactly(toLower, fromHigher);
  }

  @Test
  void aListenerClosesTheOlderOfTwoOnlyAfterFiveSeconds() {
    PeerId older = bench.connect(Bench.identity(1), false);
    bench.connect(Bench.identity(1), false);

    bench.pass(4999);
    assertThat(bench.dropped()).isEmpty();
    bench.pass(1);
    assertThat(bench.dropped()).containsExactly(older);
  }

  @Test
  void aFullNodeTellsANewcomerOfOthersAndThenCloses() {
    for (int i = 0; i < 4; i++) {
      bench.greetedPeer();
    }
    PeerId newcomer = bench.greetedPeer();

    assertThat(bench.sentTo(newcomer, Message.class))
        .extracting(Message::tag)
        .startsWith(Tag.HELLO, Tag.STATUS)
        .contains(Tag.PEERS);
    bench.pass(2000);
    assertThat(bench.dropped()).containsExactly(newcomer);
  }

  @Test
  void aSilentPeerIsDroppedAfterFiveSlotsAndTenSeconds() {
    PeerId peer = bench.greetedPeer();

    bench.pass(5 * Bench.SLOT_MILLIS + 9999);
    assertThat(bench.dropped()).isEmpty();
    bench.pass(1);
    assertThat(bench.dropped()).containsExactly(peer);
  }

  @Test
  void anOffenderCannotComeStraightBack() {
    PeerId peer = bench.connect(Bench.identity(1), false);
    bench.hear(peer, new GetPeers());
    assertThat(bench.punished()).containsExactly(peer);

    PeerId again = bench.connect(Bench.identity(1), false);
    assertThat(bench.dropped()).containsExactly(again);
  }

  @Test
  void requestsAreWorkedOnTwoAtATimeAndTheSeventeenthGetsAnEmptyAnswer() {
    PeerId peer = bench.greetedPeer();
    for (int id = 1; id <= 17; id++) {
      bench.hear(peer, new GetJustifications(id, 0));
    }

    assertThat(bench.sentTo(peer, Answer.class)).containsExactly(new Justifications(17, List.of()));
    assertThat(bench.take(Effect.Serve.class)).hasSize(2);
    bench.handle(new Event.Served(peer, 100));
    assertThat(bench.take(Effect.Serve.class))
        .extracting(serve -> serve.query().request().id())
        .containsExactly(3L);
  }
}
