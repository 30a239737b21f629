package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Transactions;
import org.junit.jupiter.api.Test;

/** N5: a node whose places strangers hold is heard all the same, even where there is no room. */
class IgnoredTest {
  private final PeerStory story = new PeerStory();
  private int dialled;

  @Test
  @KnownBug(value = "surrounded", failsWith = "what the next node is given")
  void aPaymentIsNotLateThoughStrangersHoldEveryPlace() {
    story.handle(new Event.Pooled(RankedTransaction.equally(story.transactions(1)), true));

    story.pass(2 * PeerStory.SLOT_MILLIS);

    assertThat(story.sentTo(dial(), Transactions.class))
        .as("what the next node is given")
        .isNotEmpty();
  }

  @Test
  void aReadyTransactionThatBlocksLeaveOutIsHandedToTheNextNodeDialled() {
    List<Transaction> all = story.transactions(2);
    story.handle(new Event.Pooled(RankedTransaction.equally(all.subList(0, 1)), true));
    story.handle(new Event.Pooled(List.of(RankedTransaction.notReady(all.get(1))), true));

    story.pass(4 * PeerStory.SLOT_MILLIS);
    assertThat(story.sentTo(dial(), Transactions.class)).isEmpty();
    story.pass(2 * PeerStory.SLOT_MILLIS);
    assertThat(story.sentTo(dial(), Transactions.class))
        .containsExactly(new Transactions(all.subList(0, 1)));
  }

  @Test
  void aCallerThatIsTurnedAwayHasItsTransactionsTaken() {
    PeerId caller = turnedAway();
    List<Transaction> payment = story.transactions(1);
    story.hear(caller, new Transactions(payment));
    story.pass(100);

    assertThat(story.take(Effect.Admit.class)).containsExactly(new Effect.Admit(payment));
  }

  @Test
  void aCallerThatIsTurnedAwayIsKeptUntilItsChallengeIsFolded() {
    PeerId first = story.greetedPeer();
    story.hear(first, new AskEcho(new Challenge(1, 1), 0));
    PeerId caller = turnedAway();
    story.hear(caller, new AskEcho(new Challenge(2, 2), 0));

    story.pass(PeerStory.SLOT_MILLIS - 1);
    assertThat(story.dropped()).doesNotContain(caller);
    story.pass(2000);
    assertThat(story.sentTo(caller, Folded.class)).hasSize(1);
    assertThat(story.dropped()).contains(caller);
  }

  @Test
  void strangersCannotSoakUpAChallenge() {
    List<PeerId> vetted = List.of(dial(), dial());
    for (int i = 0; i < 4; i++) {
      story.greetedPeer();
    }
    for (int i = 0; i < 2; i++) {
      story.take(Effect.Send.class);
      story.pass(PeerStory.SLOT_MILLIS);
      assertThat(vetted).allMatch(peer -> story.sentTo(peer, AskEcho.class).size() == 1);
    }
  }

  private PeerId turnedAway() {
    for (int i = 0; i < 4; i++) {
      story.greetedPeer();
    }
    return story.greetedPeer();
  }

  /** It sends no Wants, as a node with no room does not. */
  private PeerId dial() {
    PeerId peer = story.connect(PeerStory.identity(++dialled), true);
    story.hear(peer, new Hello(Hello.VERSION, story.genesis.hash(), "test", "", List.of()));
    story.hear(peer, story.atGenesis);
    return peer;
  }
}
