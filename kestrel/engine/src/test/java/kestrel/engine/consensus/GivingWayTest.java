package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.engine.api.Effect;
import kestrel.engine.consensus.Original.Disk;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** S15: a machine comes back just as its standby is cut off, so that it never hears that one. */
class GivingWayTest {
  enum Return {
    BY_A_JUMP,
    BY_A_JUSTIFICATION,
    ROUND_BY_ROUND,
    IN_A_NEW_SET,
    SUSPENDED,
    SUSPENDED_WITH_ITS_WALL_CLOCK,
    RESTARTED_BEFORE,
    RESTARTED_AFTER,
    RESTARTED_BEFORE_ITS_LOG_IS_WRITTEN
  }

  private final Original original = new Original();
  private final Story old = original.story;

  static Stream<Arguments> everyDiskAndReturn() {
    return Stream.of(Disk.values())
        .flatMap(disk -> Stream.of(Return.values()).map(way -> Arguments.of(disk, way)));
  }

  @ParameterizedTest
  @MethodSource("everyDiskAndReturn")
  void itSignsNothingBesideItsStandbyAndThenTakesTheKeyBack(Disk disk, Return way) {
    Story standby = original.startAnother(disk);
    List<Header> missed = new ArrayList<>(standby.work(32));
    long lastRound = standby.node.position().round() - 1;
    if (way == Return.IN_A_NEW_SET) {
      missed.add(standby.changeSet(standby.set));
      lastRound++;
    }
    switch (way) {
      case SUSPENDED -> old.setWallClockAhead(standby.now - old.now);
      case SUSPENDED_WITH_ITS_WALL_CLOCK -> {}
      default -> old.idle((int) ((standby.now - old.now) / Story.SLOT));
    }

    comeBack(way, missed, lastRound);
    standby.idle(20);
    old.idle(10, 1, 2, 3);
    if (way == Return.BY_A_JUSTIFICATION) {
      old.endRound(lastRound, missed.getLast());
    }
    old.node.wallClockMoved(0);
    old.at(Math.max(old.now, standby.now));
    old.work(50);

    Original.assertSignApart(old, standby);
    assertThat(old.sealed.getLast().slot()).isGreaterThan(standby.sealed.getLast().slot());
  }

  /** Each takes the key from the other while that is away, and is then cut off in its turn. */
  @ParameterizedTest
  @EnumSource
  void soDoesEachOfTwoThatAreAwayInTurn(Disk disk) {
    Story standby = original.startAnother(disk);
    List<Story> both = List.of(standby, old);

    for (int slots : List.of(12, 20, 8, 24, 40, 40)) {
      Story present = both.getFirst();
      Story away = both.getLast();
      List<Header> missed = present.work(slots);
      away.idle(slots);
      missed.forEach(away::valid);
      away.endRound(present.node.position().round() - 1, missed.getLast());
      both = both.reversed();
    }

    Original.assertSignApart(old, standby);
  }

  @Test
  void aMachineThatWasAwayWithNoStandbyVotesAndSealsAtOnce() {
    old.idle(40);
    long slot = old.slotWhere(1, 0, old.node.clock().slot());
    old.atSlot(slot);
    old.endRound(old.node.position().round() + 40, old.valid(old.block(old.finalized(), slot)));
    old.sealed.clear();

    List<Header> next = old.work(12);

    assertThat(old.own(PREVOTE)).contains(next.getFirst().id());
    assertThat(old.sealed.getFirst().slot()).isEqualTo(old.slotWhere(0, 0, slot));
  }

  private void comeBack(Return way, List<Header> missed, long lastRound) {
    if (way == Return.RESTARTED_BEFORE) {
      old.restart();
    }
    if (way == Return.ROUND_BY_ROUND) {
      missed.forEach(block -> old.finalizeBy(old.valid(block), 1, 2, 3));
      return;
    }
    missed.forEach(old::valid);
    if (way == Return.RESTARTED_BEFORE_ITS_LOG_IS_WRITTEN) {
      old.slowDown(Effect.Sign.class::isInstance);
      old.endRound(lastRound, missed.getLast());
      old.slowDown(_ -> false);
      old.restart();
      missed.forEach(old::valid);
    }
    if (way == Return.BY_A_JUSTIFICATION) {
      old.justify(lastRound, missed.getLast());
    } else {
      old.endRound(lastRound, missed.getLast());
    }
    assertThat(old.finalized()).isEqualTo(missed.getLast());
    if (way == Return.RESTARTED_AFTER) {
      old.restart();
      old.endRound(lastRound, missed.getLast());
    }
  }
}
