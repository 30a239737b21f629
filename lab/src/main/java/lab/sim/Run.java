package lab.sim;

import static java.util.Objects.requireNonNull;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import org.jspecify.annotations.Nullable;

/** One run: faults, healing, and then the demand for progress. */
final class Run {
  /** For connections to time out and be made again, which does not shrink with the slot. */
  private static final long DEADLINE_MILLIS = 20_000;

  private static final int DEADLINE_SLOTS = 30;
  private static final int STUCK_SLOTS = 5;

  private static final int CLOCK_RECOVERY_SLOTS = 10;
  private static final int AFTERMATH_SLOTS = 150;

  private final World world;
  private final long number;
  private long recoveryMillis = -1;

  Run(World world, long number) {
    this.world = world;
    this.number = number;
  }

  Outcome play() {
    try {
      world.trace("all", "***", world.scenario);
      if (world.pairs == null) {
        playSingly();
      } else {
        world.trace("all", "***", world.pairs);
        new PairRun(world, world.pairs, this).play();
      }
      return outcome(null, "");
    } catch (Unjudged unjudged) {
      world.count("runs cut short by " + unjudged.getMessage());
      return outcome(null, "");
    } catch (Violation violation) {
      return outcome(violation.promise, requireNonNull(violation.getMessage()));
    } catch (RuntimeException e) {
      StringWriter stack = new StringWriter();
      e.printStackTrace(new PrintWriter(stack));
      return outcome(
          "no exception", stack.toString().lines().limit(8).collect(Collectors.joining("\n")));
    }
  }

  private void playSingly() {
    Faults faults = new Faults(world);
    boot();
    faults.begin();
    if (world.scenario.hasOnlyLiars()) {
      new Punctuality(world, this).watch();
    } else {
      letFaultsStrike();
    }
    faults.heal();
    demandProgress();
    demandPlaces();
    liveThroughForgottenSlots();
    if (world.stakers != null) {
      world.stakers.demandTheRightSet(this);
    }
  }

  /** N5: a network with no room takes newcomers, though strangers may win every turn. */
  private void demandPlaces() {
    List<Machine> sound = world.machinesOf(Scenario.Role.SOUND);
    if (sound.size() > 1 && !world.scenario.has(Fault.STRANGERS)) {
      await(
          "every node finds a place",
          sound,
          machine -> requireNonNull(machine.process).hasAPlace());
    }
  }

  /** A key that has forgotten a seal can only repeat it once that slot comes. */
  private void liveThroughForgottenSlots() {
    long slot = world.promises.chain().getLast().slot();
    Long last = world.promises.forgottenSlots().floor(slot + world.params.slotsIn(AFTERMATH_SLOTS));
    if (last != null && last > slot) {
      world.count("runs that lived through a forgotten seal");
      world.agenda.runUntil(
          world.agenda.now() + (last - slot + 2) * world.params.slotMillis() * 16 / 15);
    }
  }

  void letFaultsStrike() {
    world.agenda.runUntil(
        world.params.genesisMillis()
            + world.slots(world.scenario.faultySlots())
            + world.dice.nextInt(6000));
  }

  void boot() {
    for (Machine machine : world.machines) {
      world.generateKeys(machine, machine.seeds);
      if (machine.role == Scenario.Role.TRAITOR) {
        world.promises.excuse(machine);
      }
      boolean isLate = machine.role == Scenario.Role.TWIN && world.dice.percent(50);
      long withinMillis = isLate ? world.slots(world.scenario.faultySlots()) / 2 : 1000;
      world.agenda.after(world.dice.nextLong(withinMillis), () -> world.start(machine));
    }
    submitTransactions();
  }

  private void submitTransactions() {
    submitTo(world.dice.oneOf(world.machines));
    world.agenda.after(world.dice.between(1, world.slots(3)), this::submitTransactions);
  }

  Transaction submitTo(Machine machine) {
    Transaction transaction = Transaction.ofContent(world.dice.hash().toBytes());
    if (machine.process != null) {
      machine.accepted.add(transaction);
      machine.process.executor.admit(List.of(transaction), true);
    }
    return transaction;
  }

  void demandProgress() {
    long healedMillis = world.agenda.now();
    Predicate<Header> isNew = madeFromNowOn();
    List<Machine> sound =
        world.machines.stream()
            .filter(machine -> machine.role.mustFollow() && !machine.quirk.isFatal())
            .toList();
    submitTo(world.dice.oneOf(sound));
    List<Transaction> accepted = sound.stream().flatMap(each -> each.accepted.stream()).toList();
    Predicate<Machine> hasMovedOn = machine -> isNew.test(machine.chain.checkpoint().header());
    long allowedMillis = world.slots(CLOCK_RECOVERY_SLOTS + changesPiledUp());
    await("finality resumes", sound, hasMovedOn);
    recoveryMillis = world.agenda.now() - healedMillis;
    if (world.pairs == null
        && world.scenario.hasOnlyWrongClocks()
        && recoveryMillis > allowedMillis) {
      throw new Violation(
          "finality is back within 10 slots of right clocks",
          "it took " + recoveryMillis + " ms, of " + allowedMillis);
    }
    await(
        "accepted transactions are finalized",
        sound,
        machine ->
            accepted.stream().allMatch(requireNonNull(machine.process).executor::hasFinalized));
    List<Machine> untwinned =
        sound.stream()
            .filter(each -> each.role.mustVote())
            .filter(each -> each.signer == null || each.signer.shape != PairPlan.Shape.TWINNED)
            .toList();
    await("keys vote again", untwinned, Run::isBackAtWork);
    List<Machine> dissenters = world.machinesOf(Scenario.Role.DISSENTER);
    await(
        "a dissenter halts or follows",
        dissenters,
        machine -> hasMovedOn.test(machine) || consensusOf(machine).isDiverged());
  }

  /** After wrong clocks a slot no longer tells when its block was made. */
  private Predicate<Header> madeFromNowOn() {
    if (!world.scenario.hasWrongClocks()) {
      long slot = world.params.slotAt(world.agenda.now());
      return header -> header.slot() > slot;
    }
    Set<UnsealedHeader> before = world.promises.sealed();
    int known = world.promises.chain().size();
    return tip ->
        world.promises.chain().stream()
            .limit(tip.number() + 1)
            .skip(known)
            .map(Header::unsealed)
            .anyMatch(block -> !before.contains(block) && world.promises.sealed().contains(block));
  }

  static boolean isBackAtWork(Machine machine) {
    ConsensusStatus status = consensusOf(machine).status();
    return status.caughtUp()
        && !requireNonNull(machine.process).lacksKeys()
        && status.keys().stream().allMatch(key -> key.voting() || !key.member());
  }

  /** Piled-up set changes extend the deadline, but only while every late node keeps finalizing. */
  void await(String promise, List<Machine> machines, Predicate<Machine> isKept) {
    long deadlineMillis = world.agenda.now() + DEADLINE_MILLIS + world.slots(DEADLINE_SLOTS);
    long extendedMillis = deadlineMillis + world.slots(changesPiledUp());
    long lowest = 0;
    long roseMillis = world.agenda.now();
    while (!machines.stream().allMatch(isKept)) {
      long nowMillis = world.agenda.now();
      List<Machine> late = machines.stream().filter(isKept.negate()).toList();
      long height =
          late.stream()
              .mapToLong(machine -> machine.chain.checkpoint().header().number())
              .min()
              .orElseThrow();
      if (height > lowest) {
        lowest = height;
        roseMillis = nowMillis;
      }
      boolean isStuck = nowMillis - roseMillis > world.slots(STUCK_SLOTS);
      if (nowMillis > (isStuck ? deadlineMillis : extendedMillis)) {
        throw new Violation(promise, "not on " + late + describeAll());
      }
      world.agenda.runUntil(nowMillis + world.params.gossipMillis());
    }
  }

  /** Each set must finalize its own change block, in a round that may take most of a slot. */
  long changesPiledUp() {
    Header last = world.promises.chain().getLast();
    long highest =
        LongStream.concat(
                world.promises.sealed().stream().mapToLong(UnsealedHeader::number),
                world.machines.stream()
                    .filter(machine -> machine.process != null && machine.role.mustFollow())
                    .mapToLong(machine -> consensusOf(machine).head().number()))
            .max()
            .orElse(0);
    int every = world.scenario.changeEvery();
    return every == 0 ? 0 : Math.max(0, highest - last.number()) / every;
  }

  String describeAll() {
    return world.machines.stream().map(Run::describe).collect(Collectors.joining())
        + world.signers.stream()
            .map(signer ->
                "\n  %s %s of %s: %s"
                    .formatted(
                        signer,
                        signer.shape,
                        signer.nodes,
                        Brief.of(String.valueOf(signer.status()))))
            .collect(Collectors.joining());
  }

  private static String describe(Machine machine) {
    if (machine.process == null) {
      return "\n  %s %s is down".formatted(machine, machine.role);
    }
    ConsensusStatus status = consensusOf(machine).status();
    return "\n  %s %s: %s, finalized %s, head %s, slot %d, led by %d ms, keys %s, peers %s"
        .formatted(
            machine,
            machine.role,
            status.position(),
            status.finalized().header(),
            status.head(),
            status.slot(),
            status.ledMillis(),
            status.keys().stream()
                .map(key ->
                    (key.member() ? "member " : "")
                        + (key.voting() ? "voting" : key.trusted() ? "silent" : "untrusted"))
                .toList(),
            machine.process.engine.peers().stream().map(PeerSummary::address).toList());
  }

  static Consensus consensusOf(Machine machine) {
    return requireNonNull(machine.process).engine.consensus();
  }

  private Outcome outcome(@Nullable String broken, String detail) {
    world.promises.openBugsShown().forEach(bug -> world.count(bug.countName()));
    world.counts.put("finalized blocks", world.promises.chain().size() - 1L);
    world.counts.put("simulated seconds", world.agenda.now() / 1000);
    return new Outcome(
        number,
        broken,
        detail,
        world.digest,
        world.params.unitMillis(),
        recoveryMillis,
        world.counts);
  }
}
