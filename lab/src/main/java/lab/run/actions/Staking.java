package lab.run.actions;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.protocol.OperatorError;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.StorageItem;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.run.Action;
import lab.run.LiveNode;
import lab.run.actions.Seat.Standing;
import lab.scenario.Plan;
import lab.scenario.Section;
import lab.scenario.Step;

/**
 * Acts for the account behind each key of the target, and then waits for that to take effect, since
 * elections take some epochs.
 */
final class Staking implements Action {
  private interface Change {
    void make(Turn turn, Seat seat, SigningKey voter) throws InterruptedException;
  }

  /** Without {@code within}, a step waits this long, and then goes on whatever has happened. */
  private static final long EPOCHS_WAITED = 8;

  private static final long POLL_MILLIS = 250;

  private final Change change;
  private final Standing awaited;
  private final boolean isRequired;
  private final long withinMillis;
  private final String from;

  private Staking(Step step, Standing usual, Change change) {
    Section in = step.options();
    String[] choices =
        Stream.concat(Stream.of(usual), Stream.of(Standing.values()))
            .distinct()
            .map(Standing::toString)
            .toArray(String[]::new);
    this.awaited = Standing.valueOf(in.choice("await", choices).toUpperCase(Locale.ROOT));
    this.isRequired = in.has("within");
    this.withinMillis = in.millis("within", "0 s");
    this.from = in.text("from", "");
    this.change = change;
  }

  /** Stakes more than any validator of the genesis has, and registers the key if it is new. */
  static Staking bond(Step step) {
    Call bond =
        new Call.Bond(BigInteger.valueOf(Genesis.STAKE * step.options().count("stakes", 2)));
    boolean mustFinalize = mustFinalize(step);
    return new Staking(
        step,
        Standing.SEATED,
        (turn, seat, voter) -> {
          boolean isNew = seat.owner().read(StorageItem.votingKey(voter.key())).isEmpty();
          Call call = isNew ? new Call.Batch(List.of(bond, registration(turn, seat, voter))) : bond;
          seat.owner().send(call, mustFinalize);
        });
  }

  static Staking unbond(Step step) {
    boolean mustFinalize = mustFinalize(step);
    return new Staking(
        step,
        Standing.UNSEATED,
        (_, seat, _) -> seat.owner().send(new Call.StepDown(), mustFinalize));
  }

  /** The accounts of the node named by {@code from} register the target's keys instead. */
  static Staking rotate(Step step) {
    if (!step.options().has("from")) {
      throw step.options().wrong("from", "must name the node whose seats are taken over");
    }
    return new Staking(
        step,
        Standing.SEATED,
        (turn, seat, voter) -> seat.owner().send(registration(turn, seat, voter), true));
  }

  static Staking withdraw(Step step) {
    return new Staking(
        step,
        Standing.WITHDRAWN,
        (_, seat, _) -> seat.owner().send(new Call.Unbond(Amounts.MAX), true));
  }

  static Staking await(Step step) {
    return new Staking(step, Standing.SEATED, (_, _, _) -> {});
  }

  @Override
  public void begin(Turn turn) throws InterruptedException {
    Plan plan = turn.host().site().plan();
    List<Key> replaced = new ArrayList<>();
    plan.members().stream()
        .filter(node -> node.name().equals(from))
        .forEach(node -> replaced.addAll(node.keys()));
    List<Map.Entry<LiveNode, Seat>> seats = new ArrayList<>();
    for (LiveNode node : turn.nodes()) {
      for (SigningKey voter : node.member().signers()) {
        if (!from.isEmpty() && replaced.isEmpty()) {
          throw new OperatorError(from + " has too few keys to be rotated to " + node.name());
        }
        SigningKey account =
            Accounts.owner(plan.seed(), from.isEmpty() ? voter.key() : replaced.removeFirst());
        Seat seat = new Seat(new Signatory(turn, account, entries(turn, node)), voter.key());
        change.make(turn, seat, voter);
        seats.add(Map.entry(node, seat));
      }
    }
    await(turn, seats, isRequired ? withinMillis : usualWaitMillis(plan));
  }

  /** All are watched together, since one may have come and gone while another is awaited. */
  private void await(Turn turn, List<Map.Entry<LiveNode, Seat>> seats, long millis)
      throws InterruptedException {
    long sinceMillis = System.currentTimeMillis();
    while (!seats.isEmpty() && System.currentTimeMillis() < sinceMillis + millis) {
      for (Map.Entry<LiveNode, Seat> each : List.copyOf(seats)) {
        if (each.getValue().is(awaited)) {
          seats.remove(each);
          turn.measure("waited_s", (System.currentTimeMillis() - sinceMillis) / 1e3);
        }
      }
      Thread.sleep(POLL_MILLIS);
    }
    if (isRequired) {
      seats.forEach(
          each -> turn.miss(each.getKey(), "was not %s within %d ms".formatted(awaited, millis)));
    }
  }

  /** The target's own node, and then the others, since it may be down. */
  private static List<LiveNode> entries(Turn turn, LiveNode target) {
    return Stream.of(List.of(target), turn.host().furthestNodes(), turn.host().nodes())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static long usualWaitMillis(Plan plan) {
    return EPOCHS_WAITED
        * plan.scenario().chain().terms().epochBlocks()
        * plan.scenario().unitMillis();
  }

  private static Call registration(Turn turn, Seat seat, SigningKey voter) {
    return Call.Register.of(turn.host().genesis().hash(), seat.owner().key().key(), voter);
  }

  private static boolean mustFinalize(Step step) {
    return step.options().flag("must_finalize", true);
  }
}
