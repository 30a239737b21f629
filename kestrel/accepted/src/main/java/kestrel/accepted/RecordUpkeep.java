package kestrel.accepted;

import java.util.List;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.protocol.block.Header;
import kestrel.txpool.KnownTransaction;
import kestrel.txpool.PoolFollower;
import kestrel.txpool.PooledTransaction;
import kestrel.txpool.SubmitResult;
import org.jspecify.annotations.Nullable;

/** Keeps the records, and the count of the queue, in step with the pool. */
record RecordUpkeep(Records records, WaitLimit waitLimit, UsualTip usualTip)
    implements PoolFollower {
  @Override
  public SubmitResult.@Nullable Outbid refusal(PooledTransaction newcomer) {
    return records.leaderRefuses(SenderNonce.of(newcomer), newcomer.transaction, newcomer.tip);
  }

  @Override
  public void entered(PooledTransaction entry) {
    usualTip.add(entry.tip);
  }

  @Override
  public void readyChanged(PooledTransaction entry, int by) {
    waitLimit.backlog.readyChanged(entry, by);
  }

  @Override
  public void ranked(KnownTransaction.Kept kept, PooledTransaction entry) {
    records.pooled((KeptTransaction) kept, entry);
  }

  /** That is no news for its client, since it is still kept. */
  @Override
  public void dropped(KnownTransaction.Kept kept) {
    records.review(((KeptTransaction) kept).record);
  }

  @Override
  public void enacted(Header block, List<KnownTransaction> held) {
    waitLimit.enacted(block, held);
  }

  @Override
  public void included(KnownTransaction.Kept kept, Header block) {
    records.included((KeptTransaction) kept, block);
  }

  @Override
  public void retracted(Header block) {
    waitLimit.backlog.retracted(block);
    records.retract(block);
  }

  @Override
  public void finalized(Header block) {
    waitLimit.finalized(block);
    records.finalized(block);
  }

  @Override
  public void programChanged() {
    records.programChanged();
  }

  @Override
  public void unlocked() {
    records.notices.tellAll();
  }
}
