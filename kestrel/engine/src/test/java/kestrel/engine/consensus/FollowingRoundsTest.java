package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

/** Wherever one node has gone, the others must be able to follow, or they never vote with it. */
class FollowingRoundsTest {
  @Test
  void theVotesThatEndARoundEndItWhereverFinalityHasMoved() {
    int ended = 0;
    for (int seed = 0; seed < 1_500; seed++) {
      if (leavesRandomRound(seed, false)) {
        ended++;
        assertThat(leavesRandomRound(seed, true)).as("seed %d", seed).isTrue();
      }
    }
    assertThat(ended).isGreaterThan(300);
  }

  @Test
  void aRoundWhosePrevotesAreSettledStillWaitsForAQuorumOfPrecommits() {
    Story story = new Story(4);
    Header block = story.nextBlock();
    story.prevote(block, 0, 1, 2);
    story.precommit(story.genesis, 0, 1);
    assertThat(story.node.position().round()).isOne();

    story.precommit(story.headerOnly(story.block(block, 9)), 2);
    assertThat(story.node.position().round()).isEqualTo(2);
  }

  @Test
  void aNodeThatAloneSawASetEndEndsItAgainAfterLosingItsChain() {
    Story story = new Story(4, 0);
    story.atSlot(1);
    ValidatorSet next = new ValidatorSet(story.set.members().subList(0, 3));
    Header change = story.valid(story.block(story.genesis, 1, 0, next));
    story.finalizeBy(change, 1, 2);
    long nextSet = story.node.position().setId();
    story.atSlot(2);
    story.valid(story.block(change, 2));
    assertThat(story.cast.getLast().ballot().position().setId()).isEqualTo(nextSet);

    story.restartWithoutChain();
    story.valid(change);

    assertThat(story.finalized()).isEqualTo(change);
    assertThat(story.node.allHeldRounds().proof().handover()).isNotNull();
  }

  @Test
  void aNodeComesBackToItsFinalBlockThoughTheSavedVotesNoLongerDecideIt() {
    Story story = new Story(4, 0);
    Header block = story.nextBlock();
    story.finalizeBy(block, 1, 2);
    story.finalizeBy(story.genesis, 1, 2, 3);
    story.finalizeBy(story.genesis, 1, 2, 3);
    story.nextBlock();
    story.at(story.node.wakeMillis());
    Position position = story.node.position();

    story.restartWithoutChain();

    assertThat(story.finalized()).isEqualTo(block);
    assertThat(story.node.position()).isEqualTo(position);
  }

  @Test
  void aVoteBelowTheSavedFinalBlockDoesNotReplaceWhatWasSaved() {
    Story story = new Story(4, 0);
    Position later = new Position(story.node.position().setId() + 1, 1);
    story.restartFromGenesis(new SavedRounds(5, later, List.of(), FinalityProof.GENESIS));
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.nextBlock();
    story.nextBlock();

    assertThat(story.cast).isNotEmpty();
    assertThat(story.effects(Effect.Persist.class)).isEmpty();
  }

  @Test
  void aSavedDeadHeaderOnAnOldBlockOutlivesALostChain() {
    Story story = new Story(4);
    Header first = story.nextBlock();
    Header dead =
        new UnsealedHeader(story.genesis.hash(), 2, Hash.ZERO, Hash.ZERO, 2, 0, null)
            .seal(Signature.fromBytes(new byte[64]));
    story.node.reload(dead);
    story.settle();

    story.finalizeBy(first, 0, 1, 2);

    assertThat(story.node.statusOf(dead.hash())).isEqualTo(BlockStatus.DEAD);
  }

  /** Three or four members vote for any blocks of a small tree, and only the last votes twice. */
  private static boolean leavesRandomRound(int seed, boolean finalizesFirst) {
    SplittableRandom random = new SplittableRandom(seed);
    Story story = new Story(4);
    story.atSlot(9);
    List<Header> tree = new ArrayList<>(List.of(story.genesis));
    for (int slot = 1; slot <= 4; slot++) {
      tree.add(story.valid(story.block(tree.get(random.nextInt(tree.size())), slot)));
    }
    List<Vote> votes = new ArrayList<>();
    for (VoteKind kind : List.of(PREVOTE, PRECOMMIT)) {
      for (int member : List.of(0, 1, 2, 3, 3)) {
        Header target = tree.get(random.nextInt(tree.size()));
        if (random.nextInt(5) > 0) {
          votes.addAll(story.votes(kind, 1, target, member));
        }
      }
    }
    if (finalizesFirst) {
      story.send(story.votes(PRECOMMIT, 2, tree.get(1 + random.nextInt(4)), 0, 1, 2));
    }
    story.send(votes);
    return story.node.position().round() > 1;
  }
}
