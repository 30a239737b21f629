package kestrel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Votes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N14: what goes first when more is missing than can be asked for. The one peer has none of it. */
class FetchOrderTest {
  private static final long NOW = 500;
  private static final int REQUESTS_AT_ONCE = 8;

  private final PeerStory story = storyAtSlot(NOW);
  private final PeerId peer = story.greetedPeer();
  private final Body body = new Body(story.transactions(1));
  private final Deque<GetBlocks> open = new ArrayDeque<>();

  @ParameterizedTest
  @CsvSource({
    "160, 0, false, true",
    "160, 1, false, true",
    "160, 2, false, false",
    "160, 2, true, true",
    "159, 0, true, false"
  })
  void aNewOrBackedBodyGoesBeforeOldOnesOnceMoreThan160AreMissing(
      int old, int slotsAgo, boolean isBacked, boolean goesFirst) {
    rivals(old, body);
    look(100);
    Header late = rival(NOW - slotsAgo, body);
    if (isBacked) {
      back(late);
    }
    look(100);

    answerAll();

    assertThat(look(100).indexOf(late.hash())).isEqualTo(goesFirst ? 0 : -1);
  }

  @Test
  void aBodyThatIsNewlyWantedDoesNotWaitForItsTurn() {
    rivals(3 * 160, body);
    look(100);
    story.sleep(PeerStory.SLOT_MILLIS);
    List<Hash> late =
        LongStream.range(490, 498).mapToObj(slot -> rival(slot, body).hash()).toList();

    answerAll();

    assertThat(look(100)).containsExactlyInAnyOrderElementsOf(late);
  }

  @Test
  void eachOldBodyOfThreeTimes160HasOneSlotInThree() {
    List<Hash> old = rivals(3 * 160, body);
    letASlotPass();
    List<Hash> asked = new ArrayList<>();

    for (int looks = 0; looks < 3 * 30; looks++) {
      asked.addAll(look(PeerStory.SLOT_MILLIS / 30 - (looks == 0 ? 1 : 0)));
      answerAll();
      if (looks == 29) {
        assertThat(asked).as("in the first slot").hasSizeBetween(120, 200);
      }
    }

    assertThat(asked).containsExactlyInAnyOrderElementsOf(old);
  }

  @ParameterizedTest
  @CsvSource({"100", "200"})
  void withASlowPeerTheBodiesThatHaveWaitedLongestGoFirst(int old) {
    rivals(old, body);
    List<Hash> asked = new ArrayList<>();

    for (int slot = 0; slot < 10; slot++) {
      asked.addAll(look(100));
      story.pass(PeerStory.SLOT_MILLIS - 100);
      answerAll();
    }

    // Those that were asked for as they came have waited no less than the rest.
    assertThat(asked.subList(2 * REQUESTS_AT_ONCE, 9 * REQUESTS_AT_ONCE)).doesNotHaveDuplicates();
  }

  @Test
  void bodiesThatHaveComeSlowNoLaterSearch() {
    rivals(160, Body.EMPTY);
    look(1);

    Header late = rival(NOW, body);

    assertThat(look(1)).containsExactly(late.hash());
  }

  @Test
  void headersAreSoughtOnlyUpToABoundThatGrowsWithTheSet() {
    Signature blank = Signature.fromBytes(new byte[Signature.BYTES]);
    for (int parent = 1; parent <= 2200; parent++) {
      Hash unknown = new Hash(0, 0, 0, parent);
      place(new UnsealedHeader(unknown, 5, Hash.ZERO, Hash.ZERO, 5, 0, null).seal(blank));
    }
    List<Hash> asked = new ArrayList<>();

    for (int looks = 0; looks < 560; looks++) {
      asked.addAll(look(140));
      answerAll();
    }

    assertThat(asked.stream().distinct().count()).isEqualTo(2048 + 12 * story.set.size());
  }

  private static PeerStory storyAtSlot(long slot) {
    PeerStory story = new PeerStory();
    story.sleep((slot - 1) * PeerStory.SLOT_MILLIS);
    return story;
  }

  /** Children of genesis, of the first slots. */
  private List<Hash> rivals(int count, Body their) {
    return LongStream.rangeClosed(1, count).mapToObj(slot -> rival(slot, their).hash()).toList();
  }

  private Header rival(long slot, Body its) {
    Header header = story.block(story.genesis, slot, its).header();
    place(header);
    return header;
  }

  private void place(Header header) {
    story.engine.consensus().header(header);
    story.engine.consensus().settle(story.now());
  }

  /** Two of the four members vote for it, so an honest one has. */
  private void back(Header block) {
    Ballot ballot = new Ballot(story.firstRound, VoteKind.PREVOTE, block.id());
    BitSet voters = new BitSet();
    voters.set(0, 2);
    List<Signature> signatures =
        story.members.stream().limit(2).map(key -> key.sign(ballot.encode())).toList();
    story.hear(peer, Votes.of(ballot, story.set.size(), voters, voters, signatures));
    story.verify();
  }

  /** Has the node look at what it lacks, and gives what it has asked for since, in order. */
  private List<Hash> look(long millis) {
    story.hear(peer, story.atGenesis);
    story.pass(millis);
    List<GetBlocks> sent = story.sentTo(peer, GetBlocks.class);
    story.take(Effect.Send.class);
    open.addAll(sent);
    return sent.stream().map(get -> ((GetBlocks.DownFrom) get.start()).hash()).toList();
  }

  /** What is missing is then no longer new, and no request is open. */
  private void letASlotPass() {
    look(0);
    story.sleep(PeerStory.SLOT_MILLIS);
    answerAll();
  }

  private void answerAll() {
    while (!open.isEmpty()) {
      story.hear(peer, new Blocks(open.poll().id(), List.of()));
    }
  }
}
