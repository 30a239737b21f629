package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.Tenure;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.Position;
import kestrel.signer.RoundsLog;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import lab.Dice;
import lab.sim.Scenario.Role;
import org.junit.jupiter.api.Test;

/** S13.4: every node goes back to before a key's last admission, and the key then fails over. */
class SkipStoriesTest {
  private static final int TELLINGS = 2;
  private static final long SKIPPED_TO = 1_000_000;

  /** {@link CheapSignatures} loads this afresh. It gives the promise that broke, or else "". */
  public static final class Stories implements BiFunction<String, Long, String> {
    @Override
    public String apply(String name, Long number) {
      try {
        Story story = new Story(number);
        story.giveUpTheLastAdmission();
        switch (name) {
          case "frozen" -> story.wakeBesideTheStandby();
          case "down" -> story.returnAfterTheFailover(0);
          case "copied chain" -> story.returnAfterTheFailover(1);
          case "trusted" -> {
            story.trustTheOldLogAsBeforeTheSkip();
            story.returnAfterTheFailover(1);
          }
          default -> story.returnAfterTheFailover(60);
        }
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
    private final List<Machine> others;
    private final Machine old;
    private final Machine standby;

    /** The base of the term that is given up is no lower. */
    private long formerBase;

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
      others = world.machines.subList(0, 3);
      old = world.machines.get(3);
      standby = world.machines.getLast();
      standby.isRetired = true;
      world.promises.hasStandby(Signer.keyOf(world.seeds.get(3)));
      run.boot();
    }

    void giveUpTheLastAdmission() {
      pass(8);
      ChainDisk backup = old.chain.copy();
      pass(50);
      processOf(old).kill();
      world.start(old);
      formerBase = old.chain.checkpoint().header().number() - 1;
      awaitAdmission(old);
      for (Machine machine : world.machines.subList(0, 4)) {
        processOf(machine).kill();
        machine.chain = backup.copy();
        skip(machine);
      }
      world.giveUpAbove(backup.checkpoint().header().number());
      others.forEach(world::start);
    }

    void trustTheOldLogAsBeforeTheSkip() {
      List<Key> keys = List.of(Signer.keyOf(old.seeds.getFirst()));
      try (var logs =
          SlashingProtection.open(world.genesis.hash(), keys, old.log, old.mirror, true)) {
        logs.trust(keys, formerBase + 10);
      } catch (SignerException e) {
        throw new IllegalStateException(e);
      }
    }

    /** It is frozen while the standby takes over, and hears none of that one's votes. */
    void wakeBesideTheStandby() {
      world.start(old);
      run.await("its key votes again", List.of(old), Run::isBackAtWork);
      pass(world.dice.between(0, 6));
      processOf(old).pause();
      startTheStandby();
      pass(18);
      world.wires.isolateOnly(List.of(standby));
      pass(4);
      processOf(others.getLast()).kill();
      world.wires.mend();
      world.wires.split(List.of(old, others.getFirst()));
      processOf(old).resume();
      pass(30);
      requireReplaced();
    }

    /**
     * It comes back in a stall that its key could end, while the standby is cut off.
     *
     * @param unreadSlots unless 0, it comes with a copy of the chain from so long after the
     *     failover
     */
    void returnAfterTheFailover(int unreadSlots) {
      startTheStandby();
      if (unreadSlots > 0) {
        pass(unreadSlots);
        old.chain = standby.chain.copy();
      }
      world.wires.isolateOnly(List.of(standby));
      pass(6);
      processOf(others.getLast()).kill();
      world.start(old);
      pass(30);
      requireReplaced();
    }

    private void requireReplaced() {
      Promises.require(!keyOn(old).voting(), "a replaced process gives way", old, keyOn(old));
    }

    private void startTheStandby() {
      standby.log = new MemoryDisk();
      standby.mirror = new MemoryDisk();
      standby.isRetired = false;
      world.start(standby);
      awaitAdmission(standby);
      long number = standby.chain.checkpoint().header().number();
      Promises.require(number < formerBase, "the standby claims below that term", standby, number);
    }

    private void awaitAdmission(Machine machine) {
      run.await("it is admitted", List.of(machine), it -> keyOn(it).tenure() == Tenure.ADMITTED);
    }

    /** What {@code history skip} saves (S12), once the files with the lost blocks are gone. */
    private static void skip(Machine machine) {
      ChainDisk chain = machine.chain;
      Position target = new Position(chain.checkpoint().setId(), SKIPPED_TO);
      long number = chain.checkpoint().header().number();
      try {
        for (String name : machine.log.names()) {
          if (name.startsWith("rounds-")) {
            machine.log.delete(name);
          }
        }
        RoundsLog.open(machine.log, _ -> {})
            .save(
                new SavedRounds(number, target, List.of(), chain.finalityProof()),
                List.of(),
                List.of(),
                _ -> null);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void pass(long slots) {
      world.agenda.runUntil(world.agenda.now() + world.slots(slots));
    }

    private static SimulatedNode processOf(Machine machine) {
      return requireNonNull(machine.process);
    }

    private static KeyState keyOn(Machine machine) {
      return Run.consensusOf(machine).keyStates().getFirst();
    }
  }

  private static List<String> tell(String name) {
    BiFunction<String, Long, String> stories = CheapSignatures.create(Stories.class);
    return LongStream.range(0, TELLINGS).mapToObj(each -> stories.apply(name, each)).toList();
  }

  @Test
  void theOldProcessGivesWayToAStandbyWhoseClaimIsBelowItsFormerTerm() {
    assertThat(tell("frozen")).containsOnly("");
  }

  @Test
  void soDoesOneThatWasDownFromTheSkipUntilAfterTheFailover() {
    assertThat(tell("down")).containsOnly("");
  }

  @Test
  void evenIfItStartsAboveTheStandbysClaimWhetherOrNotTheChainHasPassedItsTerm() {
    assertThat(tell("copied chain")).containsOnly("");
    assertThat(tell("long copied chain")).containsOnly("");
  }

  @Test
  @KnownBug(value = "trusted-term-outlasts-skip", failsWith = "a log never resumes")
  void orIfItsOperatorHadTrustedItsLog() {
    assertThat(tell("trusted")).containsOnly("");
  }
}
