package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import kestrel.crypto.KnownBug;
import kestrel.engine.validator.Tenure;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.vote.Position;
import lab.Dice;
import lab.sim.PairPlan.Shape;
import lab.sim.Scenario.Role;
import org.junit.jupiter.api.Test;

/** Failovers and restarts of pairs (G13). Nothing that is signed twice is excused in them. */
class PairStoriesTest {
  private static final int TELLINGS = 12;

  /** Further keys of the first signer. Each has a claim, and so a heartbeat, of its own (G9). */
  private static final int LODGERS = 150;

  /** {@link CheapSignatures} loads this afresh. It gives the slots that the last wait took. */
  public static final class Stories implements BiFunction<String, Long, Long> {
    @Override
    public Long apply(String name, Long number) {
      Story story =
          new Story(
              number,
              name.endsWith("pair on standby"),
              name.equals("many keys") ? LODGERS : 0,
              name.equals("cut pair") ? (int) (number % 3) * 4 : 0);
      return switch (name) {
        case "frozen signer" -> story.thawASignerAsItsStandbyIsCutOff();
        case "cut pair" -> story.bringAPairBackAsItsStandbyIsCutOff();
        case "pair on standby" -> story.failOverToAPair();
        case "late pair on standby" -> story.failOverToAPairEarlyInASlot();
        case "half a pair on standby" -> story.restartAPairThatTookOverWithOneNode();
        case "keyless signer" -> story.giveASignerItsKeyBackInAStall();
        case "flapping links" -> story.restartASignerWhoseLinksFlappedInAStall();
        case "deaf nodes" -> story.endAStallWhileOneNodeOfEachPairIsDeaf();
        case "deaf nodes after a stall" -> story.goOnAfterThatStall();
        case "restarted signer" -> story.restartASigner();
        case "restored signer" -> story.restartAll(true);
        default -> story.restartAll(false);
      };
    }
  }

  /** Four pairs. A single node has the last one's key too, and one of the two has not started. */
  private static final class Story {
    private final World world;
    private final SimulatedSigner signer;
    private final Machine single;

    Story(long number, boolean isPairOnStandby, int lodgers, int changeEvery) {
      Dice dice = new Dice(1, number);
      List<Role> roles = new ArrayList<>(List.of(Role.SOUND, Role.SOUND, Role.SOUND, Role.TWIN));
      roles.addAll(Collections.nCopies(lodgers, Role.LODGER));
      Scenario scenario =
          new Scenario(
              ChainParams.preset(4000, dice.oneOf(1200, 6000)),
              roles,
              roles.size(),
              roles.size(),
              changeEvery,
              1,
              List.of(Fault.TWINS),
              25,
              10,
              true,
              false);
      List<Shape> shapes = new ArrayList<>(Collections.nCopies(3, Shape.PAIR));
      shapes.add(Shape.TWINNED);
      world = new World(dice, scenario, new PairPlan(scenario, shapes, Quirk.NONE, true), null);
      world.isHealed = true;
      signer = world.signers.getLast();
      single = world.machines.getLast();
      single.isRetired = !isPairOnStandby;
      world.promises.hasStandby(signer.keys().getFirst());
      for (SimulatedSigner each : world.signers) {
        if (!isPairOnStandby || !each.equals(signer)) {
          each.generateKeys();
          each.start();
        }
      }
      new Run(world, number).boot();
      pass(16);
    }

    /** Its nodes follow the chain meanwhile, and one restarts, so neither has read the claim. */
    long thawASignerAsItsStandbyIsCutOff() {
      signer.setPaused(true);
      letTheSingleNodeTakeOver();
      Machine node = world.dice.oneOf(signer.nodes);
      requireNonNull(node.process).kill();
      world.start(node);
      pass(world.dice.oneOf(0, 5));
      world.wires.isolateOnly(List.of(single));
      pass(world.dice.oneOf(0, 1, 2, 2));
      signer.setPaused(false);
      long slots = slotsUntilTheSignerVotes();
      pass(45);
      mendAndSeeItGiveWay();
      return slots;
    }

    /** A node or the signer may restart in the cut, or after it. One node may be back first. */
    long bringAPairBackAsItsStandbyIsCutOff() {
      world.wires.isolateOnly(signer.nodes);
      letTheSingleNodeTakeOver();
      perhapsRestartPartOfThePair();
      world.wires.isolateOnly(List.of(single, world.dice.oneOf(signer.nodes)));
      pass(world.dice.oneOf(0, 0, 2));
      world.wires.isolateOnly(List.of(single));
      pass(world.dice.oneOf(0, 1, 4));
      perhapsRestartPartOfThePair();
      pass(16);
      long slots = slotsUntilTheSignerVotes();
      pass(30);
      mendAndSeeItGiveWay();
      return slots;
    }

    private void letTheSingleNodeTakeOver() {
      single.log = new MemoryDisk();
      single.mirror = new MemoryDisk();
      single.isRetired = false;
      world.start(single);
      slotsUntil(() -> tenureOf(single) == Tenure.ADMITTED);
      pass(world.dice.oneOf(2, 20, 45));
    }

    private void perhapsRestartPartOfThePair() {
      if (world.dice.percent(30)) {
        signer.stop(true);
        signer.start();
      }
      if (world.dice.percent(30)) {
        Machine node = world.dice.oneOf(signer.nodes);
        requireNonNull(node.process).kill();
        world.start(node);
      }
    }

    long failOverToAPair() {
      world.wires.isolateOnly(List.of(single));
      signer.start();
      long slots = slotsUntilTheSignerVotes();
      pass(world.dice.oneOf(2, 20, 45));
      mendAndSeeItGiveWay();
      return slots;
    }

    /** Its quiet then ends just too late for a slot's block. */
    long failOverToAPairEarlyInASlot() {
      long slot = world.params.slotAt(world.agenda.now()) + 1;
      world.agenda.runUntil(world.params.slotStartMillis(slot) + world.slots(1) / 12);
      world.wires.isolateOnly(List.of(single));
      signer.start();
      return slotsUntilTheSignerVotes();
    }

    long restartAPairThatTookOverWithOneNode() {
      requireNonNull(single.process).kill();
      Machine late = signer.nodes.getLast();
      requireNonNull(late.process).kill();
      signer.start();
      slotsUntilTheSignerVotes();
      pass(10);
      world.signers.get(1).stop(true);
      pass(3);
      signer.stop(true);
      requireNonNull(signer.nodes.getFirst().process).kill();
      signer.start();
      signer.nodes.forEach(world::start);
      return slotsUntilFinality();
    }

    long giveASignerItsKeyBackInAStall() {
      signer.restart(false);
      letTheSingleNodeTakeOver();
      world.wires.isolateOnly(List.of(single));
      pass(4);
      SimulatedSigner other = world.signers.get(1);
      other.stop(true);
      signer.restart(true);
      pass(20);
      other.start();
      return slotsUntilFinality();
    }

    long restartASignerWhoseLinksFlappedInAStall() {
      world.signers.subList(1, 3).forEach(each -> each.stop(true));
      for (int flap = 0; flap < 45; flap++) {
        List.of(0, 1).forEach(signer::reset);
        pass(2);
      }
      signer.restart(true);
      pass(3);
      world.signers.get(1).start();
      return slotsUntilFinality();
    }

    long endAStallWhileOneNodeOfEachPairIsDeaf() {
      List<Machine> deaf = world.signers.stream().map(each -> each.nodes.getLast()).toList();
      world.wires.isolateOnly(deaf);
      pass(4);
      world.wires.isolateOnly(world.machines);
      pass(world.dice.oneOf(13, 20, 40));
      world.wires.isolateOnly(deaf);
      return slotsUntilFinality();
    }

    /** The round that ends it takes F up by more than a lease, and the deaf nodes miss its end. */
    long goOnAfterThatStall() {
      List<Machine> deaf = world.signers.stream().map(each -> each.nodes.getLast()).toList();
      world.wires.isolateOnly(deaf);
      List<SimulatedSigner> away = world.signers.subList(0, 2);
      away.forEach(each -> each.stop(true));
      pass(10);
      away.forEach(SimulatedSigner::start);
      long slots = slotsUntilFinality();
      pass(8);
      assertThat(world.signers)
          .map(each -> requireNonNull(each.status()).dispute())
          .as("the alarms")
          .containsOnly("");
      return slots;
    }

    long restartASigner() {
      signer.stop(true);
      signer.start();
      return slotsUntilTheSignerVotes();
    }

    long restartAll(boolean restoresOne) {
      MemoryDisk log = signer.log.copy();
      MemoryDisk mirror = signer.mirror.copy();
      pass(5);
      world.signers.forEach(each -> each.stop(true));
      world.machines.stream()
          .filter(each -> each.process != null)
          .forEach(each -> requireNonNull(each.process).cutPower());
      if (restoresOne) {
        signer.log = log;
        signer.mirror = mirror;
        world.promises.rolledBack(signer.keys().getFirst());
      }
      pass(world.dice.oneOf(0, 1, 10));
      world.signers.forEach(SimulatedSigner::start);
      world.machines.forEach(world::start);
      return slotsUntilFinality();
    }

    private long slotsUntilFinality() {
      long slot = world.params.slotAt(world.agenda.now());
      return slotsUntil(() -> world.promises.chain().getLast().slot() > slot);
    }

    private void mendAndSeeItGiveWay() {
      world.wires.mend();
      slotsUntil(() -> tenureOf(single) != Tenure.ADMITTED);
      pass(10);
    }

    /** In a round that began after the call, so no old vote is taken for a new one. */
    private long slotsUntilTheSignerVotes() {
      Position before =
          requireNonNull(world.machines.getFirst().process).engine.consensus().position();
      return slotsUntil(() -> signer.promises.lastVoted().isAfter(before));
    }

    private static Tenure tenureOf(Machine machine) {
      return requireNonNull(machine.process).engine.consensus().keyStates().getFirst().tenure();
    }

    private long slotsUntil(BooleanSupplier isSo) {
      long startMillis = world.agenda.now();
      new Run(world, 0).await("the story goes on", List.of(single), _ -> isSo.getAsBoolean());
      return Math.ceilDiv(world.agenda.now() - startMillis, world.slots(1));
    }

    /** And part of one more, so that a fault may begin anywhere in a round. */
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
  void aSignerThatThawsAsItsStandbyIsCutOffSignsNothingBesideIt() {
    assertThat(tell("frozen signer")).allMatch(slots -> slots <= 10);
  }

  @Test
  void norDoesAPairThatWasCutOffWhateverRestartsOrSetsComeBetween() {
    assertThat(tell("cut pair", 2 * TELLINGS)).allMatch(slots -> slots <= 10);
  }

  @Test
  void aPairWithAnEmptySignerTakesTheKeyFromANodeThatIsCutOff() {
    assertThat(tell("pair on standby")).allMatch(slots -> slots <= 10);
  }

  @Test
  @KnownBug(value = "pair-standby-votes-late", failsWith = "slots to vote")
  void itVotesWithinFiveSlots() {
    assertThat(tell("late pair on standby")).as("slots to vote").allMatch(slots -> slots <= 5);
  }

  @Test
  void aRestartedSignerVotesWithinFiveSlots() {
    assertThat(tell("restarted signer")).allMatch(slots -> slots <= 5);
  }

  @Test
  void finalityReturnsAfterARestartOfAllPairs() {
    assertThat(tell("restart of all")).allMatch(slots -> slots <= 10);
  }

  @Test
  void soItDoesIfOneSignerHoldsMostOfManyKeys() {
    assertThat(tell("many keys", 2)).allMatch(slots -> slots <= 10);
  }

  @Test
  void soItDoesIfOneSignerWasRestoredWithItsMirror() {
    assertThat(tell("restored signer")).allMatch(slots -> slots <= 10);
  }

  @Test
  void aPairThatTookOverWithOneNodeKeepsTheKeyWhenItRestarts() {
    assertThat(tell("half a pair on standby", 4)).allMatch(slots -> slots <= 10);
  }

  @Test
  void aSignerThatRanWithoutItsKeyLearnsOfTheStandby() {
    assertThat(tell("keyless signer", 4)).allMatch(slots -> slots <= 10);
  }

  @Test
  void aStallEndsThoughOneNodeOfEachPairHasNoPeers() {
    assertThat(tell("deaf nodes", 6)).allMatch(slots -> slots <= 10);
  }

  @Test
  void andNoSuchPairThenRaisesAnAlarm() {
    assertThat(tell("deaf nodes after a stall", 6)).allMatch(slots -> slots <= 10);
  }

  @Test
  void aPairKnowsItsOwnClaimsHoweverOftenItsLinksFlapped() {
    assertThat(tell("flapping links", 4)).allMatch(slots -> slots <= 10);
  }
}
