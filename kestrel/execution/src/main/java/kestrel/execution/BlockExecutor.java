package kestrel.execution;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.codec.Transaction;
import kestrel.codec.Witness;
import kestrel.crypto.Key;
import kestrel.execution.CallTrace.Detail;
import kestrel.sandbox.Entry;
import kestrel.sandbox.Program;
import kestrel.sandbox.SandboxThread;
import kestrel.trie.LocalFault;
import kestrel.trie.Pair;
import kestrel.trie.ProofBuilder;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/**
 * Executes blocks and calls on any state, with no database. It owns the caches and the threads that
 * run ahead, which end by themselves when idle. Any thread may use it.
 */
public final class BlockExecutor {
  /** The state is null unless the block is valid. */
  record Executed(Verdict verdict, @Nullable State state) {}

  private static final int PROGRAMS_KEPT = 8;

  /** For signatures, and twice as much again for trials. */
  private static final long RECENT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 1 << 20, 32 << 20);

  private final Importer.Options options;
  private final Programs programs;
  private final Signatures signatures;
  private final Scouts scouts;

  public BlockExecutor(Importer.Options options) {
    this.options = options;
    programs = options.caches() ? new Programs(PROGRAMS_KEPT) : Programs.UNCACHED;
    signatures =
        options.caches() ? new Signatures(new Recent<>(RECENT_BYTES)) : Signatures.UNCACHED;
    scouts = new Scouts(options.threads(), programs, signatures, new Recent<>(2 * RECENT_BYTES));
  }

  /** H2's sizes. */
  public static boolean isStorable(Pair pair) {
    return pair.key().length <= HostFunctions.MAX_KEY_BYTES
        && pair.value().length <= HostFunctions.MAX_VALUE_BYTES;
  }

  /**
   * Makes one call outside any block (C2).
   *
   * @throws kestrel.sandbox.InvalidProgramException unless the code is a valid program
   * @throws IllegalArgumentException if it has no such entry
   */
  public CallTrace call(
      byte[] code, String entry, byte[] input, long fuel, State state, boolean hostCalls) {
    return guarded(() -> {
      Detail detail = hostCalls ? Detail.HOST_CALLS : Detail.CALLS;
      Session session = new Session(programs.of(code), signatures, new Overlay(state), detail);
      session.call(entry, input, fuel);
      return session.calls().getFirst();
    });
  }

  /** The program that executes a witness's block. */
  public static byte[] codeOf(Witness witness) {
    return requireNonNull(stateOf(witness).get(Programs.CODE));
  }

  /** X8. */
  public Report execute(Witness witness, Detail detail) {
    Header parent = witness.parent();
    Header header = witness.block().header();
    if (witness.genesis().number() != 0) {
      throw new LocalFault("the witness does not start with a genesis header");
    }
    if (!header.parentHash().equals(parent.hash()) || header.number() != parent.number() + 1) {
      throw new LocalFault("the witness's block " + header + " is not a child of " + parent);
    }
    if (!witness.block().bodyMatches()) {
      throw new LocalFault("the witness's body is not that of " + header);
    }
    State state = stateOf(witness);
    // A witness that lacks the code must fail even if the program is in the cache.
    state.get(Programs.CODE);
    Context context = new Context(witness.genesis(), parent, state);
    return trace(context, witness.block(), witness.author(), detail, null);
  }

  /** A rejection stands only if a second run, which trusts no cache, ends the same way. */
  Executed execute(Context context, Block block, Key author) {
    Executed executed = executeQuickly(context, block, author);
    if (executed.verdict() instanceof Verdict.Rejected rejected
        && !rejected.equals(executeAfresh(context, block, author).verdict())) {
      throw new LocalFault(
          "block %s broke the rule %s (%s), but not without caches: suspect this machine's memory"
              .formatted(block.header(), rejected.rule(), rejected.detail()));
    }
    return executed;
  }

  /** X5. */
  Build build(
      Context context,
      long slot,
      int rank,
      Key author,
      Candidates candidates,
      BooleanSupplier stop) {
    BlockBuilder builder = new BlockBuilder(context, slot, rank, author);
    return guarded(() -> {
      List<Transaction> first = candidates.nextBatch();
      if (!options.caches()) {
        try (var trials =
            new CandidateTrials(candidates, first, batch -> new RunAhead(batch, _ -> List.of()))) {
          return builder.build(() -> session(context), candidates, trials, stop);
        }
      }
      Scout scout = scouts.forBlock(context, first.size());
      try (var trials =
          new CandidateTrials(
              candidates, first, batch -> scouts.aheadOfBuilding(scout, batch, candidates))) {
        return builder.build(() -> new Session(scout), candidates, trials, stop);
      }
    });
  }

  /** X7. */
  Validity validate(Context context, Transaction transaction) {
    byte[] input = context.input(transaction);
    long fuel = context.params().admitFuel();
    return guarded(() -> {
      Scout scout = scouts.forPool(context);
      Validity validity = Validity.of(new Session(scout).call(Entry.VALIDATE, input, fuel));
      if (options.caches() && validity instanceof Validity.Valid) {
        scouts.tryPooled(scout, transaction);
      }
      return validity;
    });
  }

  Executed executeQuickly(Context context, Block block, Key author) {
    if (!options.caches()) {
      return executeAfresh(context, block, author);
    }
    return guarded(() -> {
      Scout scout = scouts.forBlock(context, block.body().size());
      try (RunAhead ahead = scouts.aheadOfImporting(scout, block.body().transactions())) {
        return run(context, block, author, new Session(scout), ahead);
      }
    });
  }

  /** Trusts nothing that an earlier run left: no cached node, signature or compiled code. */
  private static Executed executeAfresh(Context context, Block block, Key author) {
    State state = context.state().checked();
    return guarded(() -> {
      Program program = Programs.UNCACHED.of(state);
      Session session =
          new Session(program, Signatures.UNCACHED, new Overlay(state), Detail.NOTHING);
      Iterator<Trial> body = Trial.eachUntried(block.body().transactions());
      return run(context, block, author, session, body);
    });
  }

  Report trace(
      Context context, Block block, Key author, Detail detail, @Nullable ProofBuilder witness) {
    return guarded(() -> {
      Overlay storage = new Overlay(context.state(), witness);
      Session session = new Session(program(context.state()), signatures, storage, detail);
      Iterator<Trial> body = Trial.eachUntried(block.body().transactions());
      return new Report(run(context, block, author, session, body).verdict(), session.calls());
    });
  }

  Program program(State state) {
    return programs.of(state);
  }

  /** It starts from the parent's state. */
  Session session(Context context) {
    State state = context.state();
    return new Session(program(state), signatures, new Overlay(state), Detail.NOTHING);
  }

  void compileAhead(State state) {
    programs.compileAhead(state, scouts.workers());
  }

  /** The state as this executor should read it. */
  State view(State state) {
    return options.caches() ? state : state.checked();
  }

  /** Runs a task on a sandbox thread, and names the JVM's own failures as what they are (X6). */
  static <T> T guarded(Supplier<T> task) {
    try {
      return SandboxThread.call(task);
    } catch (VirtualMachineError | LinkageError e) {
      throw new LocalFault("the JVM failed while executing: " + e, e);
    }
  }

  private static State stateOf(Witness witness) {
    return State.ofProof(witness.parent().stateRoot(), witness.nodes());
  }

  /** X3. */
  private static Executed run(
      Context context, Block block, Key author, Session session, Iterator<Trial> body) {
    try {
      BlockRun.checkLimits(context.params(), block.body());
      BlockRun run = new BlockRun(context, block.header().slot(), author, session);
      for (int index = 0; body.hasNext(); index++) {
        try {
          run.include(body.next());
        } catch (Rejection rejection) {
          throw new Rejection(rejection.rule, "transaction " + index + ": " + rejection.detail);
        }
      }
      return compare(block.header(), run.end());
    } catch (Rejection rejection) {
      return new Executed(rejection.verdict(), null);
    }
  }

  private static Executed compare(Header header, BlockRun.Ended ended) throws Rejection {
    Verdict.Valid valid = ended.verdict();
    if (!Objects.equals(header.announcement(), valid.announcement())) {
      throw new Rejection(Rule.SET_CHANGE, "the header does not announce what end returned");
    }
    if (!header.stateRoot().equals(valid.root())) {
      String detail = "the header has " + header.stateRoot() + ", execution " + valid.root();
      return new Executed(new Verdict.Rejected(Rule.STATE_ROOT, detail, valid.root()), null);
    }
    return new Executed(valid, ended.state());
  }
}
