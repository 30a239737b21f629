package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.GetJustifications;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Tag;
import kestrel.protocol.wire.Votes;
import kestrel.protocol.wire.WantVotes;
import kestrel.protocol.wire.Wants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeersTest {
  private final PeerStory bench = new PeerStory();

  @Test
  void aStatusThatWasHeldUpDoesNotMakeItsSendersClockLookSlow() {
    PeerStory cut = new PeerStory();
    PeerId peer = cut.greetedPeer();
    cut.hear(peer, cut.atGenesis.at(cut.now()));
    cut.pass(9000);

    cut.hear(peer, cut.atGenesis.at(cut.now() - 8000));
    assertThat(cut.engine.peers().getFirst().wallOffsetMillis()).isBetween(-100L, 0L);
  }

  @Test
  void norDoDelaysThatGrowAndLastAsOnALossyLink() {
    PeerStory lossy = new PeerStory();
    PeerId peer = lossy.greetedPeer();
    for (int second = 0; second < 60; second++) {
      lossy.pass(1000);
      lossy.hear(peer, lossy.atGenesis.at(lossy.now() - Math.min(400 * second, 8000)));
    }

    assertThat(lossy.engine.peers().getFirst().wallOffsetMillis()).isBetween(-1000L, 0L);
  }

  @ParameterizedTest
  @CsvSource({"8000, 1", "3000, 60"})
  void aClockThatIsSetBackShowsAtOnceOrIfItCouldBeADelayWithinMinutes(long step, int statuses) {
    PeerStory set = new PeerStory();
    set.sleep(60_000);
    PeerId peer = set.greetedPeer();
    set.hear(peer, set.atGenesis.at(set.now()));
    for (int i = 0; i < statuses; i++) {
      set.pass(6000);
      set.hear(peer, set.atGenesis.at(set.now() - step));
    }

    assertThat(set.engine.peers().getFirst().wallOffsetMillis()).isEqualTo(-step);
  }

  @Test
  void aThirteenthStrangerIsShownVotesAndGetsThoseThatItAsksFor() {
    PeerStory crowded = new PeerStory(40);
    List<PeerId> strangers = Stream.generate(crowded::greetedPeer).limit(13).toList();
    PeerId last = strangers.getLast();
    crowded.hear(strangers.getFirst(), crowded.prevotes(0));
    crowded.verify();
    crowded.pass(500);

    assertThat(crowded.sentTo(last, Votes.class))
        .singleElement()
        .matches(shown -> shown.signatures().isEmpty());

    crowded.hear(
        last, new WantVotes(crowded.firstRound, VoteKind.PREVOTE, Wants.EVERYTHING.members()));
    assertThat(crowded.sentTo(last, Votes.class).getLast().signatures()).hasSize(1);
  }

  @Test
  void aPeerOfAnotherChainOrWithoutAHelloIsDropped() {
    PeerId stranger = bench.connect(PeerStory.identity(1), false);
    PeerId rude = bench.connect(PeerStory.identity(2), false);
    bench.hear(stranger, new Hello(Hello.VERSION, Hash.ZERO, "", "", List.of()));
    bench.hear(rude, new GetPeers());

    assertThat(bench.punished()).containsExactly(stranger, rude);
  }

  @Test
  void aProofForAnotherIdentityIsAForgery() {
    SigningKey member = bench.members.getFirst();
    Signature proof = member.sign(Hello.Proof.message(bench.genesis.hash(), PeerStory.identity(1)));
    Hello hello =
        new Hello(
            Hello.VERSION,
            bench.genesis.hash(),
            "",
            "",
            List.of(new Hello.Proof(member.key(), proof)));
    PeerId owner = bench.connect(PeerStory.identity(1), false);
    PeerId thief = bench.connect(PeerStory.identity(2), false);
    bench.hear(owner, hello);
    bench.hear(thief, hello);
    bench.verify();

    assertThat(bench.punished()).containsExactly(thief);
  }

  @Test
  void aJustificationByARivalSetIsNoForgeryButOneThatNamesOurMembersFalselyIs() {
    List<Key> rivals = List.of(PeerStory.identity(1), PeerStory.identity(2), PeerStory.identity(3));
    showJustificationBy(rivals);
    assertThat(bench.punished()).isEmpty();

    PeerId forger = showJustificationBy(bench.set.members());
    assertThat(bench.punished()).containsExactly(forger);
  }

  @Test
  void ofTwoConnectionsTheOneDialledByTheLowerIdentityStays() {
    PeerId toLower = bench.connect(PeerStory.identity(1), true);
    bench.peer("test", PeerStory.identity(1), null);
    bench.connect(PeerStory.identity(200), true);
    PeerId fromHigher = bench.connect(PeerStory.identity(200), false);

    assertThat(bench.dropped()).containsExactly(toLower, fromHigher);
  }

  @Test
  void aListenerClosesTheOlderOfTwoOnlyAfterFiveSeconds() {
    PeerId older = bench.connect(PeerStory.identity(1), false);
    bench.peer("test", PeerStory.identity(1), null);

    bench.pass(4999);
    assertThat(bench.dropped()).isEmpty();
    bench.pass(1);
    assertThat(bench.dropped()).containsExactly(older);
  }

  @Test
  void aSecondCallThatSendsNoHelloCostsTheFirstNothing() {
    PeerId older = bench.peer("test", PeerStory.identity(1), null);
    bench.connect(PeerStory.identity(1), false);

    bench.pass(6000);

    assertThat(bench.dropped()).doesNotContain(older);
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
  void aSilentPeerIsDroppedLaterWhileFinalityLags() {
    PeerId peer = bench.greetedPeer();

    bench.pass(3 * (2 * PeerStory.SLOT_MILLIS + 2000));
    assertThat(bench.dropped()).isEmpty();
    bench.pass(1000);
    assertThat(bench.dropped()).containsExactly(peer);
  }

  @Test
  void aNodesOwnPauseMakesNoPeerSilent() {
    bench.greetedPeer();

    bench.sleep(100 * PeerStory.SLOT_MILLIS);
    bench.pass(1000);

    assertThat(bench.dropped()).isEmpty();
  }

  @Test
  void anOffenderCannotComeStraightBack() {
    PeerId peer = bench.connect(PeerStory.identity(1), false);
    bench.hear(peer, new GetPeers());
    assertThat(bench.punished()).containsExactly(peer);

    PeerId again = bench.connect(PeerStory.identity(1), false);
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

  private PeerId showJustificationBy(List<Key> signers) {
    Header header = bench.blockOfSlotOne().header();
    Signature blank = Signature.fromBytes(new byte[Signature.BYTES]);
    Ballot ballot = new Ballot(bench.firstRound, VoteKind.PRECOMMIT, header.id());
    List<Justification.Precommit> precommits =
        signers.stream()
            .map(key -> Justification.Precommit.of(new Vote(ballot, key, blank)))
            .toList();
    Justification justification = new Justification(1, header.id(), precommits, List.of());

    PeerId peer = bench.greetedPeer();
    bench.hear(peer, new Status(header.id(), header.id(), bench.firstRound));
    bench.pass(PeerStory.SLOT_MILLIS / 3);
    long id = bench.sentTo(peer, GetJustifications.class).getFirst().id();
    bench.hear(
        peer, new Justifications(id, List.of(new Justifications.Item(header, justification))));
    bench.verify();
    return peer;
  }
}
