package kestrel.execution;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import kestrel.crypto.Hash;
import kestrel.execution.BuildResult.LeftOut;
import kestrel.execution.host.BlockContext;
import kestrel.execution.speculation.Candidates;
import kestrel.execution.speculation.SpeculatedTransaction;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;

/** Builds one block by X5. */
final class BlockBuilder {
  private final BlockContext context;
  private final Authorship turn;
  private final List<LeftOut> leftOut = new ArrayList<>();

  BlockBuilder(BlockContext context, Authorship turn) {
    this.context = context;
    this.turn = turn;
  }

  BuildResult build(
      CallSession session,
      Candidates candidates,
      Iterator<SpeculatedTransaction> trials,
      BooleanSupplier stop) {
    BlockRun run;
    try {
      run = new BlockRun(context, turn, session);
    } catch (Rejection rejection) {
      return new BuildResult.NoBlock(rejection.verdict());
    }
    List<SpeculatedTransaction> included = new ArrayList<>();
    int room = candidates.limit();
    while (room > 0 && !run.isFull() && !stop.getAsBoolean() && trials.hasNext()) {
      SpeculatedTransaction candidate = trials.next();
      if (candidates.isPassedOver(candidate.transaction())) {
        continue;
      }
      try {
        run.include(candidate);
        included.add(candidate);
        candidates.taken();
        room--;
      } catch (Rejection rejection) {
        leaveOut(candidate.transaction(), rejection);
        candidates.leftOut(candidate.transaction());
      }
    }
    try {
      return draft(run);
    } catch (Rejection whole) {
      try {
        shrink(run, included, candidates.keepsMost() ? stop : () -> true, whole);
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
  private void shrink(
      BlockRun run, List<SpeculatedTransaction> included, BooleanSupplier stop, Rejection why)
      throws Rejection {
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
