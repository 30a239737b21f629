package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.Tenure;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Justifications;
import kestrel.signer.Signer;
import lab.Dice;
import lab.sim.Scenario.Role;
import org.junit.jupiter.api.Test;

/** S4 and S7.1: a machine is cut off in the very round that finalizes its standby's claim. */
class FailoverStoriesTest {
  private static final int TELLINGS = 10;
  private static final String NOT_STAGED = "the backers come back in the replaced machine's round";

  /** {@link CheapSignatures} loads this afresh. It gives the promise that broke, or else "". */
  public static final class Stories implements Function<Long, String> {
    @Override
    public String apply(Long number) {
      try {
        new Story(number).restartTheBackersThatFinalizedTheClaim();
        return "";
      } catch (Violation violation) {
        return violation.promise;
      }
    }
  }

  /** Of four members, the last has a standby. */
  private static final class Story {
    private final World world;
    private final Run run;
    private final List<Machine> backers;
    private final Machine replaced;
    private final Machine standby;

    Story(long number) {
      Dice dice = new Dice(1, number);
      List<Role> roles = List.of(Role.SOUND, Role.SOUND, Role.SOUND, Role.TWIN);
      ChainParams params = ChainParams.preset(4000, dice.oneOf(1200, 6000));
      List<Fault> faults = List.of(Fault.TWINS);
      world =
          new World(
              dice, new Scenario(params, roles, 4, 4, 0, 1, faults, 25, 10, false, false), null);
      world.isHealed = true;
      run = new Run(world, number);
      backers = world.machines.subList(0, 2);
      replaced = world.machines.get(3);
      standby = world.machines.getLast();
      standby.isRetired = true;
      world.promises.hasStandby(Signer.keyOf(world.seeds.get(3)));
      run.boot();
    }

    void restartTheBackersThatFinalizedTheClaim() {
      pass(12);
      Position lastHeard = cutOffAsTheStandbyClaims();
      long before = world.promises.chain().getLast().number();
      for (Machine backer : backers) {
        until(() -> backer.chain.checkpoint().header().number() > before);
      }
      until(() -> keyOn(standby).tenure() == Tenure.ADMITTED || isPast(standby, lastHeard));
      Promises.require(keyOn(standby).voting(), NOT_STAGED, standby, lastHeard);
      backers.forEach(each -> requireNonNull(each.process).kill());

      world.wires.withhold((to, message) ->
          to.equals(replaced)
              && (message instanceof Announce
                  || message instanceof Blocks
                  || message instanceof Justifications));
      world.wires.split(List.of(replaced, backers.getFirst(), backers.getLast()));
      backers.forEach(world::start);
      backers.forEach(each -> Promises.require(!isPast(each, lastHeard), NOT_STAGED, each, ""));
      pass(8);
      int sealed = world.promises.countSealsOf(replaced);
      pass(20);
      int late = world.promises.countSealsOf(replaced) - sealed;
      Promises.require(late == 0, "a replaced machine seals nothing", replaced, late);

      world.wires.mend();
      long slot = world.params.slotAt(world.agenda.now());
      run.await(
          "finality resumes", backers, each -> each.chain.checkpoint().header().slot() > slot);
    }

    /** Its uplink fails first. The claim is held up until it has entered the next round. */
    private Position cutOffAsTheStandbyClaims() {
      standby.log = new MemoryDisk();
      standby.mirror = new MemoryDisk();
      standby.isRetired = false;
      world.start(standby);
      pass(3);
      world.machines.forEach(other -> world.wires.cut(replaced, other));
      until(() -> keyOn(standby).claim() != null);
      world.machines.forEach(other -> world.wires.cut(standby, other));
      world.agenda.runUntil(world.agenda.now() + world.params.gossipMillis());
      world.wires.isolateOnly(List.of(replaced));
      return consensusOf(replaced).position();
    }

    private void until(BooleanSupplier isSo) {
      long deadlineMillis = world.agenda.now() + world.slots(30);
      while (!isSo.getAsBoolean()) {
        Promises.require(world.agenda.now() < deadlineMillis, "the story goes on", "all", "stuck");
        world.agenda.runUntil(world.agenda.now() + world.params.gossipMillis() / 50);
      }
    }

    private void pass(int slots) {
      world.agenda.runUntil(world.agenda.now() + world.slots(slots));
    }

    private static boolean isPast(Machine machine, Position position) {
      return consensusOf(machine).position().isAfter(position);
    }

    private static KeyState keyOn(Machine machine) {
      return consensusOf(machine).keyStates().getFirst();
    }

    private static Consensus consensusOf(Machine machine) {
      return requireNonNull(machine.process).engine.consensus();
    }
  }

  @Test
  void backersThatFinalizedTheClaimAndRestartedDoNotKeepTheReplacedMachineSealing() {
    Function<Long, String> stories = CheapSignatures.create(Stories.class);

    List<String> broken = LongStream.range(0, TELLINGS).mapToObj(stories::apply).toList();

    assertThat(broken).containsOnly("");
  }
}
