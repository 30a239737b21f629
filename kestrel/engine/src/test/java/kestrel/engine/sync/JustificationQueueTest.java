package kestrel.engine.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.PeerStory;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

/**
 * N14: a justification is an assertion until it is checked, and each peer has a share of the room.
 */
class JustificationQueueTest {
  private static final PeerId ONE = new PeerId(1);
  private static final PeerId OTHER = new PeerId(2);

  private final PeerStory story = new PeerStory();
  private final Consensus consensus = story.engine.consensus();
  private final JustificationQueue queue = new JustificationQueue(consensus, consensus);
  private final long setId = story.firstRound.setId();
  private final Header first = story.blockOfSlotOne().header();
  private final Header second = story.block(first, 2, Body.EMPTY).header();

  @Test
  void peersTakeTurnsAndEachOnesLowestGoesFirst() {
    place(first, second);
    queue.offer(ONE, setId + 1, story.justify(first.id(), 1));
    offer(ONE, second.id(), first.id());
    offer(OTHER, madeUp(7));

    assertThat(checkAll()).containsExactly(first.id(), madeUp(7), second.id());
    assertThat(consensus.bestMarked()).isEqualTo(second);
  }

  @Test
  void oneIsCheckedAtATimeAndProvesNothingUntilThen() {
    offer(ONE, madeUp(7));
    offer(OTHER, madeUp(9));

    SignatureCheck.OfJustification check = requireNonNull(queue.advance());
    assertThat(queue.advance()).isNull();
    assertThat(queue.provedNumber()).isZero();

    queue.checked(ONE, check.run().justification());
    assertThat(queue.provedNumber()).isEqualTo(7);
  }

  @Test
  void aValidOneWaitsForItsBlockAndIsCheckedOnlyOnce() {
    offer(ONE, first.id());
    assertThat(checkAll()).containsExactly(first.id());

    place(first);

    assertThat(checkAll()).isEmpty();
    assertThat(consensus.bestMarked()).isEqualTo(first);
  }

  @Test
  void itsBlockComesInHoweverManyOthersItsAuthorHasSealed() {
    for (byte rival = 0; rival < EngineLimits.NODE.blocksPerAuthor(); rival++) {
      place(story.blockOfSlotOne(Transaction.ofContent(new byte[] {rival})).header());
    }
    place(first);
    assertThat(consensus.statusOf(first.hash())).isEqualTo(BlockStatus.WAITING);

    offer(ONE, first.id());
    checkAll();
    place();
    checkAll();

    assertThat(consensus.bestMarked()).isEqualTo(first);
  }

  @Test
  void thoseOfNoUseAreNotCheckedAndDoNotHoldUpTheRest() {
    place(first, second);
    offer(ONE, first.id());
    checkAll();

    queue.offer(OTHER, setId - 1, story.justify(second.id(), -1));
    offer(OTHER, story.genesis.id(), first.id(), second.id());

    assertThat(checkAll()).containsExactly(second.id());
  }

  @Test
  void oneForADeadBlockIsLetGo() {
    Header dead =
        story
            .block(
                Header.genesis(
                    story.genesis.params(),
                    requireNonNull(story.genesis.announcement()),
                    first.hash()),
                1,
                Body.EMPTY)
            .header();
    place(dead, first, second);
    offer(ONE, dead.id(), second.id());

    assertThat(checkAll()).as("it may prove a conflict").containsExactly(dead.id(), second.id());
    assertThat(consensus.bestMarked()).isEqualTo(second);
  }

  @Test
  void aForgeryTakesItsSendersOthersWithIt() {
    queue.offer(ONE, setId, story.justify(first.id(), 5));
    offer(ONE, second.id());

    assertThat(checkAll()).containsExactly(first.id());
  }

  @Test
  void aPeerHasAMebibyteButOneThatCanBeUsedAtOnceMayBeLarger() {
    place(first);
    queue.offer(ONE, setId, padded(madeUp(1), 2 << 20));
    assertThat(checkAll()).isEmpty();

    queue.offer(ONE, setId + 1, padded(first.id(), 2 << 20));
    offer(ONE, first.id());
    queue.offer(ONE, setId, padded(second.id(), 1 << 19));
    queue.offer(ONE, setId, padded(madeUp(3), 1 << 19));
    assertThat(checkAll()).containsExactly(first.id(), second.id());

    place(second);
    queue.offer(ONE, setId, padded(second.id(), 2 << 20));
    assertThat(checkAll()).containsExactly(second.id());
  }

  private void offer(PeerId peer, BlockId... targets) {
    Stream.of(targets).forEach(target -> queue.offer(peer, setId, story.justify(target)));
  }

  private void place(Header... headers) {
    Stream.of(headers).forEach(consensus::header);
    consensus.settle(2 * PeerStory.SLOT_MILLIS);
  }

  /** Returns the targets of those that were checked, in order. */
  private List<BlockId> checkAll() {
    List<BlockId> checked = new ArrayList<>();
    for (var check = queue.advance(); check != null; check = queue.advance()) {
      checked.add(check.justification().target());
      queue.checked(check.peer(), check.run().justification());
    }
    return checked;
  }

  /** An invalid one, of a little over so many bytes. */
  private Justification padded(BlockId target, int bytes) {
    int copies = bytes / first.encode().length + 1;
    return new Justification(1, target, List.of(), Collections.nCopies(copies, first));
  }

  private static BlockId madeUp(long number) {
    return new BlockId(new Hash(0, 0, 0, number), number);
  }
}
