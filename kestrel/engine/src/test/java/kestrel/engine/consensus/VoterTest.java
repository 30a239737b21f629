package kestrel.engine.consensus;

import static java.util.Objects.requireNonNull;
import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static kestrel.protocol.vote.VoteKind.PROPOSAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.engine.api.VoteCause;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * F5, F9 and B7: what member 0 will not sign. Its own builds never end unless a test says so. The
 * first round has the ghost a2, on this tree:
 *
 * <pre>
 * genesis - a1 - a2
 *              - d2 - d3
 *         - b1 - b2 - b3 - b4
 *         - c1
 * </pre>
 */
class VoterTest {
  private final Story story = new Story(4, 0);
  private final Map<String, Header> blocks = new HashMap<>(Map.of("genesis", story.genesis));

  @ParameterizedTest
  @CsvSource({
    "genesis, a1, none, d3",
    "genesis, a2, none, a2",
    "genesis, c1, none, b4",
    "genesis, a1, a1, b4",
    "a2, a1, none, a2"
  })
  void aProposalIsFollowedOnlyIfItIsEligibleAndBetweenTheLastEstimateAndGhost(
      String estimate, String proposed, String banned, String prevoted) {
    growTree();
    story.parts.tree().ban(banned.equals("none") ? Set.of() : Set.of(block(banned).hash()));

    story.send(story.votes(PROPOSAL, 2, block(proposed), 2));
    endFirstRoundWith(estimate);
    story.at(story.now + 2 * Story.T);

    assertThat(ownOfSecondRound(PREVOTE)).containsExactly(block(prevoted).id());
  }

  @ParameterizedTest
  @CsvSource({"a2, none, true", "b4, none, false", "a2, a2, false"})
  void aGhostIsPrecommittedOnlyIfItIsEligibleAndKeepsTheLastEstimate(
      String ghost, String banned, boolean precommits) {
    growTree();
    endFirstRoundWith("a2");
    story.at(story.now + 2 * Story.T);
    story.parts.tree().ban(banned.equals("none") ? Set.of() : Set.of(block(banned).hash()));

    story.prevote(block(ghost), 1, 2, 3);
    story.at(story.now + 4 * Story.T);

    assertThat(ownOfSecondRound(PRECOMMIT)).hasSize(precommits ? 1 : 0);
  }

  enum Meanwhile {
    NOTHING,
    THE_SLOT_ENDS,
    ITS_PARENT_LOSES,
    A_TWIN_VOTES,
    A_WRITE_FAILS
  }

  @ParameterizedTest
  @EnumSource
  void aBlockIsSealedOnlyIfNothingHasChangedWhileItWasBuilt(Meanwhile meanwhile) {
    story.slowDown(Effect.Build.class::isInstance);
    long first = story.slotWhere(0, 2, 0); // Neither of the two blocks is its own.
    story.now = Story.PARAMS.slotStartMillis(first);
    story.valid(story.block(story.genesis, first));
    Header rival = story.valid(story.block(story.genesis, first, 1, null));
    long slot = story.slotWhere(0, 0, first);
    story.atSlot(slot);
    story.beat(1, 2, 3);

    switch (meanwhile) {
      case NOTHING -> {}
      case THE_SLOT_ENDS -> story.atSlot(story.slotWhere(0, 0, slot));
      case ITS_PARENT_LOSES -> story.precommit(rival, 1, 2, 3);
      case A_TWIN_VOTES -> story.prevote(rival, 0);
      case A_WRITE_FAILS -> story.node.signingFailed();
    }
    story.finishOne();

    assertThat(story.sealed).hasSize(meanwhile == Meanwhile.NOTHING ? 1 : 0);
  }

  @Test
  void aBlockOfAnotherParentSlotOrRankThanWasAskedForIsAFault() {
    story.slowDown(Effect.Build.class::isInstance);
    long slot = story.slotWhere(0, 0, 0);
    story.atSlot(slot);
    Hash parent = story.genesis.hash();

    for (UnsealedHeader built :
        List.of(
            new UnsealedHeader(Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, slot, 0, null),
            new UnsealedHeader(parent, 1, Hash.ZERO, Hash.ZERO, slot + 1, 0, null),
            new UnsealedHeader(parent, 1, Hash.ZERO, Hash.ZERO, slot, 1, null))) {
      assertThatThrownBy(() -> story.node.built(built)).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void afterAFailedWriteNoKeyVotesOrAuthorsThoughAQuorumAgreesOnTheTime() {
    story.slowDown(Effect.Sign.class::isInstance);
    story.nextBlock();
    story.node.signingFailed();
    story.effects.clear();

    story.atSlot(story.slotWhere(0, 0, story.node.head().slot()));
    story.beat(1, 2, 3);

    assertThat(story.effects).isEmpty();
    assertThat(story.isVoting()).isFalse();
  }

  @Test
  void aKeyOutsideTheSetCastsNoVote() {
    story.nextBlock();
    long slot = story.slotWhere(1, 0, story.node.head().slot());
    story.now = Story.PARAMS.slotStartMillis(slot);
    story.finalizeBy(
        story.valid(story.block(story.node.head(), slot, 0, story.strangers())), 1, 2, 3);
    story.cast.clear();

    story.valid(story.block(story.node.head(), slot + 1));
    story.atSlot(slot + 3);

    assertThat(story.cast).isEmpty();
  }

  @Test
  void aKeyThatStaysInTheSetVotesAtOnceAfterAChange() {
    long slot = story.slotWhere(1, 0, 0);
    story.now = Story.PARAMS.slotStartMillis(slot);
    story.finalizeBy(story.valid(story.block(story.genesis, slot, 0, story.set)), 1, 2, 3);

    Header next = story.nextBlock();

    assertThat(story.own(PREVOTE)).endsWith(next.id());
  }

  enum Before {
    NOTHING,
    IT_HAS_PREVOTED,
    THE_ESTIMATE_IS_BANNED
  }

  @ParameterizedTest
  @EnumSource
  void aPrimaryProposesOnlyAnEligibleEstimateAndOnlyBeforeItPrevotes(Before before) {
    story.slowDown(Effect.Build.class::isInstance);
    story.finalizeBy(story.genesis, 1, 2, 3);
    story.finalizeBy(story.genesis, 1, 2, 3);
    story.parts.votes().enterRound(8);
    Header block = story.nextBlock();
    story.beat(1, 2, 3); // They too have skipped to this round.
    switch (before) {
      case NOTHING -> {}
      case IT_HAS_PREVOTED -> story.at(story.now + 2 * Story.T);
      case THE_ESTIMATE_IS_BANNED -> story.parts.tree().ban(Set.of(block.hash()));
    }

    story.send(story.votes(PREVOTE, 7, block, 1, 2, 3));

    assertThat(story.own(PROPOSAL)).hasSize(before == Before.NOTHING ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"1, SPLIT", "2, TIMER"})
  void aSplitHastensThePrecommitOnlyWhileFinalityAdvances(int round, VoteCause cause) {
    story.slowDown(Effect.Build.class::isInstance);
    if (round == 2) {
      story.finalizeBy(story.genesis, 1, 2, 3);
    }
    Header block = story.nextBlock();
    story.prevote(block, 1);
    story.prevote(story.nextBlock(), 2);
    story.at(story.now + 4 * Story.T);

    assertThat(story.own(PRECOMMIT)).endsWith(block.id());
    assertThat(story.causes).endsWith(cause);
  }

  @Test
  void aBlockThatComesJustAfterItsBackupsCostsNoTimer() {
    story.slowDown(Effect.Build.class::isInstance);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    Header parent = story.finalized();
    long slot = story.slotWhere(1, 0, parent.slot());
    story.at(Story.PARAMS.windowMillis(slot, 1));
    Header backups = story.valid(story.block(parent, slot, 1, null));
    assertThat(ownOfSecondRound(PREVOTE)).containsExactly(backups.id());

    story.prevote(story.valid(story.block(parent, slot)), 2, 3);
    story.at(story.now + Story.T);

    assertThat(ownOfSecondRound(PRECOMMIT)).as("its precommits").isNotEmpty();
  }

  @Test
  @KnownBug(value = "starved-node-votes-in-turns", failsWith = "its prevotes in arrears")
  void aKeyVotesThoughItsNodeIsInArrears() {
    story.slowDown(Effect.Build.class::isInstance);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    assertThat(story.own(PREVOTE)).isNotEmpty();

    story.node.restInArrears(true);
    story.nextBlock();

    assertThat(ownOfSecondRound(PREVOTE)).as("its prevotes in arrears").isNotEmpty();
  }

  @Test
  void aRoundThatIsCompletableGetsThePrecommitAtOnce() {
    Header block = story.nextBlock();
    story.nextBlock();
    story.node.votes(story.votes(PRECOMMIT, 1, story.genesis, 1, 2, 3));

    story.prevote(block, 1, 2);

    assertThat(story.causes).startsWith(VoteCause.NEW_BLOCK, VoteCause.COMPLETABLE);
  }

  @Test
  void aProposalIsIgnoredIfTheLastRoundHasNoGhost() {
    story.slowDown(Effect.Build.class::isInstance);
    story.parts.votes().enterRound(2);
    long slot = story.slotWhere(1, 0, 0);
    story.now = Story.PARAMS.windowMillis(slot, 1);
    Header worse = story.whole(story.block(story.genesis, slot, 1, null));
    story.send(story.votes(PROPOSAL, 2, worse, 2));
    Header best = story.whole(story.block(story.genesis, slot));
    story.beat(1, 2, 3); // They too have skipped to this round.

    story.node.executed(worse.hash(), true);
    story.valid(best);

    assertThat(ownOfSecondRound(PREVOTE)).containsExactly(best.id());
  }

  private void growTree() {
    story.slowDown(Effect.Build.class::isInstance);
    story.now = Story.PARAMS.slotStartMillis(20);
    for (String link :
        "genesis:a1 a1:a2 a1:d2 d2:d3 genesis:b1 b1:b2 b2:b3 b3:b4 genesis:c1".split(" ", -1)) {
      String[] names = link.split(":", -1);
      long slot = story.slotWhere(1 + blocks.size() % 3, 0, block(names[0]).slot());
      story.now = Math.max(story.now, Story.PARAMS.slotStartMillis(slot));
      blocks.put(names[1], story.valid(story.block(block(names[0]), slot)));
    }
  }

  private void endFirstRoundWith(String estimate) {
    story.beat(1, 2, 3); // Or so late an end would have it listen first (S6.2).
    story.prevote(block("a2"), 1, 2, 3);
    List<Vote> precommits = new ArrayList<>(story.votes(PRECOMMIT, 1, block(estimate), 1));
    precommits.addAll(story.votes(PRECOMMIT, 1, story.genesis, 2, 3));
    story.send(precommits);
    assertThat(story.node.position().round()).isEqualTo(2);
  }

  private List<BlockId> ownOfSecondRound(VoteKind kind) {
    return story.cast.stream()
        .map(Vote::ballot)
        .filter(ballot -> ballot.kind() == kind && ballot.position().round() == 2)
        .map(Ballot::target)
        .toList();
  }

  private Header block(String name) {
    return requireNonNull(blocks.get(name));
  }
}
