package kestrel.engine.consensus;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.engine.api.Effect;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S4, S5 and S13 to S15, as one process sees them. */
class ClaimsTest {
  private final Story story = new Story(4, 0);

  @Test
  void aMemberDrawsOnlyOnceItCouldHaveHeardItsKeyAtWork() {
    story.restartUnheard();
    story.atSlot(3);
    story.beat(1);
    story.atSlot(4);
    assertThat(story.keyState().claim()).isNull();

    story.beat(2);
    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.keyState().claim()).isNull();
    assertThat(story.node.wakeMillis()).isEqualTo(story.now + 1);

    story.at(story.now + 1);
    assertThat(story.logOf(0).term().later()).containsExactly(claim());
  }

  /** The next run would take a claim that its log lacks for another process's. */
  @Test
  void aClaimIsSentOnlyOnceItIsLogged() {
    story.restart();
    story.slowDown(Effect.Sign.class::isInstance);
    story.atSlot(1);
    assertThat(story.node.unechoedClaims()).isEmpty();

    story.finishOne();

    assertThat(story.node.unechoedClaims()).containsExactly(claim().toChallenge());
  }

  /** N13: a node that then rested would send it only once it had caught up. */
  @Test
  void arrearsArePutOffUntilAHeartbeatHasTheClaim() {
    story.restartUnheard();
    story.atSlot(3);
    story.beat(1, 2, 3);
    story.slowDown(Effect.Sign.class::isInstance);
    story.at(story.now + 2 * Story.T);
    assertThat(story.keyState().claim()).isNotNull();
    assertThat(story.node.isListeningForTwins()).isTrue();

    story.finishOne();

    assertThat(story.node.isListeningForTwins()).isFalse();
  }

  @Test
  void aFreshBlockWithoutTheClaimAdmitsNoKey() {
    story.restartUnheard();
    Header fresh = story.block(story.genesis, story.slotWhere(1, 0, 0));
    story.atSlot(fresh.slot());

    story.finalizeBy(story.valid(fresh), 1, 2, 3);

    assertThat(story.node.isCaughtUp()).isTrue();
    assertThat(story.isVoting()).isFalse();
  }

  @Test
  void anAdmittedKeySealsNothingWithinTheLastHoldersLease() {
    story.restart();
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    long admittedSlot = story.finalized().slot();
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);

    assertThat(firstSlotSealedInAnyTurn()).isEqualTo(admittedSlot + Story.LEASE_SLOTS + 1);
  }

  /**
   * The others' blocks come only once every window has opened, so B8 holds the key back in none.
   */
  private long firstSlotSealedInAnyTurn() {
    for (long slot = story.node.clock().slot() + 1; ; slot++) {
      story.atSlot(slot);
      story.at(story.now + 4 * Story.T);
      if (!story.sealed.isEmpty()) {
        return story.sealed.getFirst().slot();
      }
      int rank = story.slotWhere(0, 0, slot - 1) == slot ? 1 : 0;
      story.finalizeBy(story.valid(story.block(story.node.head(), slot, rank, null)), 1, 2, 3);
    }
  }

  @Test
  void aKeyThatWasLaunchedLateHasHadNoOtherHolderToWaitFor() {
    Story late = Story.launched(1, 0);
    late.beat(1, 2, 3);
    late.workUntilVoting();

    late.idle(2);

    assertThat(late.sealed).isNotEmpty();
  }

  /** Its timer's wait ends as that slot begins, so only the slot's number bars it. */
  @Test
  void norInTheLastSlotOfThatLease() {
    long lastLeased = story.slotWhere(0, 0, 20);
    story.restart();
    story.atSlot(lastLeased - Story.LEASE_SLOTS);
    story.finalizeBy(story.valid(story.block(story.genesis, story.node.clock().slot())), 1, 2, 3);
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);

    assertThat(firstSlotSealedInAnyTurn()).isEqualTo(lastLeased + 1);
  }

  @Test
  void aClaimThatNoBlockCanCountAnyMoreIsDrawnAnew() {
    List<Header> chain = Stream.iterate(story.genesis, this::childOf).limit(65).toList();
    story.slowDown(Effect.Build.class::isInstance);
    story.restart();
    story.atSlot(100);

    chain.subList(1, 64).forEach(story::valid);
    assertThat(claim().base()).isZero();

    story.valid(chain.getLast());
    assertThat(claim().base()).isEqualTo(64);
    assertThat(story.logOf(0).term().later()).containsExactly(claim());
  }

  @Test
  void anotherKeysClaimOrAGuessedTagFencesNothing() {
    story.echoOnce(story.secretOf(1).claim(0, 9).toChallenge());
    story.echoOnce(new Claim(0, 9, 1).toChallenge());

    story.finalizeBy(story.nextBlock(), 1, 2, 3);

    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
  }

  @Test
  void theLogLosesItsTrustOnDiskBeforeFMovesPastAForeignClaim() {
    story.claimElsewhere();
    Header block = story.nextBlock();
    story.prevote(block, 1, 2, 3);
    story.slowDown(Effect.Sign.class::isInstance);

    story.precommit(block, 1, 2, 3);

    assertThat(story.effects(Effect.Finalize.class)).isEmpty();
    assertThat(story.unanswered())
        .containsExactly(
            new Effect.Sign(List.of(new SigningRequest.Distrust(story.set.member(0), null))));
    story.finishOne();
    assertThat(story.finalized()).isEqualTo(block);
  }

  @Test
  void aKeySealsNothingOnAForeignClaimThatIsNotYetFinal() {
    story.claimElsewhere();
    story.nextBlock();

    for (int step = 0; step < 6 * 20; step++) {
      story.at(story.now + Story.T);
      story.beat(1, 2, 3);
    }

    assertThat(story.isVoting()).isTrue();
    assertThat(story.sealed).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norBesideOneThatAQuorumHasPrevoted(boolean isClaimed) {
    if (isClaimed) {
      story.claimElsewhere();
    }
    Header bare = story.block(story.genesis, story.slotWhere(1, 0, 0));
    story.atSlot(bare.slot());
    story.node.header(bare);
    story.prevote(bare, 1, 2, 3);
    story.sealed.clear();

    story.atSlot(story.slotWhere(0, 0, bare.slot()));
    story.at(story.now + 5 * Story.T);

    assertThat(story.sealed.isEmpty()).isEqualTo(isClaimed);
  }

  @Test
  void theClaimsOfManyRestartsInOneStallCostTheLogNothing() {
    List<Header> stalled = new ArrayList<>();
    for (int start = 0; start < 40; start++) {
      story.restart();
      stalled.forEach(story::valid);
      stalled.add(story.nextBlock());
    }

    story.finalizeBy(story.node.head(), 1, 2, 3);

    assertThat(story.keyState().trusted()).isTrue();
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
    assertThat(story.logOf(0).term().later()).isEmpty();
  }

  @Test
  void aKeyThatLosesItsChainIsNotFencedByItsOwnEarlierTerms() {
    story.restart();
    Header first = story.nextBlock();
    story.finalizeBy(first, 1, 2, 3);
    story.restart();
    Header second = story.nextBlock();
    story.finalizeBy(second, 1, 2, 3);
    assertThat(story.logOf(0).term().claim().base()).isOne();

    story.restartWithoutChain();
    story.valid(first);
    story.valid(second);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);

    assertThat(story.keyState().trusted()).isTrue();
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
  }

  @Test
  void aFoldWaitsUntilTheKeysOwnClaimIsEchoed() {
    Challenge fold = new Challenge(5, 5);
    story.slowDown(Effect.Build.class::isInstance);
    story.restart();
    story.node.carry(fold);
    story.atSlot(1);
    story.atSlot(2);
    story.at(story.now + 3 * Story.T);
    assertThat(story.beats)
        .map(sent -> sent.beat().challenge())
        .containsOnly(claim().toChallenge());

    story.nextBlock();

    assertThat(story.beats.getLast().beat().challenge()).isEqualTo(fold);
  }

  @Test
  void anAdmittedKeyTakesFoldsAndItsPeersClaimsInTurn() {
    Challenge fold = new Challenge(5, 5);
    Challenge peers = new Challenge(6, 6);
    story.node.carryFrom(() -> peers);

    for (int slot = 1; slot <= 4; slot++) {
      story.node.carry(fold);
      story.atSlot(slot);
    }

    assertThat(story.beats)
        .map(sent -> sent.beat().challenge())
        .containsExactly(fold, peers, fold, peers);
  }

  private Header childOf(Header parent) {
    return story.block(parent, parent.slot() + 1);
  }

  private Claim claim() {
    return requireNonNull(story.keyState().claim());
  }
}
