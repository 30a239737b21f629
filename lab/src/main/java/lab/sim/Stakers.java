package lab.sim;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import kestrel.signer.Signer;
import kestrel.wallet.AccountState;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import kestrel.wallet.StorageItem;
import lab.Dice;
import lab.ledger.Genesis;

/**
 * The operators of a run with elections, who stand, rotate keys and step down. Elections are judged
 * by which of their machines are really running, and not by what the program has recorded.
 */
final class Stakers {
  /**
   * A set is announced at most a block and this many paces after those that its members' answers
   * name.
   */
  private static final int ROLL_CALL_PACES = 3;

  /** Five to evict a silent member, one to elect another, one to hand over, and one to spare. */
  private static final long EPOCHS_FOR_A_CHANGE = 8;

  private final class Operator {
    final SigningKey account;
    final byte[] firstSeed;
    final Machine machine;
    final List<Key> keys = new ArrayList<>();
    final List<Transaction> sent = new ArrayList<>();
    long stake;
    boolean isStanding;

    /** It asks for a new key whenever the last one has been seated, and never stops. */
    boolean isRestless;

    Operator(int index, byte[] seed) {
      this.account = rules.accountOf(index);
      this.firstSeed = seed;
      this.machine =
          world.machines.stream().filter(each -> each.seeds.contains(seed)).findAny().orElseThrow();
      this.isStanding = index < world.scenario.smallestSet();
      this.stake = isStanding ? Genesis.STAKE - index : 0;
      keys.add(Signer.keyOf(seed));
    }

    void stand() {
      stake = Genesis.STAKE + dice.oneOf(1, 1, -1) * dice.between(1000, 1L << 40);
      isStanding = true;
      send(new Call.Bond(BigInteger.valueOf(stake)));
      register(firstSeed);
    }

    void stepDown() {
      world.note(machine, "stepping down");
      isStanding = false;
      send(new Call.StepDown());
    }

    /** The node is restarted with the new key beside the old ones. */
    void rotate() {
      if (isStanding && machine.process != null) {
        world.note(machine, "rotations");
        byte[] seed = dice.hash().toBytes();
        machine.process.kill();
        machine.seeds.add(seed);
        keys.add(Signer.keyOf(seed));
        world.generateKeys(machine, List.of(seed));
        world.start(machine);
        register(seed);
      }
    }

    private void register(byte[] seed) {
      SigningKey voter = SigningKey.fromSeed(seed);
      send(Call.Register.of(world.genesis.hash(), account.key(), voter));
    }

    private void send(Call call) {
      sent.add(new Draft(world.genesis.hash(), sent.size(), call).sign(account));
    }

    void sendAgainUntilFinal() {
      byte[] record = rules.stateAfter(finalized()).get(StorageItem.account(account.key()));
      int nonce = (int) AccountState.decode(requireNonNull(record)).nonce();
      if (nonce < sent.size() && dice.oneOf(world.machines).process instanceof SimulatedNode node) {
        node.executor.admit(List.of(sent.get(nonce)), true);
      }
    }
  }

  private final World world;
  private final ElectedSets rules;
  private final Dice dice;
  private final List<Operator> operators = new ArrayList<>();
  private ValidatorSet set;

  Stakers(World world, ElectedSets rules) {
    this.world = world;
    this.rules = rules;
    this.dice = world.dice;
    this.set = requireNonNull(world.genesis.announcement());
  }

  void begin(Faults faults) {
    for (byte[] seed : world.seeds) {
      operators.add(new Operator(operators.size(), seed));
    }
    long lastsMillis = world.slots(world.scenario.faultySlots());
    for (Operator operator : operators) {
      boolean isSound = operator.machine.role == Scenario.Role.SOUND;
      if (!operator.isStanding) {
        faults.later(dice.between(0, lastsMillis), operator::stand);
      } else if (isSound && dice.percent(10)) {
        faults.later(dice.between(0, lastsMillis), operator::stepDown);
      } else if (isSound && dice.percent(20)) {
        faults.later(dice.between(0, lastsMillis), operator::rotate);
      } else {
        operator.isRestless = isSound && dice.percent(15);
      }
    }
    eachSlot();
  }

  /** The seats must keep going to the greatest stakes that run, until all are theirs. */
  void demandTheRightSet(Run run) {
    List<Machine> sound = world.machinesOf(Scenario.Role.SOUND);
    long least = Long.MAX_VALUE;
    long improvedAtNumber = 0;
    for (long wrong = wrongSeats(); wrong > 0; wrong = wrongSeats()) {
      long number = finalized().number();
      if (wrong < least) {
        least = wrong;
        improvedAtNumber = number;
      } else if (number - improvedAtNumber > EPOCHS_FOR_A_CHANGE * world.scenario.changeEvery()) {
        throw new Violation("the greatest stakes that run are seated", wrong + run.describeAll());
      }
      run.await("finality resumes", sound, _ -> finalized().number() > number);
    }
  }

  /** Those that should be filled or vacated, or should pass to a new key. */
  private long wrongSeats() {
    Set<Operator> deserving =
        operators.stream()
            .filter(each -> each.isStanding && mayRun(each))
            .sorted(Comparator.comparingLong(each -> -each.stake))
            .limit(rules.seats)
            .collect(Collectors.toSet());
    if (deserving.isEmpty()) {
      return 0;
    }
    return operators.stream()
        .filter(each -> !mayLinger(each))
        .filter(each ->
            (deserving.contains(each) && !each.isRestless)
                ? !set.contains(each.keys.getLast())
                : deserving.contains(each) != isSeated(each))
        .count();
  }

  /**
   * A silent member goes only for a candidate, whose own wait is counted. One that has stepped down
   * stays while the others would lack a quorum.
   */
  private boolean mayLinger(Operator operator) {
    if (operator.isStanding) {
      return !mayRun(operator);
    }
    long silent =
        operators.stream()
            .filter(each -> isSeated(each) && !each.machine.role.mustVote() && !answers(each))
            .count();
    return silent > (set.size() - 2) / 3;
  }

  /** A twin answers the roll call until it gives up its key, and a dissenter until it halts. */
  private boolean answers(Operator operator) {
    return operator.machine.highestFinalized >= finalized().number() - 1
        && operator.machine.process instanceof SimulatedNode node
        && node.engine.consensus().keyStates().stream()
            .anyMatch(state -> state.voting() && set.contains(state.key()));
  }

  /** A twin or a dissenter may or may not answer, and is right to keep its seat while it does. */
  private boolean mayRun(Operator operator) {
    return switch (operator.machine.role) {
      case TWIN, DISSENTER -> isSeated(operator);
      default -> operator.machine.role.mustVote();
    };
  }

  private void eachSlot() {
    for (Operator operator : operators) {
      if (operator.isRestless && set.contains(operator.keys.getLast())) {
        operator.rotate();
      }
      operator.sendAgainUntilFinal();
    }
    world.agenda.after(world.slots(1), this::eachSlot);
  }

  /** Call when a block is first finalized. */
  void judge(Header block) {
    if (block.announcement() == null) {
      return;
    }
    set = block.announcement();
    world.count("handovers");
    long rollCall = block.number() - 1 - ROLL_CALL_PACES * world.params.slotsIn(1);
    int tolerated = (set.size() - 1) / 3;
    List<Machine> members =
        operators.stream().filter(this::isSeated).map(each -> each.machine).toList();
    List<Machine> absent =
        members.stream().filter(each -> highestFinalizedWithKeysOf(each) < rollCall).toList();
    Promises.require(
        absent.size() <= tolerated, "no handover to a set without a quorum", set, absent);
    if (members.stream().filter(each -> each.role != Scenario.Role.SOUND).count() > tolerated) {
      throw new Unjudged("a set with more than f faulty members");
    }
  }

  private long highestFinalizedWithKeysOf(Machine machine) {
    return world.machines.stream()
        .filter(each -> each.seeds.equals(machine.seeds))
        .mapToLong(each -> each.highestFinalized)
        .max()
        .orElseThrow();
  }

  private boolean isSeated(Operator operator) {
    return operator.keys.stream().anyMatch(set::contains);
  }

  private Header finalized() {
    return world.promises.chain().getLast();
  }
}
