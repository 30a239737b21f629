package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.NonceMarks;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R5.8 and N15.4: whom a node asks before it gives out a nonce, and for how long it waits. */
class NonceQuestionsTest {
  private static final String KNOWING = "test +17";
  private static final GetKeptOf FIVE = new GetKeptOf(Key.fromBytes(new byte[Key.BYTES]), 5);
  private static final GetKeptOf SIX = new GetKeptOf(FIVE.account(), 6);
  private static final List<Transaction> PAYMENT = List.of(Transaction.ofContent(new byte[] {1}));
  private static final long GRACE_MILLIS = 2 * PeerStory.SLOT_MILLIS + 2000;

  private final PeerStory story = new PeerStory(8, address(9));

  @BeforeEach
  void begin() {
    story.handle(new Event.CopiesBegun(new CopyName(7, 7), List.of(), List.of(), List.of(), 0));
    story.handle(new Event.NonceWanted(FIVE));
    assertThat(story.take(Effect.NonceAsked.class)).as("with no peer to ask").hasSize(1);
  }

  @Test
  void onlyCandidatesThatKnowTheQuestionAreAsked() {
    PeerId older = dialled("test +7", 1);
    PeerId stranger = story.peer(KNOWING, PeerStory.identity(2), null);
    PeerId keeper = dialled(KNOWING, 3);
    story.handle(new Event.NonceWanted(FIVE));
    assertThat(story.sentTo(older, GetKeptOf.class)).isEmpty();
    assertThat(story.sentTo(stranger, GetKeptOf.class)).isEmpty();
    assertThat(story.sentTo(keeper, GetKeptOf.class)).contains(FIVE);
    assertThat(story.take(Effect.NonceAsked.class)).isEmpty();

    story.hear(keeper, new KeptOf(FIVE, PAYMENT, marks(5)));
    assertThat(story.take(Effect.NonceAsked.class).getFirst().given().getFirst().transactions())
        .isEqualTo(PAYMENT);
  }

  @Test
  void aMarkThatOneSummaryLackedIsNeverAskedAboutAgain() {
    PeerId keeper = dialled(KNOWING, 1);
    story.hear(keeper, new KeptOf(FIVE, List.of(), marks(5)));
    story.hear(keeper, new KeptOf(FIVE, List.of(), marks(5, 6)));
    story.handle(new Event.NonceWanted(SIX));
    assertThat(story.take(Effect.NonceAsked.class)).hasSize(1);
    story.handle(new Event.NonceWanted(FIVE));
    assertThat(story.sentTo(keeper, GetKeptOf.class)).contains(FIVE).doesNotContain(SIX);
  }

  @Test
  void aSilentPeerHasItsGraceOnceAndThenASecond() {
    dialled(KNOWING, 1);
    for (long waitMillis : List.of(1000 + GRACE_MILLIS, 1000L)) {
      story.handle(new Event.NonceWanted(FIVE));
      story.pass(waitMillis - 100);
      assertThat(story.take(Effect.NonceAsked.class)).isEmpty();
      story.pass(100);
      assertThat(story.take(Effect.NonceAsked.class)).hasSize(1);
    }
  }

  @Test
  void theNodesOwnPauseIsNotChargedToThePeer() {
    PeerId keeper = dialled(KNOWING, 1);
    story.handle(new Event.NonceWanted(FIVE));
    story.sleep(2 * GRACE_MILLIS);
    story.pass(100);
    assertThat(story.take(Effect.NonceAsked.class)).isEmpty();

    story.hear(keeper, new KeptOf(FIVE, PAYMENT, marks(5)));
    assertThat(story.take(Effect.NonceAsked.class).getFirst().given()).hasSize(1);
  }

  @Test
  void anHonestPeerMayPauseAgainAndAgainHoweverManyAsk() {
    PeerId keeper = dialled(KNOWING, 1);
    List<GetKeptOf> questions =
        IntStream.range(0, 20).mapToObj(nonce -> new GetKeptOf(FIVE.account(), nonce)).toList();
    for (int pause = 0; pause < 30; pause++) {
      questions.forEach(question -> story.handle(new Event.NonceWanted(question)));
      story.pass(1900);
      assertThat(story.take(Effect.NonceAsked.class)).isEmpty();
      questions.forEach(each -> story.hear(keeper, new KeptOf(each, List.of(), NonceMarks.ALL)));
      assertThat(story.take(Effect.NonceAsked.class)).hasSize(20);
      story.pass(9000);
    }
  }

  @Test
  void aPeerThatLeavesIsNotWaitedFor() {
    PeerId keeper = dialled(KNOWING, 1);
    story.handle(new Event.NonceWanted(FIVE));
    story.handle(new Event.Disconnected(keeper, "it left", false));
    assertThat(story.take(Effect.NonceAsked.class)).hasSize(1);
  }

  @Test
  void aPeerCanAskOnlySoMuchAtOnce() {
    PeerId caller = story.peer(KNOWING, PeerStory.identity(1), null);
    for (int i = 0; i < 5000; i++) {
      story.hear(caller, FIVE);
    }
    assertThat(story.take(Effect.FindKeptOf.class)).hasSizeBetween(1000, 4000);
  }

  private PeerId dialled(String client, int index) {
    return story.peer(client, PeerStory.identity(index), address(index));
  }

  private static Address address(int index) {
    return new Address("10.0.0." + index, 30333);
  }

  private static NonceMarks marks(int... all) {
    BitSet marks = new BitSet();
    for (int mark : all) {
      marks.set(mark);
    }
    return NonceMarks.copyOf(marks);
  }
}
