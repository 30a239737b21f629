package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.wire.Heartbeats;
import kestrel.signer.Signer;
import lab.Dice;
import org.junit.jupiter.api.Test;

/**
 * 160 keys come back where nobody wants anything from their sentries: each public member has enough
 * members as peers.
 */
class SiteStoriesTest {
  private static final int PUBLIC = 4;
  private static final int HIDDEN = 4;
  private static final int KEYS_EACH = 20;

  /** {@link CheapSignatures} loads this afresh. It gives the slots until every key votes. */
  public static final class Stories implements BiFunction<String, Long, Long> {
    @Override
    public Long apply(String name, Long number) {
      Story story = new Story(number, name.contains("twins"));
      switch (name) {
        case "one" -> story.restart(story.hidden.subList(0, 1));
        case "site" -> story.restart(story.hidden);
        case "all" -> story.restart(story.world.machines);
        case "unheard twins" -> {
          story.loseTheTwinsHeartbeats();
          story.startTwinsInAStall();
        }
        default -> story.startTwinsInAStall();
      }
      return story.slotsUntilAllVote();
    }
  }

  private static final class Story {
    private final World world;
    private final Run run;
    private final List<Machine> open;
    private final List<Machine> hidden;
    private final List<Machine> twins;
    private final List<Machine> sentries;

    /** The hidden pin each other and one sentry. Each twin has a sentry of its own. */
    Story(long number, boolean hasTwins) {
      Dice dice = new Dice(1, number);
      int size = PUBLIC + HIDDEN + (hasTwins ? 1 : 0);
      List<Scenario.Role> roles =
          new ArrayList<>(Collections.nCopies(size + Scenario.SENTRIES, Scenario.Role.SOUND));
      if (hasTwins) {
        roles.set(size - 1, Scenario.Role.TWIN);
      }
      ChainParams params = ChainParams.preset(4000, number % 2 == 0 ? 1200 : 6000);
      List<Fault> faults = hasTwins ? List.of(Fault.TWINS) : List.of();
      world =
          new World(
              dice,
              new Scenario(
                  params, roles, size, size, 0, 1, faults, 25, 10, false, false, KEYS_EACH),
              null);
      world.isHealed = true;
      run = new Run(world, number);
      open = world.machines.subList(0, PUBLIC);
      hidden = world.machines.subList(PUBLIC, PUBLIC + HIDDEN);
      twins = world.machinesOf(Scenario.Role.TWIN);
      sentries = world.machines.reversed().subList(0, Scenario.SENTRIES);
      world.machines.forEach(machine -> machine.bootNodes.clear());
      dial(open, open);
      dial(sentries, open);
      dial(hidden, hidden);
      dial(hidden, sentries.subList(0, 1));
      for (int i = 0; i < twins.size(); i++) {
        dial(List.of(twins.get(i)), List.of(sentries.get(1 + i)));
        twins.get(i).isRetired = i > 0;
      }
      run.boot();
      pass(8);
    }

    void restart(List<Machine> machines) {
      machines.forEach(machine -> requireNonNull(machine.process).kill());
      pass(1);
      machines.forEach(world::start);
    }

    /** As sentries of version 0.3.0 may. Their challenges and claims still get through. */
    void loseTheTwinsHeartbeats() {
      Key key = Signer.keyOf(twins.getFirst().seeds.getFirst());
      world.wires.withhold((to, message) ->
          open.contains(to)
              && message instanceof Heartbeats batch
              && batch.heartbeats().stream().anyMatch(heartbeat -> heartbeat.member().equals(key)));
    }

    /** A hidden validator and a copy of its files start while the site is down. */
    void startTwinsInAStall() {
      Machine first = twins.getFirst();
      Machine copy = twins.getLast();
      hidden.forEach(machine -> requireNonNull(machine.process).kill());
      pass(5);
      requireNonNull(first.process).kill();
      world.termPromises.noteCopied(Signer.keyOf(first.seeds.getFirst()));
      copy.chain = first.chain.copy();
      copy.log = first.log.copy();
      copy.mirror = first.mirror.copy();
      copy.isRetired = false;
      twins.forEach(world::start);
      pass(8);
      hidden.forEach(world::start);
      long endMillis = world.agenda.now() + world.slots(12);
      while (world.agenda.now() < endMillis) {
        world.agenda.runUntil(world.agenda.now() + world.params.gossipMillis() / 2);
        Promises.require(
            !twins.stream().allMatch(Story::isVoting), "twins never both vote", copy, "votes too");
      }
    }

    long slotsUntilAllVote() {
      long slot = world.params.slotAt(world.agenda.now());
      run.await("keys vote again", world.machinesOf(Scenario.Role.SOUND), Run::isBackAtWork);
      return world.params.slotAt(world.agenda.now()) - slot;
    }

    private static boolean isVoting(Machine machine) {
      return requireNonNull(machine.process).engine.consensus().keyStates().stream()
          .anyMatch(KeyState::voting);
    }

    private static void dial(List<Machine> callers, List<Machine> peers) {
      callers.forEach(caller -> peers.forEach(peer -> caller.bootNodes.add(peer.address)));
    }

    private void pass(int slots) {
      long millis = world.dice.between(world.slots(slots), world.slots(slots + 1));
      world.agenda.runUntil(world.agenda.now() + millis);
    }
  }

  private static List<Long> tell(String name) {
    BiFunction<String, Long, Long> stories = CheapSignatures.create(Stories.class);
    return LongStream.range(0, 2).mapToObj(number -> stories.apply(name, number)).toList();
  }

  @Test
  void aHiddenValidatorVotesAgainWhileFinalityGoesOn() {
    assertThat(tell("one")).allMatch(slots -> slots <= 4);
  }

  @Test
  void soDoesAWholeSiteThatFinalityNeeds() {
    assertThat(tell("site")).allMatch(slots -> slots <= 10);
  }

  @Test
  void soDoAllAfterARestartOfAll() {
    assertThat(tell("all")).allMatch(slots -> slots <= 10);
  }

  @Test
  void twinsBehindSentriesOfTheirOwnNeverBothVote() {
    assertThat(tell("twins")).containsOnly(0L);
  }

  @Test
  @KnownBug(value = "unheard-twins-resume", failsWith = "votes too")
  void norDoThoseWhoseHeartbeatsNeverLeave() {
    assertThat(assertDoesNotThrow(() -> tell("unheard twins"))).containsOnly(0L);
  }
}
