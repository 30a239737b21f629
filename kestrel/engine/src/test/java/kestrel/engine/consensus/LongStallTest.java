package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** F10 and B7: what a node holds and builds while finality stands still. */
class LongStallTest {
  private static final int BUDGET_BYTES = 20_000;

  @Test
  @KnownBug(value = "stall-grows-without-bound", failsWith = "the bytes of headers")
  void theHeadsChainStaysWithinTheBudget() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    story.echoFromNowOn(100);

    story.chainOn(story.genesis, 200);

    assertWithinBudget(story);
  }

  @Test
  @KnownBug(value = "made-up-headers-slow-finality", failsWith = "the bytes of headers")
  void bareHeadersThatOneMemberVotesForStayWithinTheBudget() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    story.echoFromNowOn(1000);
    List<Header> chain = new ArrayList<>(List.of(story.block(story.genesis, 1)));
    while (chain.size() < 7) {
      chain.add(story.block(chain.getLast(), story.slotWhere(0, 0, chain.getLast().slot())));
    }

    story.prevote(chain.getLast(), 0);
    chain.reversed().forEach(story::headerOnly);

    assertWithinBudget(story);
  }

  @Test
  void aMembersBodiesAboveAMissingOneAreAsFewAsThoseThatLost() {
    Story story = new Story(4);
    story.atSlot(5000);
    Header missing = story.headerOnly(story.block(story.genesis, story.slotWhere(0, 0, 0)));
    List<Header> offered = new ArrayList<>();
    for (long slot = missing.slot(); offered.size() < 400; ) {
      slot = story.slotWhere(0, 0, slot);
      offered.add(story.headerOnly(story.block(missing, slot)));
      if (story.node.wantsBody(offered.getLast().hash())) {
        story.whole(offered.getLast());
      }
    }

    offered.removeIf(block -> story.node.statusOf(block.hash()) != BlockStatus.WHOLE);
    assertThat(offered.size()).as("the bodies that are kept").isBetween(1, 3);
  }

  @Test
  void suchBodiesKeepOutNoneThatCanBeExecutedOrIsBacked() {
    Story story = new Story(4);
    story.atSlot(100);
    Header missing = story.headerOnly(story.block(story.genesis, 1));
    for (long slot = 2; slot < 10; slot++) {
      story.whole(story.block(missing, slot));
    }
    Header parent = story.headerOnly(story.block(story.genesis, 20));
    Header child = story.headerOnly(story.block(parent, 21));
    Header backed = story.headerOnly(story.block(parent, 22));
    story.prevote(backed, 1, 2);
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).containsExactly(missing, parent, backed);

    story.valid(parent);

    assertThat(story.node.missingBodies(Long.MAX_VALUE)).containsExactly(missing, child, backed);
  }

  @Test
  void aMembersRejectedBodiesAreAsFewAsThoseThatLost() {
    Story story = new Story(4);
    story.atSlot(5000);
    Header others = story.rejected(story.block(story.genesis, story.slotWhere(1, 0, 0)));
    List<Header> stored = new ArrayList<>();
    for (long slot = 0; stored.size() < 400; ) {
      slot = story.slotWhere(0, 0, slot);
      stored.add(story.rejected(story.block(story.genesis, slot)));
    }

    stored.retainAll(story.node.liveAndDeadHeaders());
    assertThat(stored.size()).as("the bodies that are kept").isLessThan(200);
    assertThat(story.node.liveAndDeadHeaders()).contains(others);
  }

  private static void assertWithinBudget(Story story) {
    assertThat(story.node.liveAndDeadHeaders().stream().mapToLong(Header::size).sum())
        .as("the bytes of headers")
        .isLessThan(4 * BUDGET_BYTES);
  }

  @Test
  void aMembersBareHeadersStayWithinTheBudgetAndDisplaceNobodyElses() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    Header honest = story.headerOnly(story.block(story.genesis, story.slotWhere(1, 0, 0)));
    story.echoFromNowOn(100);
    List<Header> bare = new ArrayList<>();
    for (long slot = story.slotWhere(0, 0, 0); slot < 2000; slot = story.slotWhere(0, 0, slot)) {
      bare.add(story.block(story.genesis, slot));
    }
    story.prevote(bare.getFirst(), 3);

    bare.forEach(story::headerOnly);

    List<Header> held = story.node.liveAndDeadHeaders();
    assertThat(held.stream().mapToLong(Header::size).sum()).isLessThan(4 * BUDGET_BYTES);
    assertThat(held).contains(honest, bare.getFirst());

    Header dropped = bare.get(1);
    assertThat(held).doesNotContain(dropped);
    story.finalizeBy(story.valid(dropped), 0, 1, 2);
    assertThat(story.finalized()).isEqualTo(dropped);
  }

  @Test
  void aBlockThatWasExecutedLateIsNotKeptOnceFinalityHasPassedIt() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(100);
    Header late = story.valid(story.block(story.genesis, 1));
    Header next = story.valid(story.block(late, 100));
    story.finalizeBy(next, 0, 1, 2);

    assertThat(Reachable.from(story.node, LiveBlock.class))
        .extracting(block -> block.header)
        .containsExactly(next);
  }

  @Test
  void aDroppedBlockThatComesAgainHoldsUpNoOther() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    Header head = story.chainOn(story.genesis, 3).getLast();
    story.echoFromNowOn(100);
    Header lost = story.valid(story.block(story.genesis, 1000));
    for (long slot = 2001; slot < 2100; slot++) {
      story.atSlot(slot);
      story.valid(story.block(story.genesis, slot));
    }
    assertThat(story.node.liveAndDeadHeaders()).doesNotContain(lost);

    story.valid(lost);
    Header next = story.valid(story.block(head, 4));

    assertThat(story.node.head()).isEqualTo(next);
  }

  @Test
  void rejectedBlocksThatAreDroppedLeaveTheDiskToo() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    story.echoFromNowOn(100);
    List<Header> stored = new ArrayList<>();
    for (long slot = 1; slot <= 100; slot++) {
      stored.add(story.rejected(story.block(story.genesis, slot)));
    }

    stored.removeAll(story.node.liveAndDeadHeaders());
    assertThat(story.effects(Effect.Forget.class))
        .flatExtracting(Effect.Forget::blocks)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(stored.stream().map(Header::id).toList());
  }

  @Test
  void aMembersValidBlocksOnLosingForksStayWithinTheBudget() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    story.chainOn(story.genesis, 3);
    story.echoFromNowOn(100);

    for (long slot = story.slotWhere(0, 0, 3); slot < 2000; slot = story.slotWhere(0, 0, slot)) {
      story.valid(story.block(story.genesis, slot));
    }

    assertThat(story.node.liveAndDeadHeaders().stream().mapToLong(Header::size).sum())
        .isLessThan(4 * BUDGET_BYTES);
  }

  @Test
  void filledBlocksThatLostLeaveTheDiskButTheHeadsChainAndWhatIsVotedForStay() {
    Story story = new Story(4);
    story.atSlot(2000);
    List<Header> chain = story.chainOn(story.genesis, 200);
    Header voted = story.valid(story.block(story.genesis, 201));
    story.prevote(voted, 3);

    List<Header> lost = new ArrayList<>();
    for (long slot = 202; slot < 500; slot++) {
      lost.add(story.valid(story.block(story.genesis, slot)));
    }

    List<Header> held = story.node.liveAndDeadHeaders();
    assertThat(held).containsAll(chain.subList(1, 201)).contains(voted).hasSizeLessThan(400);
    lost.removeAll(held);
    assertThat(story.effects(Effect.Forget.class))
        .flatExtracting(Effect.Forget::blocks)
        .containsExactlyInAnyOrderElementsOf(lost.stream().map(Header::id).toList());
  }

  @Test
  void aBareHeaderOnEachDoesNotKeepAMembersFilledBlocksThatLost() {
    Story story = new Story(4);
    story.atSlot(5000);
    story.chainOn(story.genesis, 1);

    List<Header> lost = new ArrayList<>();
    for (long slot = story.slotWhere(0, 0, 1); lost.size() < 400; ) {
      lost.add(story.valid(story.block(story.genesis, slot)));
      slot = story.slotWhere(0, 0, slot);
      story.headerOnly(story.block(lost.getLast(), slot));
      slot = story.slotWhere(0, 0, slot);
    }

    lost.retainAll(story.node.liveAndDeadHeaders());
    assertThat(lost.size()).isLessThan(200);
  }

  @Test
  void norDoHeadersOfKeysThatItHasMadeUp() {
    Story story = new Story(4);
    story.atSlot(5000);
    story.chainOn(story.genesis, 2);

    List<Header> lost = new ArrayList<>();
    for (long slot = story.slotWhere(0, 0, 2); lost.size() < 400; ) {
      lost.add(story.valid(story.block(story.genesis, slot)));
      slot = story.slotWhere(0, 0, slot);
      Header change = story.block(lost.getLast(), slot, 0, story.strangers(lost.size()));
      story.headerOnly(story.block(story.headerOnly(change), slot + 1));
      slot = story.slotWhere(0, 0, slot);
    }

    lost.retainAll(story.node.liveAndDeadHeaders());
    assertThat(lost.size()).isLessThan(200);
  }

  @Test
  void aForkWhoseTopIsTooFarToBeLiveIsKeptWhileItGrows() {
    Story story = new Story(4);
    story.atSlot(2000);
    story.chainOn(story.genesis, 300);

    Header top = story.genesis;
    for (long slot = 400; slot <= 700; slot++) {
      top = story.valid(story.block(top, slot));
    }

    assertThat(story.node.head()).isEqualTo(top);
  }

  @Test
  void aLongForkThatWillOvertakeTheHeadIsKeptWhileItIsExecuted() {
    Story story = new Story(4);
    story.atSlot(2000);
    story.chainOn(story.genesis, 300);
    List<Header> fork = new ArrayList<>(List.of(story.headerOnly(story.block(story.genesis, 400))));
    while (fork.size() <= 300) {
      fork.add(story.headerOnly(story.block(fork.getLast(), fork.getLast().slot() + 1)));
    }

    fork.forEach(story::valid);

    assertThat(story.node.head()).isEqualTo(fork.getLast());
  }

  @Test
  void noFilledBodyIsFetchedMoreThan2048AboveWhatIsDecided() {
    Story story = new Story(4);
    story.atSlot(3000);
    List<Header> chain = new ArrayList<>(List.of(story.genesis));
    while (chain.size() <= 2049) {
      chain.add(story.block(chain.getLast(), chain.size()));
      story.node.header(chain.getLast());
    }
    story.valid(chain.get(1));
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).endsWith(chain.get(2048));

    story.finalizeBy(chain.get(1), 0, 1, 2);
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).endsWith(chain.get(2049));
  }

  @Test
  void wholeBlocksAboveOneWhoseBodyNeverComesStayWithinTheBudget() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    story.echoFromNowOn(100);
    Header first = story.headerOnly(story.block(story.genesis, 1));
    for (Header tip = first; tip.number() < 100; ) {
      tip = story.whole(story.block(tip, tip.slot() + 1));
    }

    assertThat(story.node.liveAndDeadHeaders()).hasSizeLessThan(50).contains(first);
    assertThat(story.effects(Effect.Forget.class)).isNotEmpty();
  }

  @Test
  void aLongChainOfBareHeadersLosesItsTopAndKeepsWhatIsExecutedNext() {
    Story story = new Story(new EngineLimits(BUDGET_BYTES, 4, 4), 4);
    story.atSlot(2000);
    story.echoFromNowOn(100);
    Header first = story.headerOnly(story.block(story.genesis, 1));
    for (Header tip = first; tip.number() < 100; ) {
      tip = story.headerOnly(story.block(tip, tip.slot() + 1));
    }

    assertThat(story.node.liveAndDeadHeaders()).hasSizeLessThan(50).contains(first);
  }

  @Test
  void aRoundRestsOnARejectedBlockOnceAQuorumHasPrevotedIt() {
    Story story = new Story(4, 0);
    story.atSlot(story.slotWhere(1, 0, 0));
    Header bad = story.rejected(story.block(story.genesis, story.node.clock().slot()));

    story.prevote(bad, 1, 2);
    assertThat(story.node.status().restsOnRejected()).isFalse();

    story.prevote(bad, 3);
    assertThat(story.node.status().restsOnRejected()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1023, true", "1024, false"})
  void anAuthorFillsNoBlockThatIsMoreThan1024AboveF(int headNumber, boolean isFilled) {
    Story story = new Story(4, 0);
    story.slowDown(effect -> effect instanceof Effect.Build);
    story.chainOn(story.genesis, headNumber);
    story.atSlot(1050);

    story.atSlot(story.slotWhere(0, 0, 1100));
    story.beat(1, 2, 3);
    story.at(story.now + 3 * Story.T);

    assertThat(story.effects(Effect.Build.class).getLast().maxTransactions() > 0)
        .isEqualTo(isFilled);
  }
}
