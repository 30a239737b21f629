package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.Reply;

/** A process's stand-in for executing and building blocks, and for the pool. */
final class Executor {
  private final World world;
  private final SimulatedNode process;
  private final ChainDisk chain;
  private final SequencedSet<Transaction> pool = new LinkedHashSet<>();
  private final Set<Hash> executed = new HashSet<>();
  private final Set<Transaction> included = new HashSet<>();
  private long includedUpTo;
  private boolean isStuck;

  /** A slow client does one thing at a time, and is busy until then. */
  private long busyMillis;

  private long slowMillis;

  Executor(World world, SimulatedNode process) {
    this.world = world;
    this.process = process;
    this.chain = process.machine.chain;
    executed.add(chain.checkpoint().header().hash());
  }

  void execute(Header header) {
    Header parent = chain.header(header.parentHash());
    Body body = chain.body(header.hash());
    if (parent == null || body == null || !executed.contains(parent.hash())) {
      throw new Violation("effects are in order", header + " cannot be executed yet");
    }
    if (succumbsTo(body)) {
      return;
    }
    boolean valid = accepts(parent, header, body);
    if (valid) {
      executed.add(header.hash());
    } else {
      world.count("rejected blocks");
    }
    process.after(blockMillis(), new Event.Executed(header.hash(), valid));
  }

  void build(Effect.Build build) {
    List<Transaction> chosen = candidatesAfter(build.parent());
    switch (build.source()) {
      case Effect.Build.Source.Pool(Set<Hash> except) ->
          chosen.removeIf(each -> except.contains(each.hash()));
      case Effect.Build.Source.Only(List<Transaction> only) -> chosen.retainAll(Set.copyOf(only));
    }
    chosen.removeIf(this::isRefused);
    int limit =
        quirk() == Quirk.SHORT_BLOCKS
            ? Math.min(1, build.maxTransactions())
            : build.maxTransactions();
    List<Transaction> candidates = chosen.stream().limit(limit).toList();
    Body body = world.rules.choose(build.parent(), build.slot(), build.rank(), candidates);
    if (!succumbsTo(body)) {
      boolean isWrong = miscounts(body) || (quirk() == Quirk.INVALID_DRAFTS && body.size() > 0);
      UnsealedHeader header =
          world.rules.build(build.parent(), build.slot(), build.rank(), body, isWrong);
      process.after(blockMillis(), new Event.Built(header, body));
    }
  }

  private List<Transaction> candidatesAfter(Header parent) {
    SequencedSet<Transaction> chosen =
        new LinkedHashSet<>(quirk() == Quirk.EMPTY_POOL ? Set.of() : pool);
    Header ancestor = parent;
    while (!chosen.isEmpty()
        && ancestor != null
        && ancestor.number() > chain.checkpoint().header().number()) {
      requireNonNull(chain.body(ancestor.hash())).transactions().forEach(chosen::remove);
      ancestor = chain.header(ancestor.parentHash());
    }
    return new ArrayList<>(chosen);
  }

  void tryDraft(Block draft) {
    Header parent = chain.header(draft.header().parentHash());
    if (parent == null) {
      process.after(0, new Event.DraftTried(draft.hash(), Reply.Wait.BETTER));
    } else if (!succumbsTo(draft.body())) {
      boolean valid = accepts(parent, draft.header(), draft.body());
      Reply reply = valid ? Reply.CONSENT : new Reply.Refusal(draft.hash(), "X3");
      process.after(blockMillis(), new Event.DraftTried(draft.hash(), reply));
    }
  }

  /** Each transaction has a sender of its own. */
  void list(Effect.ListPool asked) {
    Header head = process.engine.consensus().head();
    SequencedMap<Transaction, Key> offered = new LinkedHashMap<>();
    candidatesAfter(head).stream()
        .filter(each -> !asked.except().contains(each.hash()))
        .limit(asked.count())
        .forEach(each -> offered.put(each, Key.fromBytes(each.hash().toBytes())));
    process.after(process.workMillis(), new Event.PoolListed(head.hash(), offered));
  }

  void computeRoots(Effect.ComputeRoots asked) {
    List<Hash> roots = new ArrayList<>();
    for (Body tried : asked.bodies()) {
      Body body = new Body(tried.transactions().stream().filter(each -> !isRefused(each)).toList());
      roots.add(
          world.rules.build(asked.parent(), asked.slot(), 0, body, miscounts(body)).stateRoot());
    }
    process.after(process.workMillis(), new Event.RootsComputed(asked, roots));
  }

  void barred(List<Hash> transactions) {
    transactions.forEach(_ -> world.count("barred transactions"));
    for (Transaction transaction : pool) {
      boolean isInnocent =
          !Quirk.isMarked(transaction) && transactions.contains(transaction.hash());
      Promises.require(
          !isInnocent, "only what is disputed is barred", process.machine, transaction);
    }
  }

  private long blockMillis() {
    if (quirk() != Quirk.SLOW) {
      return process.workMillis();
    }
    if (slowMillis == 0) {
      slowMillis = world.dice.between(world.slots(1) / 10, world.slots(world.dice.oneOf(1, 2, 6)));
    }
    busyMillis = Math.max(busyMillis, world.agenda.now()) + slowMillis;
    return busyMillis - world.agenda.now();
  }

  private boolean accepts(Header parent, Header header, Body body) {
    return world.rules.isValid(parent, header, body, miscounts(body))
        && !(process.machine.hasBug && Rules.isContested(header))
        && body.transactions().stream().noneMatch(this::isRefused);
  }

  private boolean isRefused(Transaction transaction) {
    return quirk() == Quirk.REFUSES && Quirk.isMarked(transaction);
  }

  private boolean miscounts(Body body) {
    return quirk() == Quirk.WRONG_ROOTS || (quirk() == Quirk.MISCOUNTS && Quirk.hasMarked(body));
  }

  /** Whether the work is never done. A client that crashes is started again, to crash again. */
  private boolean succumbsTo(Body body) {
    boolean isFrail = quirk() == Quirk.CRASHES || quirk() == Quirk.HANGS;
    if (!isStuck && isFrail && Quirk.hasMarked(body)) {
      isStuck = true;
      world.note(process.machine, quirk() == Quirk.HANGS ? "client hangs" : "client crashes");
      if (quirk() == Quirk.CRASHES) {
        process.after(0, process::kill);
        world.agenda.after(world.slots(1), () -> world.start(process.machine));
      }
    }
    return isStuck;
  }

  private Quirk quirk() {
    return process.machine.quirk;
  }

  void admit(List<Transaction> transactions, boolean local) {
    process.after(
        process.workMillis(),
        () -> {
          List<Transaction> added = new ArrayList<>();
          for (Transaction transaction : transactions) {
            if (isWelcome(transaction) && pool.add(transaction)) {
              added.add(transaction);
            }
          }
          process.handle(new Event.Pooled(RankedTransaction.equally(added), local));
          if (!local) {
            process.handle(new Event.Admitted(transactions.size()));
          }
        });
  }

  void finalized() {
    List<Transaction> gone = pool.stream().filter(each -> !isWelcome(each)).toList();
    if (!gone.isEmpty()) {
      gone.forEach(pool::remove);
      process.after(0, new Event.Unpooled(gone));
    }
  }

  private boolean isWelcome(Transaction transaction) {
    return !Lies.isJunk(transaction)
        && !hasFinalized(transaction)
        && world.rules.admits(process.engine.consensus().head(), transaction);
  }

  boolean hasFinalized(Transaction transaction) {
    while (includedUpTo < chain.checkpoint().header().number()) {
      Hash block = requireNonNull(chain.finalizedAt(++includedUpTo)).hash();
      included.addAll(requireNonNull(chain.body(block)).transactions());
    }
    return included.contains(transaction);
  }
}
