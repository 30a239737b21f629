package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** S13 to S17 with two real processes of one key, which hear only what the test passes between. */
class TakeoverTest {
  enum Disk {
    EMPTY,
    COPY
  }

  private final Story old = new Story(4, 0);
  private final List<Header> chain = new ArrayList<>();

  TakeoverTest() {
    old.restart();
    while (old.sealed.isEmpty()) {
      chain.add(old.finalizeNextSlot());
    }
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
    old.sealed.clear();
  }

  /** A liar that is its only peer leaves out the standby's votes, so it never misses a round. */
  @ParameterizedTest
  @EnumSource
  void aKeyThatIsGivenOldRoundsOneByOneDoesNotVoteWhereItsStandbyHas(Disk disk) {
    Story standby = start(disk);
    List<Header> missed = work(standby, 12);
    old.slowDown(Effect.Build.class::isInstance);
    idle(old, 40);

    for (Header block : missed) {
      old.valid(block);
      idle(old, 1);
      old.finalizeBy(block, 1, 2, 3);
    }

    assertThat(old.node.position()).isEqualTo(standby.node.position());
    assertThat(positionsOf(standby)).isNotEmpty().doesNotContainAnyElementsOf(positionsOf(old));
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.OVERTAKEN);
    assertThat(old.keyState().trusted()).isFalse();
  }

  /** The liar also hides that the claim is final, by a precommit of its own for the block below. */
  @Test
  void itStopsOnceTheClaimIsInAnEstimateThoughItSeesNothingFinalized() {
    Story standby = start(Disk.COPY);
    Header claiming = work(standby, 1).getFirst();
    work(standby, 3);
    old.slowDown(Effect.Build.class::isInstance);
    old.at(standby.now);

    old.valid(claiming);
    old.precommit(old.finalized(), 3);
    old.prevote(claiming, 1, 2, 3);
    old.precommit(claiming, 1);
    idle(old, 3);

    assertThat(old.finalized()).isEqualTo(chain.getLast());
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.FENCED);
    assertThat(positionsOf(standby))
        .contains(old.node.position())
        .doesNotContainAnyElementsOf(positionsOf(old));
  }

  @Test
  void aStandbyWithACopyOfLogAndMirrorSealsNothingWithinTheLease() {
    Story standby = start(Disk.COPY);

    work(standby, 24);
    idle(old, 24);

    assertSealApart(standby);
  }

  @Test
  void norDoesItInAStall() {
    Story standby = start(Disk.COPY);

    idle(standby, 24, 1, 2, 3);
    idle(old, 24);

    assertSealApart(standby);
  }

  @Test
  void aCopyThatHearsTheKeyAtWorkClaimsNothing() {
    Story copy = start(Disk.COPY);

    for (int slot = 0; slot < 10; slot++) {
      copy.prevote(copy.finalized(), 0);
      copy.finalizeNextSlot();
    }

    assertThat(copy.logOf(0).term().later()).isEmpty();
    assertThat(copy.cast).isEmpty();
  }

  @Test
  void theOldProcessTakesTheKeyBackOnceTheStandbyHasLongBeenSilent() {
    List<Header> missed = work(start(Disk.COPY), 3);
    old.slowDown(Effect.Build.class::isInstance);
    old.atSlot(missed.getLast().slot() + 1);
    missed.forEach(block -> old.finalizeBy(old.valid(block), 1, 2, 3));

    work(old, 15);
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.OVERTAKEN);
    assertThat(old.keyState().claim()).isNull();

    work(old, 3);
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
    assertThat(old.keyState().trusted()).isTrue();
  }

  /** Member 3 prevotes the claim, precommits below it, and falls silent. */
  @Test
  void aStandbyGivesTheKeyBackIfFinalityStopsBetweenTheTwo() {
    Story standby = start(Disk.EMPTY);
    old.slowDown(Effect.Build.class::isInstance);
    while (standby.keyState().claim() == null) {
      Header block = standby.finalizeNextSlot();
      old.at(standby.now);
      old.finalizeBy(old.valid(block), 1, 2, 3);
    }
    Header claiming = standby.nextBlock();
    old.at(standby.now);
    old.slowDown(Effect.Execute.class::isInstance);
    old.valid(claiming);
    for (Story process : List.of(old, standby)) {
      process.precommit(process.finalized(), 3);
      process.prevote(claiming, 1, 2, 3);
      process.precommit(claiming, 1, 2);
    }
    idle(old, 15, 1, 2);
    idle(standby, 17, 1, 2);
    assertThat(old.isVoting()).isFalse();
    assertThat(standby.isVoting()).isFalse();

    Challenge withdrawal = standby.node.unechoedClaims().getFirst();
    old.node.heartbeats(List.of(old.heartbeatOf(1, old.node.clock().slot() + 1, withdrawal)));
    idle(old, 2, 1, 2);
    assertThat(old.isVoting()).isTrue();

    standby.finalizeBy(claiming, 1, 2, 3);
    idle(standby, 5);
    assertThat(standby.isVoting()).isFalse();
  }

  private void assertSealApart(Story standby) {
    assertThat(old.sealed).isNotEmpty();
    assertThat(standby.sealed.getFirst().slot()).isGreaterThan(old.sealed.getLast().slot());
  }

  /** It has caught up with the chain and the rounds, and has heard no vote of its key. */
  private Story start(Disk disk) {
    SigningLog log = old.logOf(0);
    Story second = old.secondMachine(disk == Disk.COPY ? log : SigningLog.empty(log.key(), false));
    chain.forEach(second::valid);
    long lastRound = old.node.position().round() - 1;
    second.send(second.votes(PREVOTE, lastRound, chain.getLast(), 1, 2, 3));
    second.send(second.votes(PRECOMMIT, lastRound, chain.getLast(), 1, 2, 3));
    assertThat(second.node.position()).isEqualTo(old.node.position());
    second.at(second.now + Story.T);
    return second;
  }

  private static List<Position> positionsOf(Story process) {
    return process.cast.stream().map(vote -> vote.ballot().position()).toList();
  }

  private static List<Header> work(Story process, int slots) {
    List<Header> finalized = new ArrayList<>();
    while (finalized.size() < slots) {
      finalized.add(process.finalizeNextSlot());
    }
    return finalized;
  }

  private static void idle(Story process, int slots, int... beating) {
    for (int step = 0; step < 6 * slots; step++) {
      process.at(process.now + Story.T);
      process.beat(beating);
    }
  }
}
