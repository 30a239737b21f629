package kestrel.execution;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import kestrel.codec.Body;
import kestrel.codec.Header;
import kestrel.codec.Transaction;
import kestrel.codec.UnsealedHeader;
import kestrel.crypto.Key;
import kestrel.execution.Build.LeftOut;

/** Builds one block by X5. */
final class BlockBuilder {
  private final Context context;
  private final long slot;
  private final int rank;
  private final Key author;
  private final List<LeftOut> leftOut = new ArrayList<>();

  BlockBuilder(Context context, long slot, int rank, Key author) {
    this.context = context;
    this.slot = slot;
    this.rank = rank;
    this.author = author;
  }

  /** Each attempt takes a new session, and has half the candidates of the last at most. */
  Build build(
      Supplier<Session> sessions,
      Candidates candidates,
      Iterator<Trial> trials,
      BooleanSupplier stop) {
    BlockRun run;
    try {
      run = new BlockRun(context, slot, author, sessions.get());
    } catch (Rejection rejection) {
      return new Build.NoBlock(rejection.verdict());
    }
    while (!run.isFull() && !stop.getAsBoolean() && trials.hasNext()) {
      Trial candidate = trials.next();
      if (candidates.isPassedOver(candidate.transaction())) {
        continue;
      }
      try {
        run.include(candidate);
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
        return new Build.NoBlock(rejection.verdict());
      }
      int half = included.size() / 2;
      included.subList(half, included.size()).forEach(dropped -> leaveOut(dropped, rejection));
      List<Transaction> kept = included.subList(0, half);
      return build(sessions, Candidates.of(kept), Trial.eachUntried(kept), () -> false);
    }
  }

  private void leaveOut(Transaction candidate, Rejection why) {
    leftOut.add(new LeftOut(candidate, why.rule, why.detail));
  }

  private Build.Draft draft(Body body, BlockRun.Ended ended) {
    Header parent = context.parent();
    Verdict.Valid verdict = ended.verdict();
    UnsealedHeader header =
        new UnsealedHeader(
            parent.hash(),
            parent.number() + 1,
            verdict.root(),
            body.root(),
            slot,
            rank,
            verdict.announcement());
    return new Build.Draft(header, body, verdict, leftOut, ended.state());
  }
}
