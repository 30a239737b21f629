package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;

/** A process's stand-in for executing and building blocks, and for the pool. */
final class Executor {
  private final World world;
  private final SimulatedNode process;
  private final ChainDisk chain;
  private final SequencedSet<Transaction> pool = new LinkedHashSet<>();
  private final Set<Hash> executed = new HashSet<>();
  private final Set<Transaction> included = new HashSet<>();
  private long includedUpTo;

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
    boolean valid =
        world.rules.isValid(parent, header, body)
            && !(process.machine.hasBug && Rules.isContested(header));
    if (valid) {
      executed.add(header.hash());
    } else {
      world.count("rejected blocks");
    }
    process.after(world.workMillis(), new Event.Executed(header.hash(), valid));
  }

  void build(Effect.Build build) {
    SequencedSet<Transaction> chosen = new LinkedHashSet<>(pool);
    Header ancestor = build.parent();
    while (!chosen.isEmpty()
        && ancestor != null
        && ancestor.number() > chain.checkpoint().header().number()) {
      requireNonNull(chain.body(ancestor.hash())).transactions().forEach(chosen::remove);
      ancestor = chain.header(ancestor.parentHash());
    }
    Body body = new Body(chosen.stream().limit(build.maxTransactions()).toList());
    UnsealedHeader header = world.rules.build(build.parent(), build.slot(), build.rank(), body);
    process.after(world.workMillis(), new Event.Built(header, body));
  }

  void admit(List<Transaction> transactions, boolean local) {
    process.after(
        world.workMillis(),
        () -> {
          List<Transaction> added = new ArrayList<>();
          for (Transaction transaction : transactions) {
            if (!hasFinalized(transaction) && pool.add(transaction)) {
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
    List<Transaction> gone = pool.stream().filter(this::hasFinalized).toList();
    if (!gone.isEmpty()) {
      gone.forEach(pool::remove);
      process.after(0, new Event.Unpooled(gone));
    }
  }

  boolean hasFinalized(Transaction transaction) {
    while (includedUpTo < chain.checkpoint().header().number()) {
      Hash block = requireNonNull(chain.finalizedAt(++includedUpTo)).hash();
      included.addAll(requireNonNull(chain.body(block)).transactions());
    }
    return included.contains(transaction);
  }
}
