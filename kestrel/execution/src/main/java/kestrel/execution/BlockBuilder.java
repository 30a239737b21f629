package kestrel.execution;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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

  /** Each attempt takes a new session, and has half the candidates of the last at most. */
  BuildResult build(
      Supplier<CallSession> sessions,
      Candidates candidates,
      Iterator<SpeculatedTransaction> trials,
      BooleanSupplier stop) {
    BlockRun run;
    try {
      run = new BlockRun(context, turn, sessions.get());
    } catch (Rejection rejection) {
      return new BuildResult.NoBlock(rejection.verdict());
    }
    int room = candidates.limit();
    while (room > 0 && !run.isFull() && !stop.getAsBoolean() && trials.hasNext()) {
      SpeculatedTransaction candidate = trials.next();
      if (candidates.isPassedOver(candidate.transaction())) {
        continue;
      }
      try {
        run.include(candidate);
        room--;
      } catch (Rejection rejection) {
        leaveOut(candidate.transaction(), rejection);
        candidates.leftOut(candidate.transaction());
      }
    }
    List<Transaction> included = run.transactions();
    try {
      return draft(new Body(included), run.end());
    } catch (Rejection rejection) {
      if (included.isEmpty()) {
        return new BuildResult.NoBlock(rejection.verdict());
      }
      int half = included.size() / 2;
      included.subList(half, included.size()).forEach(dropped -> leaveOut(dropped, rejection));
      List<Transaction> kept = included.subList(0, half);
      return build(
          sessions, Candidates.of(kept), SpeculatedTransaction.eachUntried(kept), () -> false);
    }
  }

  private void leaveOut(Transaction candidate, Rejection why) {
    leftOut.add(new LeftOut(candidate, why.rule, why.detail));
  }

  private BuildResult.Draft draft(Body body, BlockRun.Ended ended) {
    Header parent = context.parent();
    Verdict.Valid verdict = ended.verdict();
    UnsealedHeader header =
        new UnsealedHeader(
                parent.hash(),
                parent.number() + 1,
                verdict.root(),
                body.root(),
                turn.slot(),
                turn.rank(),
                verdict.announcement())
            .with(turn.draw(), ended.seed());
    return new BuildResult.Draft(header, body, verdict, leftOut, ended.state());
  }
}
