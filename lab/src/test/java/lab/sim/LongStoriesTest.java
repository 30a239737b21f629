package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import kestrel.protocol.block.ChainParams;
import lab.Dice;
import org.junit.jupiter.api.Test;

/** What random runs are too short or too small to meet, told on the same simulator. */
class LongStoriesTest {
  /** The stories, which {@link CheapSignatures} loads afresh. Each returns the finalized height. */
  public static final class Stories implements ToLongFunction<String> {
    @Override
    public long applyAsLong(String name) {
      World world =
          switch (name) {
            case "late joiner" -> lateJoiner();
            case "deep fork" -> deepFork();
            default -> restartedBootNodes();
          };
      new Run(world, 0).demandProgress();
      return world.machines.getLast().chain.checkpoint().header().number();
    }

    private static World lateJoiner() {
      World world = booted(3, 1, 97, 25);
      kill(world.machines.getLast());
      pass(world, 5000);
      world.start(world.machines.getLast());
      return world;
    }

    private static World deepFork() {
      World world = booted(4, 0, 0, 25);
      for (Machine one : world.machines.subList(0, 2)) {
        for (Machine other : world.machines.subList(2, 4)) {
          world.wires.cut(one, other);
          world.wires.cut(other, one);
        }
      }
      pass(world, 2000);
      world.wires.mend();
      return world;
    }

    /** By then everybody else has found enough other peers. */
    private static World restartedBootNodes() {
      World world = booted(24, 0, 0, 4);
      pass(world, 10);
      List<Machine> bootNodes = world.machines.subList(0, 2);
      bootNodes.forEach(Stories::kill);
      pass(world, 20);
      bootNodes.forEach(world::start);
      return world;
    }

    private static World booted(int validators, int fullNodes, int changeEvery, int maxPeers) {
      List<Scenario.Role> roles = Collections.nCopies(validators + fullNodes, Scenario.Role.SOUND);
      Scenario scenario =
          new Scenario(
              ChainParams.preset(4000, 1200),
              roles,
              validators,
              validators,
              changeEvery,
              0,
              List.of(),
              maxPeers,
              3,
              true,
              false);
      World world = new World(new Dice(1, 0), scenario, null);
      world.isHealed = true;
      new Run(world, 0).boot();
      pass(world, 8);
      return world;
    }

    private static void kill(Machine machine) {
      requireNonNull(machine.process).kill();
    }

    private static void pass(World world, int slots) {
      world.agenda.runUntil(world.agenda.now() + world.slots(slots));
    }
  }

  private static long tell(String name) {
    return CheapSignatures.<ToLongFunction<String>>create(Stories.class).applyAsLong(name);
  }

  @Test
  void aNodeCatchesUpOverThousandsOfBlocksAndFiftySets() {
    assertThat(tell("late joiner")).isGreaterThan(5000);
  }

  @Test
  void twoForksOfAThousandBlocksBecomeOne() {
    assertThat(tell("deep fork")).isGreaterThan(1500);
  }

  @Test
  void bootNodesThatRestartAreFoundAgain() {
    assertThat(tell("restarted boot nodes")).isGreaterThan(30);
  }
}
