package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Heartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwinsTest {
  @Test
  void timeSpentRestingInArrearsDoesNotCountAsListening() {
    Story story = new Story(4, 0);
    story.restart();
    story.nextBlock();
    story.beat(1, 2, 3);

    story.node.restInArrears(true);
    story.at(story.now + 2 * Story.T);
    story.node.restInArrears(false);
    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.cast).isEmpty();

    story.at(story.now + 1);
    assertThat(story.cast).isNotEmpty();
  }

  @Test
  void aKeyThatVotesElsewhereIsNotUsedHere() {
    Story story = new Story(4, 0);
    story.restart();

    for (int slot = 0; slot < 30; slot++) {
      story.prevote(story.finalized(), 0);
      story.finalizeNextSlot();
    }

    assertThat(story.cast).isEmpty();
    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aKeyResumesOnlyOnceATwinCouldHaveAnswered() {
    Story story = new Story(4, 0);
    story.restart();
    story.nextBlock();
    story.beat(1, 2, 3);

    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.cast).isEmpty();
    assertThat(story.node.wakeMillis()).isEqualTo(story.now + 1);

    story.at(story.now + 1);
    assertThat(story.cast).isNotEmpty();
  }

  /** A twin whose clock is behind is heard only by its answers, which a later heartbeat hides. */
  @ParameterizedTest
  @ValueSource(longs = {Story.T, 2 * Story.SLOT})
  void aKeyDoesNotHideItsTwinsAnswerBehindItsOwnNextHeartbeat(long gossipMillis) {
    var timings = new ChainParams.Timings(gossipMillis, Story.T, Story.SLOT);
    Story story = new Story(EngineLimits.NODE, timings, 4, 0);
    long shownMillis = Story.PARAMS.slotStartMillis(8) - gossipMillis;
    story.now = shownMillis;
    story.restart();
    long shownSlot = story.beats.getLast().beat().slot();
    story.now = Story.PARAMS.slotStartMillis(8);
    story.valid(story.block(story.genesis, 8));
    story.beat(1, 2, 3);

    story.at(shownMillis + 3 * gossipMillis / 2);
    story.beatIn(shownSlot, 0);
    story.at(shownMillis + 2 * gossipMillis);

    assertThat(story.cast).isEmpty();
  }

  @Test
  void ofTwoCopiesThatStartInAStallJustOneGoesOn() {
    Original original = new Original();
    Story copy = original.startAnother(Original.Disk.COPY);
    original.restart();
    original.story.cast.clear();

    Story.beside(original.story, copy, 14, 1, 2);

    assertJustOneSigns(original.story, copy);
  }

  @Test
  @KnownBug(value = "twin-heard-too-late", failsWith = "both have voted")
  void norDoBothGoOnIfEachHearsTheOthersButNotItsTwin() {
    Original original = new Original();
    Story copy = original.startAnother(Original.Disk.COPY);
    original.restart();
    original.story.cast.clear();

    original.story.idle(14, 1, 2);
    copy.idle(14, 1, 2);

    assertThat(!original.story.cast.isEmpty() && !copy.cast.isEmpty())
        .as("both have voted")
        .isFalse();
  }

  @Test
  void aCopyThatStartsInAStallLeavesTheKeyToTheProcessThatItHears() {
    Original original = new Original();
    Story copy = original.startAnother(Original.Disk.COPY);

    Story.beside(original.story, copy, 30, 1, 2);

    assertJustOneSigns(original.story, copy);
  }

  @Test
  void ofTwinsThatWaitedForTheSameSeatJustOneTakesIt() {
    Story first = new Story(4, 0);
    Header out = first.changeSet(new ValidatorSet(first.set.members().subList(1, 4)));
    Story second = first.secondMachine(first.logOf(0));
    second.finalizeBy(second.valid(out), 1, 2, 3);
    first.cast.clear();
    first.sealed.clear();

    for (int slot = 0; slot < 30; slot++) {
      Header block = slot == 3 ? second.changeSet(second.set) : second.finalizeNextSlot();
      first.at(second.now);
      first.finalizeBy(first.valid(block), 1, 2, 3);
    }

    assertJustOneSigns(first, second);
  }

  @Test
  void aKeyAtWorkAnswersTheHeartbeatOfATwin() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.beats.clear();
    story.beat(0);

    assertThat(story.beats).hasSize(1);
    assertThat(story.isVoting()).isTrue();
  }

  @Test
  void aTwinWhoseClockIsASecondAheadIsAnsweredInItsOwnSlot() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    long next = story.node.clock().slot() + 1;
    story.at(Story.PARAMS.slotStartMillis(next) - 1000);
    story.beats.clear();
    story.beatIn(next, 0);

    assertThat(story.beats).extracting(each -> each.beat().slot()).containsExactly(next);
  }

  @Test
  void aFoldFromASlotsLastMomentsWaitsForTheNextSlot() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    long next = story.node.clock().slot() + 1;
    story.at(Story.PARAMS.slotStartMillis(next) - 15);
    story.beats.clear();

    story.node.carry(new Challenge(5, 5));
    story.settle();
    story.atSlot(next);

    assertThat(story.beats).extracting(each -> each.beat().slot()).containsExactly(next);
  }

  @Test
  void theHeartbeatsOfMembersThatStayOutlastAChangeOfSet() {
    Story story = new Story(4, 0);
    story.atSlot(story.slotWhere(1, 0, 0) - 1);
    story.beat(0, 1);
    story.changeSet(new ValidatorSet(story.set.members().subList(1, 4)));
    assertThat(story.node.heldHeartbeats())
        .extracting(Heartbeat::member)
        .containsExactly(story.set.member(1));
  }

  @Test
  void onlyTheLowestMemberKeyCarriesAFold() {
    Challenge fold = new Challenge(9, 9);
    assertThat(new Story(4).node.carry(fold)).isFalse();

    Story story = new Story(4, 0, 1);
    story.slowDown(Effect.Build.class::isInstance);
    story.finalizeBy(story.nextBlock(), 2, 3);
    story.atSlot(story.node.head().slot() + 1);
    Key lowest = story.node.keyStates().getFirst().key();
    story.beat(story.set.indexOf(lowest));
    story.beats.clear();
    assertThat(story.node.carry(fold)).isTrue();
    story.settle();
    assertThat(story.beats).as("it has beaten in this slot").isEmpty();

    story.at(story.now + Story.SLOT);
    assertThat(story.beats)
        .filteredOn(heartbeat -> heartbeat.beat().challenge().equals(fold))
        .map(Heartbeat::member)
        .containsExactly(lowest);
  }

  @Test
  void inAStallAKeySealsOnlyOnceATwinCouldHaveAnswered() {
    Story story = new Story(4, 0);
    story.restart();
    story.atSlot(story.ownSlotAfterWait());
    story.beat(1, 2);
    story.at(story.now + 2 * Story.T - 1);

    story.beat(0);
    story.at(story.now + Story.T);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aTwinIsNotForgottenWhenTheKeysOwnNextHeartbeatDropsItsLast() {
    Story story = new Story(4, 0);
    story.restart();
    long slot = story.slotWhere(0, 0, Story.LEASE_SLOTS + 1);
    story.atSlot(slot - 1);
    story.beat(0, 1, 2);

    story.at(Story.PARAMS.slotStartMillis(slot) + 5 * Story.T);

    assertThat(story.beats.getLast().beat().slot()).isEqualTo(slot);
    assertThat(story.sealed).isEmpty();
  }

  /** Both have beaten in that slot, so neither shows itself again before the next. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhenTheKeyLeavesTheSetAndJoinsItAgain(boolean hasTwin) {
    Story story = new Story(4, 0);
    ValidatorSet others = new ValidatorSet(story.set.members().subList(1, 4));
    Header out = story.block(story.genesis, story.slotWhere(1, 0, 0), 0, others);
    Header back = story.block(out, out.slot() + 1, 0, story.set);
    long slot = story.slotWhere(0, 0, back.slot() + Story.LEASE_SLOTS + 1);
    story.now = Story.PARAMS.slotStartMillis(slot - 1);
    story.restart();
    story.beat(1, 2, 3);
    if (hasTwin) {
      story.beat(0);
    }
    story.finalizeBy(story.valid(out), 1, 2, 3);
    story.finalizeBy(story.valid(back), 1, 2, 3);

    story.atSlot(slot);
    story.idle(1, 1, 2, 3);

    assertThat(story.sealed.isEmpty()).isEqualTo(hasTwin);
  }

  @Test
  void ofTwinsThatAreLaunchedTogetherJustOneSigns() {
    Story one = Story.launched(1, -1);
    Story other = Story.launched(2, -1);

    Story.beside(one, other, 10, 1, 2);

    assertJustOneSigns(one, other);
  }

  /** A pair's node can miss slot 0, and then first beats for slot 1. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaunchedKeyHeedsATwinThatIsFirstHeardInSlotOne(boolean hasTwin) {
    Story story = Story.launched(1, -1);
    story.atSlot(0);
    story.at(Story.PARAMS.slotStartMillis(1) - 750);
    if (hasTwin) {
      story.beatIn(1, 0);
    }

    story.idle(1);

    assertThat(story.sealed.isEmpty()).isEqualTo(hasTwin);
  }

  @Test
  void aKeyOfASetThatHasYetToTakeOverCallsAndThenSeals() {
    Story story = incomingInAStall();

    story.idle(30, 1, 2, 3);

    assertThat(story.beats).hasSizeGreaterThan(20);
    assertThat(story.sealed).isNotEmpty();
  }

  @Test
  void itSealsNothingUntilItsFirstCallCouldHaveBeenAnswered() {
    Story story = incomingInAStall();
    long firstCall = story.node.clock().slot();

    story.idle(4, 1, 2, 3);

    assertThat(story.sealed).isNotEmpty().allMatch(own -> own.slot() >= firstCall + 2);
  }

  @Test
  void norWhileItHearsATwin() {
    Story story = incomingInAStall();

    story.idle(30, 0, 1, 2, 3);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void itStillHeedsATwinOnceItHasSealed() {
    Story story = incomingInAStall();
    story.idle(30, 1, 2, 3);
    story.sealed.clear();

    story.idle(30, 0, 1, 2, 3);

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aCallCountsInNoQuorum() {
    Story story = incomingInAStall();

    story.idle(30, 1, 2);

    assertThat(story.node.heldCalls()).isNotEmpty();
    assertThat(story.sealed).isEmpty();
  }

  /** Member 0 has left the set, an old head announces one with it, and its node has restarted. */
  private static Story incomingInAStall() {
    Story story = new Story(4, 0);
    story.changeSet(new ValidatorSet(story.set.members().subList(1, 4)));
    Header back = story.block(story.finalized(), story.finalized().slot() + 1, 0, story.set);
    story.now = Story.PARAMS.slotStartMillis(back.slot() + 10);
    story.restart();
    story.valid(back);
    story.sealed.clear();
    story.beats.clear();
    return story;
  }

  private static void assertJustOneSigns(Story one, Story other) {
    Story idle = one.sealed.isEmpty() ? one : other;
    Story busy = one.sealed.isEmpty() ? other : one;
    assertThat(idle.sealed).isEmpty();
    assertThat(idle.cast).isEmpty();
    assertThat(busy.sealed).isNotEmpty();
    assertThat(busy.cast).isNotEmpty();
  }
}
