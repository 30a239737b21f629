package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N15: whom a node asks for a copy, and whose word it takes. */
class CopiesTest {
  private static final long TIMEOUT_MILLIS = 500;
  private static final Transaction PAYMENT = Transaction.ofContent(new byte[] {1});
  private static final CopyName NAME = new CopyName(7, 7);
  private static final Kept KEPT = new Kept(List.of(PAYMENT.hash()));

  private final PeerStory story = new PeerStory(40);
  private final PeerId stranger = story.greetedPeer();
  private final List<PeerId> members = List.of(story.member(0), story.member(1), story.member(2));

  @BeforeEach
  void begin() {
    story.handle(new Event.CopiesBegun(NAME, List.of(), List.of(), List.of(), Long.MAX_VALUE));
    story.handle(new Event.CopiesRestored());
  }

  @Test
  void eachVettedPeerGetsATurnBeforeAnyGetsASecond() {
    await("wallet", List.of(PAYMENT));
    assertThat(asked()).hasSize(1);
    story.pass(2 * TIMEOUT_MILLIS);
    assertThat(asked()).containsExactlyInAnyOrderElementsOf(members);
    story.pass(TIMEOUT_MILLIS);
    assertThat(asked()).hasSize(4);
    assertThat(story.sentTo(stranger, KeepFor.class)).isEmpty();
  }

  @Test
  void theWaitForALargeOneDoubles() {
    await("wallet", List.of(Transaction.ofContent(new byte[1000])));
    story.pass(7 * TIMEOUT_MILLIS);
    assertThat(asked()).hasSize(4);
  }

  @Test
  void aStrangersWordIsIgnoredAndALateMembersCounts() {
    await("wallet", List.of(PAYMENT));
    PeerId first = asked().getFirst();
    story.hear(stranger, KEPT);
    assertThat(copied()).isEmpty();
    story.pass(TIMEOUT_MILLIS);
    story.hear(first, KEPT);
    assertThat(copied()).containsExactly(PAYMENT.hash());

    story.take(Effect.Send.class);
    await("wallet", story.transactions(1));
    assertThat(asked()).containsExactly(first);
  }

  @Test
  void aWordThatComesBeforeTheClientCountsForNothing() {
    story.hear(members.getFirst(), KEPT);
    await("wallet", List.of(PAYMENT));
    assertThat(copied()).isEmpty();
  }

  @Test
  void anotherIsAskedAtOnceIfTheFirstLeaves() {
    await("wallet", List.of(PAYMENT));
    story.handle(new Event.Disconnected(asked().getFirst(), "it left", false));
    assertThat(asked()).hasSize(2);
  }

  @Test
  void oneAddressesBacklogIsAskedForByPartsAndDelaysNoOther() {
    await("flood", story.transactions(20_000));
    await("wallet", List.of(PAYMENT));
    assertThat(
            members.stream()
                .flatMap(peer -> story.sentTo(peer, KeepFor.class).stream())
                .flatMap(keep -> keep.transactions().stream()))
        .hasSizeLessThan(2_048)
        .contains(PAYMENT);
  }

  @Test
  void aNodeThatIsNotCaughtUpKeepsNothing() {
    story.hear(members.getFirst(), new KeepFor(NAME, List.of(PAYMENT)));
    assertThat(story.take(Effect.KeepCopies.class)).isEmpty();
  }

  private void await(String address, List<Transaction> transactions) {
    story.handle(KeepersTest.submitted(address, transactions));
  }

  private List<Hash> copied() {
    return story.take(Effect.NoteKeepers.class).stream()
        .flatMap(note -> note.copied().stream())
        .toList();
  }

  /** A peer is named once for each KeepFor that it was sent. */
  private List<PeerId> asked() {
    return members.stream()
        .flatMap(peer -> story.sentTo(peer, KeepFor.class).stream().map(_ -> peer))
        .toList();
  }
}
