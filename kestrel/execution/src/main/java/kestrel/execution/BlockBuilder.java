package kestrel.execution;

import static java.util.Objects.requireNonNull;
import static kestrel.execution.BlockExecutor.guarded;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import kestrel.crypto.Hash;
import kestrel.execution.BuildResult.LeftOut;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.ProgramCache;
import kestrel.execution.speculation.Candidates;
import kestrel.execution.speculation.SpeculatedTransaction;
import kestrel.execution.speculation.SpeculationPipeline;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import org.jspecify.annotations.Nullable;

/** Builds one block by X5, from one offer of candidates or several. For one thread at a time. */
public final class BlockBuilder {
  private final BlockContext context;
  private final Authorship turn;
  private final BiFunction<List<Transaction>, Candidates, SpeculationPipeline> tryAhead;
  private final List<SpeculatedTransaction> included = new ArrayList<>();
  private final Set<Hash> taken = new HashSet<>();
  private final List<LeftOut> leftOut = new ArrayList<>();

  /** One of these two is null. */
  private @Nullable BlockRun run;

  private Verdict.@Nullable Rejected failedBegin;

  /** Calls begin. */
  BlockBuilder(
      BlockContext context,
      Authorship turn,
      CallSession session,
      ProgramCache programs,
      BiFunction<List<Transaction>, Candidates, SpeculationPipeline> tryAhead) {
    this.context = context;
    this.turn = turn;
    this.tryAhead = tryAhead;
    try {
      run = new BlockRun(context, turn, session, programs);
    } catch (Rejection rejection) {
      failedBegin = rejection.verdict();
    }
  }

  public Header parent() {
    return context.parent();
  }

  public Authorship turn() {
    return turn;
  }

  public int size() {
    return included.size();
  }

  /** A view of the transactions that it holds. */
  public Set<Hash> taken() {
    return Collections.unmodifiableSet(taken);
  }

  /** It asks {@code stop} before each candidate. */
  public void fill(Candidates candidates, BooleanSupplier stop) {
    fill(candidates, stop, () -> Integer.MAX_VALUE);
  }

  /** The same, until the block has this share of its places, of its bytes or of its fuel. */
  public void fillShare(Candidates candidates, double share, BooleanSupplier stop) {
    int places = (int) (share * Math.min(candidates.limit(), context.params().maxTransactions()));
    fill(
        candidates,
        () -> size() >= places || requireNonNull(run).hasUsed(share) || stop.getAsBoolean(),
        () -> places - size());
  }

  private void fill(Candidates candidates, BooleanSupplier stop, IntSupplier wanted) {
    if (run instanceof BlockRun begun) {
      guarded(() -> {
        try (var speculations =
            new CandidateRuns(
                () -> candidates.nextBatch(wanted.getAsInt()),
                batch -> tryAhead.apply(batch, candidates))) {
          take(begun, candidates, speculations, stop);
        }
        return size();
      });
    }
  }

  /** Has the trie begin on what the block holds so far, if that is worth a part of its own. */
  public void commitAhead() {
    if (run != null) {
      run.commitAhead();
    }
  }

  /**
   * Ends the block. Nothing may follow this.
   *
   * @param settle whether to give up the search for a larger size, if end has failed
   */
  public BuildResult finish(BooleanSupplier settle) {
    return run instanceof BlockRun begun
        ? guarded(() -> end(begun, settle))
        : new BuildResult.NoBlock(requireNonNull(failedBegin));
  }

  private void take(
      BlockRun run,
      Candidates candidates,
      Iterator<SpeculatedTransaction> speculations,
      BooleanSupplier stop) {
    int room = candidates.limit() - size();
    while (room > 0 && !run.isFull() && !stop.getAsBoolean() && speculations.hasNext()) {
      SpeculatedTransaction candidate = speculations.next();
      if (candidates.isPassedOver(candidate.transaction())) {
        continue;
      }
      try {
        run.include(candidate);
        included.add(candidate);
        taken.add(candidate.transaction().hash());
        candidates.taken();
        room--;
      } catch (Rejection rejection) {
        leaveOut(candidate.transaction(), rejection);
        candidates.leftOut(candidate.transaction());
      }
    }
  }

  private BuildResult end(BlockRun run, BooleanSupplier settle) {
    try {
      return draft(run);
    } catch (Rejection whole) {
      try {
        shrink(run, settle, whole);
        return draft(run);
      } catch (Rejection rejection) {
        return new BuildResult.NoBlock(rejection.verdict());
      }
    }
  }

  /**
   * After end has failed, halves the block until it does not. Then, until told to stop, searches
   * between that size and the last one that failed.
   */
  private void shrink(BlockRun run, BooleanSupplier stop, Rejection why) throws Rejection {
    if (included.isEmpty()) {
      throw why;
    }
    int fits = included.size();
    int fails;
    do {
      fails = fits;
      fits /= 2;
      run.keepFirst(fits);
    } while (fits > 0 && !run.canEnd());
    while (fails - fits > 1 && !stop.getAsBoolean()) {
      int middle = (fits + fails) / 2;
      for (SpeculatedTransaction next : included.subList(fits, middle)) {
        run.include(next);
      }
      if (run.canEnd()) {
        fits = middle;
      } else {
        fails = middle;
        run.keepFirst(fits);
      }
    }
    included.subList(fits, included.size()).forEach(cut -> leaveOut(cut.transaction(), why));
  }

  private void leaveOut(Transaction candidate, Rejection why) {
    leftOut.add(new LeftOut(candidate, why.rule, why.detail));
  }

  private BuildResult.Draft draft(BlockRun run) throws Rejection {
    BlockRun.Ended ended = run.end();
    Body body = new Body(run.transactions());
    Header parent = context.parent();
    Verdict.Valid verdict = ended.verdict();
    UnsealedHeader header =
        new UnsealedHeader(
                parent.hash(),
                parent.number() + 1,
                verdict.root(),
                Hash.ZERO,
                turn.slot(),
                turn.rank(),
                verdict.announcement())
            .with(turn.draw(), ended.seed())
            .over(body, ended.inherent())
            .upgrading(ended.upgrades());
    return new BuildResult.Draft(header, body, verdict, leftOut, ended.state());
  }
}
