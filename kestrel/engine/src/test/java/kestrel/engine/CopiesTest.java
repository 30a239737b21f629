package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Keep;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/** N15, among peers that take no names: whom a node asks for a copy, and whose word it takes. */
class CopiesTest {
  private static final long TIMEOUT_MILLIS = 500;
  private static final Transaction PAYMENT = Transaction.ofContent(new byte[] {1});
  private static final Kept KEPT = new Kept(List.of(PAYMENT.hash()));

  private final PeerStory story = new PeerStory(40);
  private final PeerId stranger = story.greetedPeer();
  private final List<PeerId> members = List.of(story.member(0), story.member(1), story.member(2));

  @Test
  void eachVettedPeerGetsATurnBeforeAnyGetsASecond() {
    await("wallet", List.of(PAYMENT));
    assertThat(asked()).hasSize(1);
    story.pass(2 * TIMEOUT_MILLIS);
    assertThat(asked()).containsExactlyInAnyOrderElementsOf(members);
    story.pass(TIMEOUT_MILLIS);
    assertThat(asked()).hasSize(4);
    assertThat(story.sentTo(stranger, Keep.class)).isEmpty();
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
    assertThat(story.take(Effect.Copied.class)).isEmpty();
    story.pass(TIMEOUT_MILLIS);
    story.hear(first, KEPT);
    assertThat(story.take(Effect.Copied.class))
        .containsExactly(new Effect.Copied(KEPT.transactions()));

    story.take(Effect.Send.class);
    await("wallet", story.transactions(1));
    assertThat(asked()).containsExactly(first);
  }

  @Test
  void aWordThatComesBeforeTheClientCountsForNothing() {
    story.hear(members.getFirst(), KEPT);
    await("wallet", List.of(PAYMENT));
    assertThat(story.take(Effect.Copied.class)).isEmpty();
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
                .flatMap(peer -> story.sentTo(peer, Keep.class).stream())
                .flatMap(keep -> keep.transactions().stream()))
        .hasSizeLessThan(2_048)
        .contains(PAYMENT);
  }

  @Test
  void aNodeThatIsNotCaughtUpKeepsNothing() {
    story.hear(members.getFirst(), new Keep(List.of(PAYMENT)));
    assertThat(story.take(Effect.KeepCopies.class)).isEmpty();
  }

  private void await(String address, List<Transaction> transactions) {
    story.handle(KeepersTest.submitted(address, transactions));
  }

  /** A peer is named once for each Keep that it was sent. */
  private List<PeerId> asked() {
    return members.stream()
        .flatMap(peer -> story.sentTo(peer, Keep.class).stream().map(_ -> peer))
        .toList();
  }
}
