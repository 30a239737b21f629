package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.crypto.Key;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.validator.Tenure;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.signer.Signer;
import lab.Dice;
import lab.sim.Scenario.Role;
import org.junit.jupiter.api.Test;

/** S4: members stop in the round that ends their set, and the next set needs none of them. */
class HandoverStoriesTest {
  private static final int TELLINGS = 10;
  private static final int KEYS = 8;
  private static final int EPOCH = 12;

  /** {@link CheapSignatures} loads this afresh. It gives the promise that broke, or else "". */
  public static final class Stories implements BiFunction<String, Long, String> {
    @Override
    public String apply(String name, Long number) {
      Story story = new Story(number);
      try {
        switch (name) {
          case "failover" -> story.bringTheOldQuorumBackToAReplacedMachine();
          case "restored folders" -> story.restoreThoseThatVotedInTheNextSet();
          case "waiting claims" -> story.stallAsTheNewcomersFailOver();
          default -> story.restartAllBeforeAWhollyNewSet();
        }
        return "";
      } catch (Violation violation) {
        return violation.promise;
      }
    }
  }

  /** Keys 4 to 7 are the old set. Key 7 has a standby. */
  private static final class Story {
    private final World world;
    private final Run run;
    private final Machine replaced;
    private final Machine standby;

    Story(long number) {
      Dice dice = new Dice(1, number);
      List<Role> roles = new ArrayList<>(Collections.nCopies(KEYS - 1, Role.SOUND));
      roles.add(Role.TWIN);
      ChainParams params = ChainParams.preset(4000, dice.oneOf(1200, 6000));
      List<Fault> faults = List.of(Fault.TWINS);
      world =
          new World(
              dice,
              new Scenario(params, roles, KEYS, KEYS, EPOCH, 1, faults, 25, 10, false, false),
              null);
      world.isHealed = true;
      run = new Run(world, number);
      replaced = world.machines.get(KEYS - 1);
      standby = world.machines.getLast();
      standby.isRetired = true;
      world.promises.hasStandby(keyOf(KEYS - 1));
      run.boot();
      seat(1, 4, 5, 6, 7);
    }

    void bringTheOldQuorumBackToAReplacedMachine() {
      IntStream.range(2, 20).forEach(epoch -> seat(epoch, 0, 1, 4, 7));
      List<Machine> leavers = world.machines.subList(5, 7);
      comeToTheLastBlock();
      world.wires.isolateOnly(List.of(replaced));
      stopAtTheirPrecommits(leavers);

      standby.log = new MemoryDisk();
      standby.mirror = new MemoryDisk();
      standby.isRetired = false;
      world.start(standby);
      run.await("the standby takes over", List.of(standby), Story::isAdmitted);
      pass(20);

      int sealed = world.promises.countSealsOf(replaced);
      requireNonNull(replaced.process).kill();
      world.wires.split(world.machines.subList(5, 8));
      world.machines.forEach(world::start);
      pass(20);
      int late = world.promises.countSealsOf(replaced) - sealed;
      Promises.require(late == 0, "a replaced machine seals nothing", replaced, late);
      mend();
    }

    void restartAllBeforeAWhollyNewSet() {
      IntStream.range(2, 20).forEach(epoch -> seat(epoch, 0, 1, 2, 3));
      comeToTheLastBlock();
      world.machines.subList(0, 4).forEach(each -> requireNonNull(each.process).cutPower());
      requireNonNull(replaced.process).cutPower();
      stopAtTheirPrecommits(world.machines.subList(5, 7));
      requireNonNull(world.machines.get(4).process).cutPower();
      world.wires.mend();
      world.machines.subList(0, KEYS - 1).forEach(world::start);
      replaced.isRetired = true;
      mend();
    }

    /** Key 6 misses the handover, and key 1 stops for good. Only keys 0 and 4 see it through. */
    void restoreThoseThatVotedInTheNextSet() {
      IntStream.range(2, 20).forEach(epoch -> seat(epoch, 0, 1, 4, 7));
      List<Machine> restored = List.of(world.machines.get(0), world.machines.get(4));
      comeToTheLastBlock();
      restored.forEach(each -> each.backUp());
      IntStream.of(1, 2, 3, 6)
          .mapToObj(world.machines::get)
          .forEach(each -> requireNonNull(each.process).kill());
      world.machines.subList(1, 4).forEach(each -> each.isRetired = true);
      stopAtTheirPrecommits(List.of(world.machines.get(5), replaced));
      pass(4);

      for (Machine machine : restored) {
        Machine.Backup backup = requireNonNull(machine.backup);
        requireNonNull(machine.process).cutPower();
        machine.chain = backup.chain();
        machine.log = backup.log();
        machine.hasLostChain = true;
        machine.hasLostLog = true;
      }
      world.wires.mend();
      world.machines.forEach(world::start);
      // The next round needs a skip in any case, since they have lost the block that they prevoted.
      run.await(
          "the change block is final again",
          restored,
          each -> each.chain.checkpoint().header().number() >= 2 * EPOCH);
    }

    /**
     * Key 4 is dead, and key 6 crashes in the round that would admit keys 0 and 1 on empty disks.
     */
    void stallAsTheNewcomersFailOver() {
      IntStream.range(2, 20).forEach(epoch -> seat(epoch, 0, 1, 4, 7));
      List<Machine> newcomers = world.machines.subList(0, 2);
      Machine crashing = world.machines.get(6);
      until(() -> world.promises.chain().size() > 2 * EPOCH - 3);
      world.machines.get(4).isRetired = true;
      requireNonNull(world.machines.get(4).process).kill();
      for (Machine machine : newcomers) {
        requireNonNull(machine.process).kill();
        machine.log = new MemoryDisk();
        machine.mirror = new MemoryDisk();
        machine.hasLostLog = true;
        world.start(machine);
      }
      until(() -> hasVotedForTheChange(crashing, VoteKind.PREVOTE));
      requireNonNull(crashing.process).kill();
      if (!newcomers.stream().allMatch(this::hasAnEchoedClaim)) {
        return; // The next set has no quorum that any rule could admit.
      }
      pass(8);
      world.start(crashing);
      run.await(
          "the next set goes on",
          newcomers,
          each -> each.chain.checkpoint().header().number() > 2 * EPOCH);
    }

    private boolean hasAnEchoedClaim(Machine machine) {
      return consensusOf(machine).keyStates().getFirst().claim() instanceof Claim claim
          && world.promises.sealed().stream()
              .anyMatch(block -> block.echo().contains(claim.toChallenge()));
    }

    private void until(BooleanSupplier isSo) {
      long deadlineMillis = world.agenda.now() + world.slots(4 * EPOCH);
      while (!isSo.getAsBoolean()) {
        Promises.require(world.agenda.now() < deadlineMillis, "the story goes on", "all", "stuck");
        world.agenda.runUntil(world.agenda.now() + 1);
      }
    }

    private void mend() {
      world.wires.mend();
      long slot = world.params.slotAt(world.agenda.now());
      List<Machine> sound = world.machinesOf(Role.SOUND);
      run.await("finality resumes", sound, each -> each.chain.checkpoint().header().slot() > slot);
    }

    private void seat(int epoch, int... members) {
      List<Key> keys = IntStream.of(members).mapToObj(this::keyOf).toList();
      ((DrawnSets) world.rules).stage((long) epoch * EPOCH, keys);
    }

    private void comeToTheLastBlock() {
      while (world.promises.chain().size() < 2 * EPOCH) {
        world.agenda.runUntil(world.agenda.now() + world.params.gossipMillis());
      }
      world.agenda.runUntil(world.agenda.now() + world.params.gossipMillis());
    }

    /** Each hears nothing from then on, and has time to send that vote. */
    private void stopAtTheirPrecommits(List<Machine> members) {
      List<Machine> hearing = new ArrayList<>(members);
      while (!hearing.isEmpty()) {
        world.agenda.runUntil(world.agenda.now() + 1);
        for (Machine member :
            hearing.stream()
                .filter(each -> hasVotedForTheChange(each, VoteKind.PRECOMMIT))
                .toList()) {
          hearing.remove(member);
          world.machines.forEach(other -> world.wires.cut(other, member));
        }
      }
      world.agenda.runUntil(world.agenda.now() + world.params.gossipMillis());
      members.forEach(each -> requireNonNull(each.process).cutPower());
    }

    private boolean hasVotedForTheChange(Machine member, VoteKind kind) {
      return world.promises.castBy(member).stream()
              .map(Vote::ballot)
              .anyMatch(ballot -> ballot.kind() == kind && ballot.target().number() == 2 * EPOCH)
          || consensusOf(member).checkpoint().header().number() >= 2 * EPOCH;
    }

    private Key keyOf(int index) {
      return Signer.keyOf(world.seeds.get(index));
    }

    private static boolean isAdmitted(Machine machine) {
      return consensusOf(machine).keyStates().getFirst().tenure() == Tenure.ADMITTED;
    }

    private static Consensus consensusOf(Machine machine) {
      return requireNonNull(machine.process).engine.consensus();
    }

    /** And part of one more, so that a fault may begin anywhere in a slot. */
    private void pass(int slots) {
      long millis = world.dice.between(world.slots(slots), world.slots(slots + 1));
      world.agenda.runUntil(world.agenda.now() + millis);
    }
  }

  private static List<String> tell(String name) {
    BiFunction<String, Long, String> stories = CheapSignatures.create(Stories.class);
    return LongStream.range(0, TELLINGS).mapToObj(number -> stories.apply(name, number)).toList();
  }

  @Test
  void anOldQuorumThatMissedItsEndDoesNotBackAReplacedMachine() {
    assertThat(tell("failover")).containsOnly("");
  }

  @Test
  void finalityReturnsIfAllRestartJustBeforeAWhollyNewSet() {
    assertThat(tell("restart of all")).containsOnly("");
  }

  @Test
  void theOldSetEndsAgainIfHalfOfTheNextIsRestoredToBeforeThat() {
    assertThat(tell("restored folders")).containsOnly("");
  }

  @Test
  void theNextSetGoesOnThoughItsNewcomersFailOverJustBeforeAStall() {
    assertThat(tell("waiting claims")).containsOnly("");
  }
}
