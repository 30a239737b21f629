package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.crypto.KnownBug;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
import kestrel.signer.RoundsLog;
import kestrel.signer.Signer;
import lab.Dice;
import org.junit.jupiter.api.Test;

/** Outages that random runs seldom meet. No key signs twice, and finality returns by itself. */
class OutageStoriesTest {
  private static final int TELLINGS = 12;
  private static final int FLAPS = 60;

  /** {@link CheapSignatures} loads this afresh. It gives the slots that finality took to return. */
  public static final class Stories implements BiFunction<String, Long, Long> {
    @Override
    public Long apply(String name, Long number) {
      Story story =
          new Story(
              number,
              name.equals("waiting sets") ? 1 : 0,
              name.endsWith("failover"),
              name.endsWith("sentries"),
              name.contains("old relay"));
      switch (name) {
        case "restored machine" -> story.restoreAMachineThatVotedUnheard();
        case "failover" -> story.failOver(60);
        case "quick failover" -> story.failOver((int) (number % 12) + 1);
        case "undone failover" -> story.failOverAndBack(4);
        case "quickly undone failover" -> story.failOverAndBack(2);
        case "flapping failover" -> story.flap(false);
        case "stalled failover" -> story.flap(true);
        case "mistaken failover" -> story.startABackupInAStall();
        case "shared failover" -> story.restartAReplacedMachineOnASharedMirror();
        case "skip behind sentries" -> story.skipTheRound();
        case "restart behind wrong sentries" -> story.restartBehindWrongClocks();
        case "restart behind slow sentries" -> story.restartBehindSlowClocks();
        case "restart behind an old relay" -> story.restartAll();
        case "crash behind an old relay" -> story.stopAThird();
        case "old folders" -> story.restoreOldFoldersOnOverAThird(false);
        case "folders of an earlier term" -> story.restoreOldFoldersOnOverAThird(true);
        case "rolling outage" -> story.bringBackTheFirstToFail();
        default -> story.restartOverAThirdAfterALongStall();
      }
      return story.slotsUntilFinality();
    }
  }

  private static final class Story {
    private final World world;
    private final Run run;
    private final List<Machine> members;
    private final int tolerated;

    Story(
        long number,
        int changeEvery,
        boolean hasStandby,
        boolean hasSentries,
        boolean hasOldRelay) {
      Dice dice = new Dice(1, number);
      int size = hasOldRelay ? 10 : dice.oneOf(4, 7);
      int relays = hasSentries ? size : hasOldRelay ? 1 : 0;
      List<Scenario.Role> roles =
          new ArrayList<>(Collections.nCopies(size + relays, Scenario.Role.SOUND));
      if (hasStandby) {
        roles.set(size - 1, Scenario.Role.TWIN);
      }
      Scenario scenario =
          new Scenario(
              ChainParams.preset(4000, dice.oneOf(1200, 6000)),
              roles,
              size,
              size,
              changeEvery,
              1,
              hasStandby ? List.of(Fault.TWINS) : List.of(),
              25,
              10,
              relays == 0,
              false);
      world = new World(dice, scenario, null);
      world.isHealed = true;
      run = new Run(world, number);
      members = dice.shuffled(relays > 0 ? hideBehindSentries(size) : world.machines);
      world.machines.getLast().isOld = hasOldRelay;
      tolerated = (size - 1) / 3;
      world.machines.getLast().isRetired = hasStandby;
      run.boot();
      pass(8);
    }

    /** The first machine is cut off or frozen for so long, and comes back. */
    void failOver(int slots) {
      Machine first = world.machinesOf(Scenario.Role.TWIN).getFirst();
      Machine standby = world.machines.getLast();
      SimulatedNode process = requireNonNull(first.process);
      if (world.dice.percent(50)) {
        cut(List.of(first), members);
      } else {
        process.pause();
      }
      startEmpty(standby);
      pass(slots);
      world.wires.mend();
      process.resume();
      pass(20);
    }

    /** The standby is cut off in its turn, so long before the first machine comes back. */
    void failOverAndBack(int gapSlots) {
      Machine first = world.machinesOf(Scenario.Role.TWIN).getFirst();
      Machine standby = world.machines.getLast();
      cut(List.of(first), members);
      startEmpty(standby);
      pass(34);
      cut(List.of(standby), members);
      pass(gapSlots);
      world.wires.mend();
      cut(List.of(standby), members);
      pass(20);
      world.wires.mend();
    }

    /**
     * The address goes to either machine or to neither, for times on both sides of each wait in the
     * spec. The other is cut off or frozen. Meanwhile other members may be cut off too, so that the
     * key is needed, or finality stalls.
     */
    void flap(boolean stalls) {
      List<Machine> both = world.machinesOf(Scenario.Role.TWIN);
      List<Machine> others = members.stream().filter(each -> !both.contains(each)).toList();
      cut(List.of(both.getFirst()), members);
      startEmpty(both.getLast());
      pass(world.dice.oneOf(1, 2, 5, 8, 12, 20, 34, 45));
      boolean resets = world.dice.percent(50);
      List<Machine> down = List.of();
      for (int move = 0; move < 8 && both.stream().noneMatch(Story::hasGivenUp); move++) {
        if (world.dice.percent(85)) {
          isolate(both, down, resets);
          pass(world.dice.oneOf(0, 1, 1, 2, 2, 2, 3, 5));
        }
        if (stalls && world.dice.percent(50)) {
          down = others.subList(0, world.dice.oneOf(0, tolerated, tolerated + 1));
        }
        isolate(List.of(both.get(1 - move % 2)), down, resets);
        pass(world.dice.oneOf(0, 1, 2, 3, 4, 6, 10, 14, 18, 24));
      }
      isolate(List.of(both.getLast()), List.of(), resets);
      pass(both.stream().anyMatch(Story::hasGivenUp) ? 2 : 24);
      isolate(List.of(), List.of(), resets);
    }

    /**
     * Finality needs the key from the moment that its machine is cut off, frozen or down. A backup
     * starts a little before or after, empty or from a copy, and then the machine comes back.
     */
    void startABackupInAStall() {
      Machine first = world.machinesOf(Scenario.Role.TWIN).getFirst();
      Machine backup = world.machines.getLast();
      SimulatedNode process = requireNonNull(first.process);
      stop(world.machinesOf(Scenario.Role.SOUND).subList(0, tolerated));
      world.machinesOf(Scenario.Role.SOUND).forEach(peer -> backup.bootNodes.add(peer.address));
      boolean isCopy = world.dice.percent(50);
      if (isCopy) {
        world.termPromises.noteCopied(Signer.keyOf(first.seeds.getFirst()));
      }
      MemoryDisk log = isCopy ? first.log.copy() : new MemoryDisk();
      MemoryDisk mirror = isCopy ? first.mirror.copy() : new MemoryDisk();
      pass(world.dice.oneOf(0, 2, 12));
      world.agenda.after(world.dice.nextLong(world.slots(6)), () -> start(backup, log, mirror));
      pass(world.dice.oneOf(0, 0, 3));
      world
          .dice
          .oneOf(
              List.<Runnable>of(
                  process::pause, process::cutPower, () -> cut(List.of(first), members)))
          .run();
      pass(world.dice.oneOf(6, 10, 24));
      world.wires.mend();
      process.resume();
      world.start(first);
    }

    /** It restarts in a stall, in which a trusted log would resume. */
    void restartAReplacedMachineOnASharedMirror() {
      Machine first = world.machinesOf(Scenario.Role.TWIN).getFirst();
      Machine standby = world.machines.getLast();
      stop(List.of(first));
      start(standby, new MemoryDisk(), first.mirror);
      pass(24);
      List<Machine> side =
          new ArrayList<>(world.machinesOf(Scenario.Role.SOUND).reversed().subList(0, tolerated));
      side.add(standby);
      cut(side, members.stream().filter(each -> !side.contains(each)).toList());
      world.start(first);
      pass(30);
      world.wires.mend();
    }

    private static boolean hasGivenUp(Machine machine) {
      return requireNonNull(machine.process).engine.consensus().keyStates().getFirst().contested();
    }

    /** If the move resets connections, what a cut wire held is lost, and the ends dial again. */
    private void isolate(List<Machine> twins, List<Machine> down, boolean resets) {
      List<Machine> isolated = Stream.concat(twins.stream(), down.stream()).toList();
      for (Machine machine : world.machinesOf(Scenario.Role.TWIN)) {
        SimulatedNode process = requireNonNull(machine.process);
        process.resume();
        if (twins.contains(machine) && world.dice.percent(15)) {
          process.pause();
        }
      }
      if (resets) {
        world.wires.resetHeld();
      }
      world.wires.isolateOnly(isolated);
    }

    private void startEmpty(Machine standby) {
      start(standby, new MemoryDisk(), new MemoryDisk());
    }

    private void start(Machine standby, MemoryDisk log, MemoryDisk mirror) {
      standby.log = log;
      standby.mirror = mirror;
      standby.isRetired = false;
      world.promises.hasStandby(Signer.keyOf(standby.seeds.getFirst()));
      world.start(standby);
    }

    void restoreAMachineThatVotedUnheard() {
      Machine restored = members.getLast();
      stop(members.subList(0, tolerated + 1));
      restored.backUp();
      cut(List.of(restored), members);
      pass(4);
      stop(members);
      restoreFolder(restored);
      restored.mirror = requireNonNull(restored.backup).mirror().copy();
      world.promises.rolledBack(Signer.keyOf(restored.seeds.getFirst()));
      world.wires.mend();
      pass(1);
      members.forEach(world::start);
    }

    void restoreOldFoldersOnOverAThird(boolean haveRestartedSince) {
      List<Machine> restored = members.subList(0, tolerated + 1);
      restored.forEach(machine -> machine.backUp());
      if (haveRestartedSince) {
        stop(restored);
        restored.forEach(world::start);
        slotsUntilFinality();
      }
      pass(5);
      stop(world.dice.percent(50) ? restored : members);
      restored.forEach(Story::restoreFolder);
      pass(1);
      members.forEach(world::start);
    }

    /** Each member's only peer is a full node of its own. Gives the members. */
    private List<Machine> hideBehindSentries(int size) {
      List<Machine> sentries = world.machines.subList(size, world.machines.size());
      for (Machine machine : world.machines) {
        machine.bootNodes.clear();
        (machine.index < size ? List.of(sentries.get(machine.index % sentries.size())) : sentries)
            .forEach(peer -> machine.bootNodes.add(peer.address));
      }
      return world.machines.subList(0, size);
    }

    /** Just before a slot, when all have finalized the same block. */
    void skipTheRound() {
      long slot = world.params.slotAt(world.agenda.now());
      world.agenda.runUntil(world.params.slotStartMillis(slot + 2) - 1);
      stop(members);
      for (Machine member : members) {
        Checkpoint last = member.chain.checkpoint();
        SavedRounds skipped =
            new SavedRounds(
                last.header().number(),
                new Position(last.setId(), 1000),
                List.of(),
                FinalityProof.GENESIS);
        try {
          RoundsLog.open(member.log, _ -> {}).save(skipped, List.of(), List.of(), _ -> null);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      members.forEach(world::start);
    }

    void restartBehindWrongClocks() {
      stop(world.machines);
      long aheadMillis = world.slots(world.dice.oneOf(10, 600));
      world.machines.stream()
          .filter(each -> !members.contains(each))
          .forEach(sentry -> sentry.wrongByMillis = aheadMillis);
      world.machines.forEach(world::start);
    }

    /** The outage is longer than their error, so they are still past F's slot. */
    void restartBehindSlowClocks() {
      stop(world.machines);
      pass(30);
      world.machines.stream()
          .filter(each -> !members.contains(each))
          .forEach(sentry -> sentry.wrongByMillis = -world.slots(15));
      world.machines.forEach(world::start);
    }

    void restartAll() {
      stop(members);
      members.forEach(world::start);
    }

    void stopAThird() {
      stop(members.subList(0, tolerated));
      pass(8);
      members.subList(0, tolerated).forEach(world::start);
    }

    void bringBackTheFirstToFail() {
      stop(members.subList(0, tolerated));
      pass(10);
      stop(members.subList(tolerated, tolerated + 1));
      pass(4);
      members.subList(0, tolerated).forEach(world::start);
    }

    /** Every block of the stall announces a set. */
    void restartOverAThirdAfterALongStall() {
      stop(members.subList(0, tolerated + 1));
      pass(60);
      members.forEach(world::start);
    }

    long slotsUntilFinality() {
      long slot = world.params.slotAt(world.agenda.now());
      run.await(
          "finality resumes",
          members.stream().filter(machine -> machine.process != null).toList(),
          machine -> machine.chain.checkpoint().header().slot() > slot);
      return world.params.slotAt(world.agenda.now()) - slot;
    }

    private static void restoreFolder(Machine machine) {
      Machine.Backup backup = requireNonNull(machine.backup);
      machine.chain = backup.chain().copy();
      machine.log = backup.log().copy();
      machine.hasLostChain = true;
      machine.hasLostLog = true;
    }

    private void cut(List<Machine> some, List<Machine> others) {
      for (Machine one : some) {
        for (Machine other : others) {
          world.wires.cut(one, other);
          world.wires.cut(other, one);
        }
      }
    }

    private static void stop(List<Machine> machines) {
      for (Machine machine : machines) {
        if (machine.process != null) {
          machine.process.cutPower();
        }
      }
    }

    /** And part of one more, so that an outage may begin anywhere in a round. */
    private void pass(int slots) {
      long millis = world.dice.between(world.slots(slots), world.slots(slots + 1));
      world.agenda.runUntil(world.agenda.now() + millis);
    }
  }

  private static List<Long> tell(String name) {
    return tell(name, TELLINGS);
  }

  private static List<Long> tell(String name, int times) {
    BiFunction<String, Long, Long> stories = CheapSignatures.create(Stories.class);
    return LongStream.range(0, times).mapToObj(number -> stories.apply(name, number)).toList();
  }

  @Test
  void aMachineThatIsCutOffOrFrozenSignsNothingThatItsStandbyDoes() {
    assertThat(tell("failover")).allMatch(slots -> slots <= 10);
  }

  @Test
  void norDoesOneThatIsBackJustAsItsStandbyRejoins() {
    assertThat(tell("quick failover")).allMatch(slots -> slots <= 10);
  }

  @Test
  void norOneThatIsBackJustAsItsStandbyIsCutOff() {
    assertThat(tell("undone failover")).allMatch(slots -> slots <= 10);
  }

  @Test
  void norOneThatIsBackInTheRoundInWhichItsStandbyWasCutOff() {
    assertThat(tell("quickly undone failover")).allMatch(slots -> slots <= 10);
  }

  @Test
  void norDoesEitherHoweverTheLinksGoBackAndForth() {
    assertThat(tell("flapping failover", FLAPS)).allMatch(slots -> slots <= 10);
  }

  @Test
  void norIfTheKeyIsNeededOrFinalityStallsMeanwhile() {
    assertThat(tell("stalled failover", FLAPS)).allMatch(slots -> slots <= 10);
  }

  @Test
  void aBackupThatIsStartedInAStallDoesNotHaltTheChain() {
    assertThat(tell("mistaken failover", FLAPS)).allMatch(slots -> slots <= 10);
  }

  @Test
  void aMachineThatIsRestoredWithItsMirrorInAStallDoesNotVoteTwice() {
    assertThat(tell("restored machine")).allMatch(slots -> slots <= 10);
  }

  @Test
  void oldDataFoldersBesideIntactMirrorsDoNotHaltTheChain() {
    assertThat(tell("old folders")).allMatch(slots -> slots <= 10);
  }

  @Test
  @KnownBug(value = "old-folders-halt-the-chain", failsWith = "Violation: not on [")
  void norDoThoseFromBeforeTheirKeysLastAdmission() {
    assertThat(assertDoesNotThrow(() -> tell("folders of an earlier term")))
        .allMatch(slots -> slots <= 10);
  }

  @Test
  void keysThatWereDownLongBeforeTheStallCanEndIt() {
    assertThat(tell("rolling outage")).allMatch(slots -> slots <= 10);
  }

  @Test
  void resumedKeysDoNotPassAgainInEachSetThatIsWaiting() {
    assertThat(tell("waiting sets")).allMatch(slots -> slots <= 30);
  }

  @Test
  void aReplacedMachineThatSharesItsStandbysMirrorStaysSilent() {
    assertThat(tell("shared failover")).allMatch(slots -> slots <= 10);
  }

  @Test
  void keysResumeThoughEverySentrysClockIsAhead() {
    assertThat(tell("restart behind wrong sentries", 4)).allMatch(slots -> slots <= 13);
  }

  @Test
  @KnownBug(value = "wrong-clock-sentry-drops-heartbeats", failsWith = "Violation: not on [")
  void orBehind() {
    assertThat(assertDoesNotThrow(() -> tell("restart behind slow sentries", 1)))
        .allMatch(slots -> slots <= 13);
  }

  @Test
  void finalityGoesOnThoughNoWordPassesARelayOfTheLastVersion() {
    assertThat(tell("crash behind an old relay", 2)).allMatch(slots -> slots <= 2);
  }

  @Test
  void keysResumeBehindSuchARelay() {
    assertThat(tell("restart behind an old relay", 4))
        .allMatch(slots -> slots <= 13);
  }

  @Test
  void aSkipEndsAStallThoughMembersHearEachOtherOnlyThroughSentries() {
    assertThat(tell("skip behind sentries", 4)).allMatch(slots -> slots <= 20);
  }
}
