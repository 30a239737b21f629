package lab.diff;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Call;
import kestrel.wallet.LastBlock;
import kestrel.wallet.StorageItem;
import lab.ledger.Program;
import lab.ledger.Sender;
import lab.wasm.Assembly;
import lab.wasm.Boundaries;
import lab.wasm.LargePrograms;
import lab.wasm.RandomProgram;

/**
 * Episodes that change the program (X2). The first and the current charge different fees, so it
 * shows.
 */
record Upgrades(Stage stage) {
  private static final int PUPPET_BLOCKS = 12;
  private static final int MAX_PUPPETS = 100;

  /** Above every program's own version. A block's number is added, since none may come twice. */
  private static final int NEWER = 1_000;

  private static final List<Boundaries.Case> INVALID =
      Boundaries.ALL.stream()
          .filter(program -> program.fate() == Boundaries.Fate.INVALID)
          .filter(program -> program.code().length < Call.MAX_VALUE_BYTES)
          .toList();

  /** Attempts that must not take effect, then one that does. */
  Branch plain(Branch branch) {
    Program next = otherThanRunning(branch);
    long soonest = branch.head().number() + 1 + Cast.NOTICE_BLOCKS;
    Call.Upgrade sound = new Call.Upgrade(stamped(next.code(), branch), soonest);
    Offer offer =
        stage
            .lightOffer(branch)
            .add("upgrade by a stranger", stage.traffic.user(), sound)
            .add("upgrade by one member", member(0), new Call.Upgrade(fresh(next), soonest));
    propose(
        offer,
        "upgrade to invalid code",
        new Call.Upgrade(stage.dice.oneOf(INVALID).code(), soonest));
    propose(offer, "upgrade too early", new Call.Upgrade(next.code(), soonest - 1));
    propose(offer, "upgrade to no higher version", new Call.Upgrade(Program.FIRST.code(), soonest));
    propose(offer, "upgrade to be cancelled", sound);
    stage.extend(offer.add("cancelling", member(2), new Call.CancelUpgrade()));
    stage.grow(branch, schedule(branch, codeOf(next)) + 2);
    countIfRunning(branch, next, "enacted");
    return branch;
  }

  /** On a branch that is then left, the council drops a member, whose word then counts no more. */
  Branch changeCouncil(Branch start) {
    Branch branch = start.fork();
    List<Key> two = List.of(member(0).key(), member(2).key());
    for (Call.SetCouncil council :
        List.of(
            new Call.SetCouncil(1, two),
            new Call.SetCouncil(3, two),
            new Call.SetCouncil(2, List.of(two.getFirst(), two.getFirst())),
            new Call.SetCouncil(2, two))) {
      stage.extend(
          stage
              .lightOffer(branch)
              .add("approving", member(1), council.approval())
              .add("new council", member(0), council));
    }
    stage.extend(
        stage.lightOffer(branch).add("a former member", member(1), new Call.CancelUpgrade()));
    return start;
  }

  /** Two branches enact different programs, and grow by turns. */
  Branch rivals(Branch start) {
    Branch rival = start.fork();
    int wait =
        Math.max(schedule(start, codeOf(Program.FIRST)), schedule(rival, codeOf(Program.CURRENT)));
    for (int i = 0; i < wait + 3; i++) {
      stage.grow(start, 1);
      stage.grow(rival, 1);
    }
    countIfRunning(start, Program.FIRST, "enacted beside a rival");
    countIfRunning(rival, Program.CURRENT, "enacted beside a rival");
    return stage.dice.nextBoolean() ? start : rival;
  }

  /** The new program runs for a while, and then a branch that never had it wins. */
  Branch abandoned(Branch start) {
    Program next = otherThanRunning(start);
    Branch upgraded = start.fork();
    // The first program takes no uploads.
    int wait = next == Program.FIRST ? upload(upgraded, next) : schedule(upgraded, codeOf(next));
    stage.grow(upgraded, wait + stage.dice.nextInt(1, 5));
    countIfRunning(upgraded, next, "enacted, then reorged away");
    new Forks(stage).overtake(start, upgraded);
    return start;
  }

  /**
   * A doomed branch upgrades to a random program. That reaches what the real one never does: odd
   * outputs from every entry, short keys, and storage calls in any order.
   */
  Branch toPuppet(Branch start) {
    Branch doomed = start.fork();
    RandomProgram puppet = enactPuppet(doomed);
    for (int i = 0; i < PUPPET_BLOCKS; i++) {
      List<Transaction> candidates =
          Stream.generate(puppet::transaction).limit(stage.dice.nextInt(8)).toList();
      Turn turn = stage.chain.turnAfter(doomed);
      new Forgeries(stage).offerUnchecked("a puppet's, unchecked", turn, candidates);
      Optional<Built> built = stage.chain.build(turn, candidates);
      built.ifPresent(this::examinePuppet);
      // Nobody holds the seeds of a set that the puppet announces.
      built
          .map(Built::block)
          .filter(block -> block.header().announcement() == null)
          .ifPresent(doomed::append);
    }
    stage.grow(start, 2);
    return start;
  }

  /** A random program may fail its probation, and then another is tried. */
  private RandomProgram enactPuppet(Branch branch) {
    for (int i = 0; i < MAX_PUPPETS; i++) {
      RandomProgram puppet = new RandomProgram(stage.dice);
      enact(branch, puppet.assembly().encode());
      stage.coverage.count("puppet: " + (branch.runsShippedProgram ? "not enacted" : "enacted"));
      if (!branch.runsShippedProgram) {
        return puppet;
      }
    }
    throw new IllegalStateException(
        "both targets enacted none of %d random programs in a row".formatted(MAX_PUPPETS));
  }

  private void examinePuppet(Built built) {
    built
        .result()
        .path("receipts")
        .forEach(receipt -> stage.coverage.count("puppet: dispatch " + Tally.outcome(receipt)));
    stage.probes.sometimes(built, 2);
  }

  /** Adds the block that schedules it, and returns how many more run the old code. */
  private int schedule(Branch branch, byte[] code) {
    int wait = Cast.NOTICE_BLOCKS + stage.dice.nextInt(3);
    Call.Upgrade upgrade =
        new Call.Upgrade(stamped(code, branch), branch.head().number() + 1 + wait);
    stage.extend(propose(stage.lightOffer(branch), "upgrade", upgrade));
    return wait;
  }

  /** The same for the program in version 2, after attempts that fail for a chunk. */
  private int upload(Branch branch, Program program) {
    int bytes = stage.dice.nextInt(300_000, 600_000);
    byte[] code = stamped(LargePrograms.enlarged(program.code(), bytes, stage.dice), branch);
    List<Call.Upload> chunks = Call.Upload.allOf(code);
    Call.Upload last = chunks.getLast();
    int wait = Cast.NOTICE_BLOCKS + stage.dice.nextInt(3);
    Call schedule = new Call.ScheduleUploaded(code.length, branch.head().number() + 2 + wait);
    Offer first = stage.lightOffer(branch).add("upload by a stranger", stage.traffic.user(), last);
    chunks.subList(0, last.index()).forEach(chunk -> first.add("upload", member(2), chunk));
    stage.extend(first.add("upgrade with a chunk missing", member(0), schedule));
    stage.extend(
        stage
            .lightOffer(branch)
            .add("approving", member(1), new Call.Approve(Hash.of(code)))
            .add(
                "upload",
                member(0),
                new Call.Upload(last.index(), stage.dice.bytes(last.chunk().length)))
            .add("upgrade with a wrong chunk", member(0), schedule)
            .add("upload", member(0), last)
            .add("uploaded upgrade", member(0), schedule));
    return wait;
  }

  /** Unless it fails its probation (X2.1), the branch's next block is the first to run the code. */
  void enact(Branch branch, byte[] code) {
    stage.grow(branch, schedule(branch, code));
    branch.runsShippedProgram = !branch.head().upgrades();
  }

  private Offer propose(Offer offer, String label, Call.Upgrade upgrade) {
    return offer.add("approving", member(1), upgrade.approval()).add(label, member(0), upgrade);
  }

  private static byte[] stamped(byte[] code, Branch branch) {
    return Assembly.stamped(code, NEWER + branch.head().number());
  }

  private Sender member(int index) {
    return stage.cast.council.get(index);
  }

  private byte[] fresh(Program program) {
    return Assembly.relabelled(program.code(), stage.dice.bytes(8));
  }

  /** Often under a hash that no cache has seen. */
  private byte[] codeOf(Program program) {
    return stage.dice.nextBoolean() ? program.code() : fresh(program);
  }

  /** A block comes first, since the head may be the last to run its program. */
  private Program otherThanRunning(Branch branch) {
    stage.grow(branch, 1);
    return running(branch) == Program.FIRST ? Program.CURRENT : Program.FIRST;
  }

  private Program running(Branch branch) {
    byte[] last = stage.chain.read(branch, StorageItem.LAST_BLOCK.key()).orElseThrow();
    return LastBlock.decode(last).programVersion() == 1 ? Program.FIRST : Program.CURRENT;
  }

  private void countIfRunning(Branch branch, Program program, String what) {
    stage.coverage.count(
        "upgrades: " + (running(branch) == program ? what : "left out of a full block"));
  }
}
