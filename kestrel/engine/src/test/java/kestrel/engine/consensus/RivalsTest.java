package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.Test;

/** F10: what a faulty author can make a node execute and hold, with many blocks for one slot. */
class RivalsTest {
  private static final EngineLimits ONE_EACH = new EngineLimits(1 << 20, 1, 4);

  @Test
  void aSurplusBodyIsWantedOnceAnHonestMemberBacksIt() {
    Story story = new Story(ONE_EACH, 4);
    Header surplus = surplusBehindTheHead(story);
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).isEmpty();

    story.prevote(story.headerOnly(story.block(surplus, 9)), 1);
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).containsExactly(surplus);
  }

  @Test
  void aSurplusBodyHasATurnOnceItLeadsPastTheHeadButNotInAFutureSlot() {
    Story story = new Story(ONE_EACH, 4);
    Header surplus = surplusBehindTheHead(story);

    story.headerOnly(story.block(story.headerOnly(story.block(surplus, 4)), 5));
    story.atSlot(3);
    assertThat(story.node.wantsBody(surplus.hash())).isFalse();

    story.atSlot(4);
    assertThat(story.node.wantsBody(surplus.hash())).isTrue();
  }

  @Test
  void aPileOfSurplusBlocksIsFetchedOneAtATimeAndNotPastARejectedOne() {
    Story story = new Story(ONE_EACH, 4);
    Header lower = surplusBehindTheHead(story);
    Header upper = story.headerOnly(story.block(lower, 2));
    story.atSlot(3);
    Header tip = story.headerOnly(story.block(upper, 3));
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).containsExactly(lower, tip);

    story.rejected(lower);
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void everyTTheOldestSurplusBlockAndTheOneMostBuiltOnHaveTheirTurns() {
    Story story = new Story(ONE_EACH, 4);
    story.atSlot(2);
    story.rejected(story.block(story.genesis, 1));
    List<Header> rivals =
        Stream.generate(() -> story.headerOnly(story.block(story.genesis, 1))).limit(4).toList();
    IntStream.range(0, 3).forEach(member -> story.prevote(rivals.get(member), member));
    Header child = story.headerOnly(story.block(rivals.get(3), 2));
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).containsExactly(rivals.get(0), child);

    story.at(Story.PARAMS.slotStartMillis(2) + Story.PARAMS.gossipMillis());
    assertThat(story.node.missingBodies(Long.MAX_VALUE))
        .containsExactly(rivals.get(0), rivals.get(1), rivals.get(3), child);
  }

  @Test
  void firstBlocksOfPastSlotsAreExecutedOneAtATime() {
    Story story = new Story(4);
    story.atSlot(4);
    List<Header> firsts =
        LongStream.of(1, 2, 3)
            .mapToObj(slot -> story.whole(story.block(story.genesis, slot)))
            .toList();

    assertThat(executed(story)).containsExactly(firsts.get(0), firsts.get(2));
  }

  @Test
  void rivalsAreExecutedOneAtATimeAndThoseMostBuiltOnFirst() {
    Story story = new Story(4);
    story.atSlot(2);
    List<Header> sealed = Stream.generate(() -> story.block(story.genesis, 1)).limit(4).toList();
    sealed.forEach(story::whole);
    story.headerOnly(story.block(sealed.get(3), 2));
    Header honest = story.whole(story.block(story.genesis, 3));
    assertThat(executed(story)).containsExactly(sealed.get(0), sealed.get(1), honest);

    story.node.executed(sealed.get(1).hash(), true);
    story.settle();
    assertThat(executed(story)).endsWith(honest, sealed.get(3));

    story.prevote(sealed.get(2), 0, 1);
    assertThat(executed(story)).endsWith(sealed.get(3), sealed.get(2));
  }

  @Test
  void aRivalThatFinalityDiscardsHoldsUpNoOther() {
    Story story = new Story(4);
    story.atSlot(2);
    Header first = story.valid(story.block(story.genesis, 1));
    story.whole(story.block(story.genesis, 1));
    story.finalizeBy(first, 0, 1, 2);
    story.whole(story.block(first, 2));

    Header rival = story.whole(story.block(first, 2));

    assertThat(executed(story)).endsWith(rival);
  }

  @Test
  void aCrowdedTreeTakesOneBlockOfAnAuthorAndAnotherIfAVoteNamesIt() {
    Story story = new Story(new EngineLimits(1000, 4, 4), 4);
    story.atSlot(9);
    Header tip = story.chainOn(story.genesis, 6).getLast();
    Header first = story.headerOnly(story.block(tip, 7));
    Header second = story.headerOnly(story.block(tip, 7));
    assertThat(story.node.statusOf(first.hash())).isEqualTo(BlockStatus.HEADER);
    assertThat(story.node.statusOf(second.hash())).isEqualTo(BlockStatus.WAITING);

    story.prevote(second, 0);
    assertThat(story.node.statusOf(second.hash())).isEqualTo(BlockStatus.HEADER);
  }

  @Test
  void aCrowdedTreeTakesOneLeftOutChangeBlockEachSlotIfItIsBuiltOn() {
    Story story = new Story(new EngineLimits(1000, 4, 4), 4);
    story.atSlot(9);
    Header tip = story.chainOn(story.genesis, 6).getLast();
    story.headerOnly(story.block(tip, 7));
    Header second = story.headerOnly(story.block(tip, 7, 0, story.strangers(1)));
    Header third = story.headerOnly(story.block(tip, 7, 0, story.strangers(2)));
    Header bare = story.headerOnly(story.block(tip, 7, 0, story.strangers(3)));
    story.headerOnly(story.block(second, 8));
    story.headerOnly(story.block(third, 8));
    story.settle();
    assertThat(story.node.statusOf(second.hash())).isEqualTo(BlockStatus.HEADER);
    assertThat(story.node.statusOf(third.hash())).isEqualTo(BlockStatus.WAITING);

    story.atSlot(10);
    story.atSlot(11);
    assertThat(story.node.statusOf(third.hash())).isEqualTo(BlockStatus.HEADER);
    assertThat(story.node.statusOf(bare.hash())).isEqualTo(BlockStatus.WAITING);
  }

  @Test
  void aCrowdedTreeTakesBlocksOfAnAnnouncedSetOnlyOnceItIsProven() {
    Story story = new Story(new EngineLimits(1000, 4, 4), 4);
    story.atSlot(9);
    Header tip = story.chainOn(story.genesis, 6).getLast();
    Header change = story.headerOnly(story.block(tip, 7, 0, story.strangers()));
    Header child = story.headerOnly(story.block(change, 8));
    Header grandchild = story.headerOnly(story.block(child, 9));
    assertThat(story.node.statusOf(child.hash())).isEqualTo(BlockStatus.WAITING);

    story.valid(change);
    assertThat(story.node.statusOf(grandchild.hash())).isEqualTo(BlockStatus.HEADER);
  }

  private static List<Header> executed(Story story) {
    return story.effects(Effect.Execute.class).stream().map(Effect.Execute::header).toList();
  }

  /** One member's vote has brought it in. */
  private static Header surplusBehindTheHead(Story story) {
    story.atSlot(2);
    story.chainOn(story.genesis, 2);
    Header surplus = story.headerOnly(story.block(story.genesis, 1));
    story.prevote(surplus, 0);
    return surplus;
  }
}
