package lab.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.ledger.Accounts;
import lab.ledger.Program;
import lab.ledger.TrafficMix;

/**
 * The blocks that a node gets after it was killed: one for each of two restarts, some to warm it up
 * again, the {@link CostlyBlocks}, some with wrong roots, three that upgrade the program, and last
 * two forks with no transaction in common, which empty blocks put ahead in turn. The node first
 * hears of the second fork when that is ahead.
 */
final class Aftermath {
  /** {@code costly} is the number of blocks of each kind. */
  record Shape(int forkDepth, int costly, int deepKeys) {
    int warmUpBlocks() {
      return forkDepth;
    }

    int blocks() {
      int costlyBlocks = costly == 0 ? 0 : CostlyBlocks.count(costly, deepKeys);
      return 2 + warmUpBlocks() + costlyBlocks + 2 * WRONG_ROOTS + 3 + 2 * forkDepth + SWITCHES;
    }
  }

  enum Role {
    PREPARES,
    TIMED,
    HAS_WRONG_ROOT,
    FOLLOWS_AT_ONCE,
    FORKS,
    IS_WITHHELD,
    SWITCHES
  }

  /** What a block is for, and under which name it is timed. */
  record Part(Role role, String name) {}

  private static final int SWITCHES = 5;
  private static final int WRONG_ROOTS = 2;
  private static final Part PREPARATION = new Part(Role.PREPARES, "");

  private final Workload workload;
  private final BlockMaker maker;
  private final Committee committee;
  private final int blockSize;
  private final Accounts users;
  private final TrafficMix traffic;
  private final List<Part> parts = new ArrayList<>();
  private Header tip;

  Aftermath(Workload workload, BlockMaker maker, Header tip) {
    this.workload = workload;
    this.maker = maker;
    this.committee = maker.committee();
    this.blockSize = committee.genesis().params().maxTransactions();
    this.users = workload.genesis().users();
    this.traffic = workload.traffic(users, committee.genesis().hash(), workload.seed() + 1);
    this.tip = tip;
  }

  List<Part> make(Shape shape) throws IOException {
    for (int i = 0; i < 2 + shape.warmUpBlocks(); i++) {
      add(PREPARATION, nextSlot(), take(blockSize));
    }
    if (shape.costly > 0) {
      addCostly(shape);
    }
    for (int i = 0; i < WRONG_ROOTS; i++) {
      behindAWrongRoot();
    }
    upgrade();
    fork(shape.forkDepth);
    return parts;
  }

  private void addCostly(Shape shape) throws IOException {
    CostlyBlocks costly = new CostlyBlocks(workload, users, maker, shape.deepKeys);
    for (CostlyBlocks.Recipe recipe : costly.setUp()) {
      add(PREPARATION, nextSlot(), recipe.after(tip));
    }
    for (int i = 0; i < shape.costly; i++) {
      for (CostlyBlocks.Kind kind : CostlyBlocks.Kind.values()) {
        tip = maker.fill(tip, nextSlot(), costly.candidates(kind, tip), kind.outcome());
        parts.add(new Part(Role.TIMED, "costly_" + kind));
      }
    }
  }

  /** Two children of one parent: the first has a wrong root, and the second is valid. */
  private void behindAWrongRoot() throws IOException {
    long slot = nextSlot();
    maker.addWithWrongRoot(tip, slot, take(blockSize));
    parts.add(new Part(Role.HAS_WRONG_ROOT, ""));
    add(
        new Part(Role.FOLLOWS_AT_ONCE, "behind_wrong_root"),
        committee.slotAfter(slot),
        take(blockSize));
  }

  private void upgrade() throws IOException {
    Call.Upgrade upgrade = new Call.Upgrade(workload.code(Program.NEXT), tip.number() + 2);
    List<Transaction> body = new ArrayList<>(take(blockSize - 2));
    Accounts council = Accounts.council(workload.seed());
    body.addFirst(new Draft(committee.genesis().hash(), 0, upgrade).sign(council.signer(0)));
    body.addFirst(
        new Draft(committee.genesis().hash(), 0, upgrade.approval()).sign(council.signer(1)));
    add(new Part(Role.TIMED, "upgrade_scheduled"), nextSlot(), body);
    add(new Part(Role.TIMED, "upgrade_enacted"), nextSlot(), take(blockSize));
    add(new Part(Role.TIMED, "first_block_after_upgrade"), nextSlot(), take(blockSize));
    if (!maker.runs(tip, workload.code(Program.NEXT))) {
      throw new IllegalStateException("the upgrade did not take place");
    }
  }

  /** At each height the first fork has the earlier slot, so it wins whenever it is level (B6). */
  private void fork(int depth) throws IOException {
    long[] slots =
        LongStream.iterate(nextSlot(), committee::slotAfter)
            .limit(2L * (depth + SWITCHES))
            .toArray();
    Header root = tip;
    Header[] tips = new Header[2];
    for (int side = 0; side < 2; side++) {
      tip = root;
      for (int height = 0; height < depth; height++) {
        add(
            new Part(side == 0 ? Role.FORKS : Role.IS_WITHHELD, ""),
            slots[2 * height + side],
            take(blockSize));
      }
      tips[side] = tip;
    }
    for (int i = 0; i < SWITCHES; i++) {
      int side = 1 - i % 2;
      tip = tips[side];
      add(
          new Part(Role.SWITCHES, i == 0 ? "unseen_fork_switch" : "fork_switch"),
          slots[2 * (depth + i / 2) + side],
          List.of());
      tips[side] = tip;
    }
  }

  private long nextSlot() {
    return committee.slotAfter(tip.slot());
  }

  private void add(Part part, long slot, List<Transaction> body) throws IOException {
    tip = maker.add(tip, slot, body);
    parts.add(part);
  }

  private List<Transaction> take(int count) {
    List<BlockMaker.Order> orders =
        Stream.generate(
                () -> new BlockMaker.Order(users.payer(traffic.nextSender()), traffic.nextCall()))
            .limit(count)
            .toList();
    return maker.sign(tip, orders);
  }
}
