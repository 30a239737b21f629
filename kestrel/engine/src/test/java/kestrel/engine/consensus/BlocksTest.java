package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Equivocation;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

class BlocksTest {
  @Test
  void theHeadIsTheHighestBlockThenTheEarliestThenTheLowestRank() {
    Story story = new Story(4);
    story.atSlot(9);
    story.valid(story.block(story.genesis, 3));
    Header backup = story.valid(story.block(story.genesis, 2, 1, null));
    assertThat(story.node.head()).isEqualTo(backup);

    Header first = story.valid(story.block(story.genesis, 2));
    assertThat(story.node.head()).isEqualTo(first);

    Header higher = story.valid(story.block(backup, 8));
    assertThat(story.node.head()).isEqualTo(higher);
  }

  @Test
  void twinsAreToldApartByHashAndLeaveEvidence() {
    Story story = new Story(4);
    story.atSlot(1);
    Header one = story.valid(story.block(story.genesis, 1));
    Header two = story.valid(story.block(story.genesis, 1));

    assertThat(story.node.head().hash())
        .isEqualTo(Collections.min(List.of(one.hash(), two.hash())));
    Key author = AuthorSchedule.authors(story.genesis, story.set, story.genesis, 1).getFirst();
    assertThat(story.effects(Effect.Equivocated.class))
        .containsExactly(new Effect.Equivocated(new Equivocation.DoubleBlock(author, one, two)));
  }

  @Test
  void keysThatOnlyAnUnexecutedBlockAnnouncesLeaveNoEvidence() {
    Story story = new Story(4);
    story.atSlot(2);
    Header change = story.headerOnly(story.block(story.genesis, 1, 0, story.strangers()));
    story.headerOnly(story.block(change, 2));
    story.headerOnly(story.block(change, 2));

    assertThat(story.node.status().tips()).hasSize(2);
    assertThat(story.effects(Effect.Equivocated.class)).isEmpty();
  }

  @Test
  void anEarlyBlockIsValidButNotTheHeadUntilItsWindow() {
    Story story = new Story(4);
    story.atSlot(1);
    Header early = story.valid(story.block(story.genesis, 1, 1, null));
    assertThat(story.node.statusOf(early.hash())).isEqualTo(BlockStatus.VALID);
    assertThat(story.node.head()).isEqualTo(story.genesis);
    assertThat(story.node.wakeMillis()).isEqualTo(story.now + Story.SLOT / 6);

    story.at(story.node.wakeMillis());
    assertThat(story.node.head()).isEqualTo(early);
  }

  @Test
  void aBackupGoesFirstIfTheAuthorBeforeItDidNotVoteInTheLastSlot() {
    for (boolean firstVoted : List.of(true, false)) {
      Story story = new Story(4);
      long slot = story.slotWhere(3, 0, 1);
      story.atSlot(slot - 1);
      story.prevote(story.genesis, firstVoted ? new int[] {0, 1, 2, 3} : new int[] {0, 1, 2});
      story.atSlot(slot);
      Header backup = story.valid(story.block(story.genesis, slot, 1, null));

      assertThat(story.node.head()).isEqualTo(firstVoted ? story.genesis : backup);
    }
  }

  @Test
  void orIfItHasJustRestartedAndSoMayNotSealYet() {
    for (int slotsAgo : List.of(7, 8)) {
      Story story = new Story(4);
      long slot = story.slotWhere(3, 0, 10);
      story.atSlot(slot - slotsAgo);
      Beat silent =
          new Beat(
              story.node.position(),
              slot - slotsAgo,
              story.genesis.hash(),
              Challenge.NONE,
              Beat.Standing.SILENT);
      story.node.heartbeats(List.of(story.heartbeat(story.set.member(3), silent)));
      story.atSlot(slot - 1);
      story.prevote(story.genesis, 0, 1, 2, 3);
      story.atSlot(slot);
      Header backup = story.valid(story.block(story.genesis, slot, 1, null));

      assertThat(story.node.head()).isEqualTo(slotsAgo == 7 ? backup : story.genesis);
    }
  }

  @Test
  void anOrphanAsksForItsParentAndThenForTheBody() {
    Story story = new Story(4);
    story.atSlot(2);
    Header parent = story.block(story.genesis, 1);
    Header orphan = story.valid(story.block(parent, 2));
    assertThat(story.node.missingHeaders()).containsExactly(parent.id());

    story.headerOnly(parent);
    assertThat(story.node.missingHeaders()).isEmpty();
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).containsExactly(parent);

    story.valid(parent);
    assertThat(story.node.head()).isEqualTo(orphan);
  }

  @Test
  void aBackupIsSilencedByAWholeBlockButNotByABareHeader() {
    for (boolean hasBody : List.of(true, false)) {
      Story story = new Story(4, 0);
      long slot = story.slotWhere(0, 1, 0);
      story.atSlot(slot);
      Header first = story.headerOnly(story.block(story.genesis, slot));
      if (hasBody) {
        story.whole(first);
      }
      long dueMillis = Story.PARAMS.windowMillis(slot, 2) + Story.PARAMS.widthMillis() / 2;
      story.at(dueMillis - 1);
      assertThat(story.sealed).isEmpty();
      story.at(dueMillis);

      assertThat(story.sealed).hasSize(hasBody ? 0 : 1);
    }
  }

  @Test
  void aBlockThatWasOvertakenWhileItWasBuiltIsNotSealed() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    long slot = story.slotWhere(0, 1, 0);
    story.at(Story.PARAMS.windowMillis(slot, 1));
    story.valid(story.block(story.genesis, slot));
    story.finishOne();

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aBuildThatGaveNoBlockIsNotTriedAgain() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(story.slotWhere(0, 0, 0));
    story.node.buildFailed();
    story.settle();

    assertThat(story.effects(Effect.Build.class)).hasSize(1);
  }

  @Test
  void anAuthorsFloodWaitsUntilAVoteOrAChildNeedsIt() {
    Story story = new Story(4);
    story.atSlot(2);
    List<Header> flood =
        Stream.generate(() -> story.valid(story.block(story.genesis, 1))).limit(9).toList();
    assertThat(story.node.status().tips()).hasSize(EngineLimits.NODE.blocksPerAuthor());

    story.prevote(flood.get(7), 1);
    assertThat(story.node.statusOf(flood.get(7).hash())).isEqualTo(BlockStatus.VALID);

    Header child = story.valid(story.block(flood.get(8), 2));
    assertThat(story.node.head()).isEqualTo(child);
    assertThat(story.node.statusOf(flood.get(6).hash())).isEqualTo(BlockStatus.WAITING);
  }

  @Test
  void waitingHeadersStayWithinTheirBudgetAndThoseThatVotesNeedGoLast() {
    Story story = new Story(new EngineLimits(4000, 4, 4), 4);
    Header absent = story.block(story.genesis, 1);
    Header needed = story.headerOnly(story.block(absent, 2));
    story.prevote(needed, 1);
    List<Header> flood =
        Stream.generate(() -> story.headerOnly(story.block(absent, 3))).limit(200).toList();

    assertThat(story.node.findHeader(needed.hash())).isNotNull();
    assertThat(flood)
        .filteredOn(h -> story.node.findHeader(h.hash()) != null)
        .hasSizeBetween(1, 20);
    assertThat(story.node.missingHeaders()).containsExactly(absent.id());
  }

  @Test
  void anEarlyChildBringsInNoSurplusRivalUntilItsWindow() {
    Story story = new Story(4);
    story.atSlot(1);
    Header surplus =
        Stream.generate(() -> story.valid(story.block(story.genesis, 1)))
            .limit(5)
            .toList()
            .getLast();
    Header child = story.valid(story.block(surplus, 50));
    assertThat(story.node.statusOf(surplus.hash())).isEqualTo(BlockStatus.WAITING);

    story.atSlot(50);
    assertThat(story.node.head()).isEqualTo(child);
  }

  @Test
  void aVoteOfAFarRoundBringsInNoSurplusRivalUntilAnHonestMemberIsThere() {
    Story story = new Story(4);
    story.atSlot(1);
    Header surplus =
        Stream.generate(() -> story.valid(story.block(story.genesis, 1)))
            .limit(5)
            .toList()
            .getLast();
    story.send(story.votes(VoteKind.PREVOTE, 9, surplus, 1));
    assertThat(story.node.statusOf(surplus.hash())).isEqualTo(BlockStatus.WAITING);

    story.send(story.votes(VoteKind.PREVOTE, 9, story.genesis, 2));
    assertThat(story.node.statusOf(surplus.hash())).isEqualTo(BlockStatus.VALID);
  }

  @Test
  void bodiesOfTheFutureAreWantedOnlyAsFarAsAnHonestMemberBacksThem() {
    Story story = new Story(4);
    story.atSlot(1);
    Header first = story.headerOnly(story.block(story.genesis, 50));
    Header second = story.headerOnly(story.block(first, 51));
    story.prevote(second, 1);
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).isEmpty();

    story.prevote(first, 2);
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).containsExactly(first);
  }

  @Test
  void headersOfTheFutureAreBoundedInBytes() {
    Story story = new Story(new EngineLimits(4000, 4, 4), 4);
    story.atSlot(1);
    for (int slot = 50; slot < 250; slot++) {
      story.headerOnly(story.block(story.genesis, slot));
    }
    assertThat(story.node.status().tips()).hasSizeBetween(1, 20);

    Header timely = story.valid(story.block(story.genesis, 1));
    assertThat(story.node.head()).isEqualTo(timely);
  }

  @Test
  void aNodeThatHearsNoVotesTakesEveryWindowToBeOpen() {
    Story story = new Story(4);
    story.node.followVotes(false);
    story.atSlot(1);

    Header backup = story.valid(story.block(story.genesis, 1, 1, null));

    assertThat(story.node.head()).isEqualTo(backup);
  }

  @Test
  void aNodeThatBeginsToFollowVotesClosesNoWindowUntilTheNextSlot() {
    Story story = new Story(4);
    story.node.followVotes(false);
    story.atSlot(1);
    Header backup = story.valid(story.block(story.genesis, 1, 1, null));

    story.node.followVotes(true);
    story.atSlot(1);
    assertThat(story.node.head()).isEqualTo(backup);

    story.atSlot(2);
    story.valid(story.block(backup, 2, 1, null));
    assertThat(story.node.head()).isEqualTo(backup);
  }

  @Test
  void whatIsDroppedAroundConsensusIsToldToTheSameListener() {
    Story story = new Story(4);

    story.node.dropped(Drop.VOTE_SURPLUS, "a vote");

    assertThat(story.drops).containsExactly(Drop.VOTE_SURPLUS);
  }
}
