package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import kestrel.cli.genesis.Preset;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import kestrel.signer.Signer;
import lab.Dice;
import lab.sim.PairPlan.Shape;
import lab.sim.Scenario.Role;
import org.junit.jupiter.api.Test;

/**
 * Open bugs that cost only time. Random runs meet them seldom, and any change to the engine
 * reshuffles those, so each has its trigger staged here.
 */
class LateStoriesTest {
  private static final int TELLINGS = 24;
  private static final ChainParams FULL = ChainParams.preset(4000, 3000);
  private static final ChainParams FAST = Preset.FAST.params(4000, null);

  private static final String ALARM = "a stall raises the alarm within two slots";
  private static final String PAYMENTS = "payments go on despite one client's bug";

  /** {@link CheapSignatures} loads this afresh. It gives the promise that broke, or else "". */
  public static final class Stories implements BiFunction<String, Long, String> {
    @Override
    public String apply(String name, Long number) {
      Dice dice = new Dice(1, number);
      try {
        switch (name) {
          case "led sets" -> restartWithSetsWaiting(ledChain(dice, 2), 3);
          case "many led sets" -> restartWithSetsWaiting(inHalves(ledChain(dice, 1)), 6);
          case "wrong ghost" -> strike(pairs(dice, FAST, 4, 4, 0, Quirk.WRONG_GHOST));
          case "deaf" -> strike(pairs(dice, FAST, 2, 4, 2, Quirk.DEAF));
          case "passing key" -> strikeAsAKeyResumes(pairs(dice, FULL, 2, 2, 0, Quirk.WRONG_GHOST));
          default -> seatAPairWhoseClaimWaits(pairs(dice, FAST, 1, 2, 8, Quirk.CRASHES));
        }
        return "";
      } catch (Violation violation) {
        return violation.promise;
      }
    }

    private static World pairs(
        Dice dice, ChainParams params, int smallestSet, int keys, int changeEvery, Quirk quirk) {
      Scenario scenario = scenario(params, sound(keys), smallestSet, changeEvery, List.of());
      List<Shape> shapes = Collections.nCopies(keys, Shape.PAIR);
      World world = new World(dice, scenario, new PairPlan(scenario, shapes, quirk, true), null);
      world.isHealed = true;
      for (SimulatedSigner signer : world.signers) {
        signer.generateKeys();
        signer.start();
      }
      new Run(world, 0).boot();
      return world;
    }

    private static Scenario scenario(
        ChainParams params,
        List<Role> roles,
        int smallestSet,
        int changeEvery,
        List<Fault> faults) {
      return new Scenario(
          params, roles, roles.size(), smallestSet, changeEvery, 36, faults, 25, 10, true, false);
    }

    private static List<Role> sound(int keys) {
      return Collections.nCopies(keys, Role.SOUND);
    }

    private static void strike(World world) {
      new OneBug(world, new Run(world, 0)).play();
    }

    private static World ledChain(Dice dice, int changeEvery) {
      return new World(
          dice, scenario(FAST, sound(4), 2, changeEvery, List.of(Fault.WRONG_CLOCKS)), null);
    }

    /** Every other set is one of two halves in turn, whose keys the sets between may not need. */
    private static World inHalves(World world) {
      List<Key> keys = world.seeds.stream().map(Signer::keyOf).toList();
      for (int turn = 1; turn < 60; turn++) {
        ((DrawnSets) world.rules)
            .stage(2L * turn, List.of(keys.get(turn % 2), keys.get(turn % 2 + 2)));
      }
      return world;
    }

    /** Half of the members stop for a while, so that change blocks wait. Then all restart. */
    private static void restartWithSetsWaiting(World world, int stoppedSlots) {
      world.isHealed = true;
      Run run = new Run(world, 0);
      world.machines.forEach(each -> each.wrongByMillis = 3_600_000);
      run.boot();
      world.agenda.runUntil(world.slots(20) + world.dice.nextInt(2000));
      world.machines.subList(0, 2).forEach(each -> requireNonNull(each.process).kill());
      world.agenda.runUntil(world.agenda.now() + world.slots(stoppedSlots));
      world.machines.subList(2, 4).forEach(each -> requireNonNull(each.process).kill());
      world.machines.forEach(each -> each.wrongByMillis = 0);
      world.machines.forEach(world::start);
      run.demandProgress();
    }

    private static void strikeAsAKeyResumes(World world) {
      world.agenda.runUntil(world.slots(16));
      SimulatedSigner signer = world.signers.getFirst();
      signer.stop(true);
      signer.start();
      world.agenda.runUntil(world.agenda.now() + world.slots(1));
      until(world, () -> isVoting(signer.nodes.getFirst()));
      OneBug bug = new OneBug(world, new Run(world, 0));
      bug.strike();
      bug.stallUntilChosen();
    }

    /** The second pair is seated just after one of its nodes has restarted, and the other stops. */
    private static void seatAPairWhoseClaimWaits(World world) {
      List<Key> keys = world.seeds.stream().map(Signer::keyOf).toList();
      for (long epoch = 1; epoch < 20; epoch++) {
        ((DrawnSets) world.rules).stage(8 * epoch, epoch < 4 ? keys.subList(0, 1) : keys);
      }
      List<Machine> nodes = world.signers.getLast().nodes;
      until(world, () -> world.promises.chain().size() > 31);
      requireNonNull(nodes.getFirst().process).kill();
      world.start(nodes.getFirst());
      until(world, () -> world.promises.chain().size() > 32);
      requireNonNull(nodes.getLast().process).kill();
      Machine witness = world.machines.getFirst();
      Transaction payment = new Run(world, 0).submitTo(witness);
      world.agenda.runUntil(world.agenda.now() + world.slots(OneBug.PAYMENT_SLOTS));
      boolean isFinal = requireNonNull(witness.process).executor.hasFinalized(payment);
      Promises.require(isFinal, PAYMENTS, witness, payment);
    }

    private static boolean isVoting(Machine machine) {
      return requireNonNull(machine.process).engine.consensus().keyStates().stream()
          .anyMatch(KeyState::voting);
    }

    private static void until(World world, BooleanSupplier isSo) {
      new Run(world, 0)
          .await("the story goes on", world.machines.subList(0, 1), _ -> isSo.getAsBoolean());
    }
  }

  /** It stops at the first telling that breaks any promise. */
  private static void assertKept(String story) {
    BiFunction<String, Long, String> stories = CheapSignatures.create(Stories.class);
    for (long number = 0; number < TELLINGS; number++) {
      assertThat(stories.apply(story, number)).isEmpty();
    }
  }

  @Test
  void finalityIsBackInTimeThoughSetsHavePiledUpInTheFuture() {
    assertKept("led sets");
  }

  @Test
  @KnownBug(value = "piled-sets-slow-a-restart", failsWith = "finality is back within 10 slots")
  void soItIsIfTheyAreManyAndHaveFewMembersInCommon() {
    assertKept("many led sets");
  }

  @Test
  @KnownBug(value = "pair-misses", failsWith = ALARM)
  void aPairsAlarmIsOnTimeOnTheFastPreset() {
    assertKept("wrong ghost");
  }

  @Test
  @KnownBug(value = "pair-misses", failsWith = PAYMENTS)
  void soArePaymentsWhileOneNodeOfEachPairIsDeaf() {
    assertKept("deaf");
  }

  @Test
  @KnownBug(value = "pair-misses", failsWith = ALARM)
  void aPairsAlarmIsOnTimeThoughTheBugStrikesWhileAKeyPasses() {
    assertKept("passing key");
  }

  @Test
  @KnownBug(value = "seated-before-admitted", failsWith = PAYMENTS)
  void paymentsAreOnTimeWhenAPairIsSeatedBeforeItsSoundNodesClaimIsCarried() {
    assertKept("seated early");
  }
}
