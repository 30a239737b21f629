package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The lines of S4 and S5 that claims hide in a single node. They alone stop a key whose signer
 * offers no claims (S18).
 */
class WithoutClaimsTest {
  private static final int LEASE_SLOTS = 16;

  private final Story story = new Story(4);

  @Test
  void aKeyThatIsCutOffDraftsOnlyWithinItsLease() {
    start();
    rejoin();

    idle(60);

    assertThat(draftedSlots()).isNotEmpty().allMatch(this::isInLease);
  }

  @Test
  void soDoesALedKeyThoughMoreThanAThirdBackIt() {
    start();
    story.finalizeBy(story.valid(story.block(story.genesis, story.slotWhere(1, 0, 600))), 1, 2, 3);
    assertThat(story.node.clock().isLed()).isTrue();

    idle(60, 1, 2);

    assertThat(draftedSlots()).isNotEmpty().allMatch(this::isInLease);
  }

  @Test
  void andAKeyThatHasResumedWhileFIsGenesis() {
    start();
    story.nextBlock();
    idle(2, 1, 2, 3);
    assertThat(story.isVoting()).isTrue();

    idle(60, 1, 2);

    assertThat(draftedSlots()).isNotEmpty().allMatch(slot -> slot <= LEASE_SLOTS);
  }

  @Test
  void andOneWhoseSideHasPrevotedAChangeBlock() {
    start();
    rejoin();
    long slot = story.slotWhere(1, 0, story.node.clock().slot());
    story.atSlot(slot);
    story.prevote(story.valid(story.block(story.finalized(), slot, 0, story.set)), 1, 2, 3);

    idle(60, 1, 2);

    assertThat(draftedSlots()).isNotEmpty().allMatch(this::isInLease);
  }

  @Test
  void aKeyWithAnUntrustedLogDraftsNothing() {
    start();
    Keys.Trust lost = new Keys.Trust(story.set.member(0), false);
    story.fromSigner(new Keys(story.genesis.hash(), new Challenge(4, 5), List.of(lost)));

    idle(60, 1, 2, 3);

    assertThat(draftedSlots()).isEmpty();
  }

  @Test
  void aSilentKeyThatHasListenedNeedsAQuorum() {
    start();
    story.nextBlock();
    idle(12);
    assertThat(draftedSlots()).isEmpty();

    idle(4, 1, 2, 3);

    assertThat(draftedSlots()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void aRestartedKeyDraftsNothingWhileAnHonestMemberIsInALaterRound(long round, boolean drafts) {
    start();

    hearMembersAt(new Position(story.node.position().setId(), round));

    assertThat(draftedSlots().isEmpty()).isNotEqualTo(drafts);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void norAnAuthorOfAWaitingSetWhileOneIsInALaterSet(long setsAhead, boolean drafts) {
    Header change = story.block(story.genesis, story.slotWhere(1, 0, 0), 0, story.set);
    start();
    story.atSlot(change.slot() + LEASE_SLOTS + 1);
    story.valid(change);

    hearMembersAt(new Position(story.node.position().setId() + setsAhead, 1000));

    assertThat(draftedSlots().isEmpty()).isNotEqualTo(drafts);
  }

  @Test
  void aKeyStaysSilentUntilItsNodeIsPastTheFreshMark() {
    start();
    Header fresh = story.nextBlock();
    story.send(story.votes(PRECOMMIT, 3, fresh, 1, 2, 3));
    assertThat(story.finalized()).isEqualTo(fresh);
    assertThat(story.isVoting()).isFalse();

    story.send(story.votes(PREVOTE, 3, fresh, 1, 2, 3));

    assertThat(story.isVoting()).isTrue();
  }

  private void start() {
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(0);
    story.restartBehindSigner(0);
    story.fromSigner(new Pair(Partner.PRESENT, true, List.of(), ""));
  }

  private void rejoin() {
    story.finalizeNextSlot();
    story.finalizeNextSlot();
    assertThat(story.isVoting()).isTrue();
  }

  private void hearMembersAt(Position position) {
    long slot = story.slotWhere(0, 0, story.node.clock().slot());
    story.atSlot(slot);
    Beat beat =
        new Beat(position, slot, story.node.head().hash(), Challenge.NONE, Beat.Standing.VOTING);
    for (int other = 1; other <= 3; other++) {
      story.node.heartbeats(List.of(story.heartbeat(story.set.member(other), beat)));
    }
    story.settle();
    story.at(story.now + 5 * Story.T);
  }

  private void idle(int slots, int... beating) {
    for (int step = 0; step < 6 * slots; step++) {
      story.node.buildFailed(); // Or it would ask for no other.
      story.at(story.now + Story.T);
      story.beat(beating);
    }
  }

  private boolean isInLease(long slot) {
    return slot < story.finalized().slot() + LEASE_SLOTS;
  }

  private List<Long> draftedSlots() {
    return story.effects(Effect.Build.class).stream().map(Effect.Build::slot).toList();
  }
}
