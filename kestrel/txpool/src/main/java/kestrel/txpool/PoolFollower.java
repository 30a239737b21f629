package kestrel.txpool;

import java.util.List;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/**
 * Holds transactions for longer than the pool does, and so must see each of its steps. All but
 * {@link #unlocked} run under the pool's lock.
 */
public interface PoolFollower {
  /** Null unless it holds a rival that the newcomer cannot replace (X11). */
  default SubmitResult.@Nullable Outbid refusal(PooledTransaction newcomer) {
    return null;
  }

  default void entered(PooledTransaction entry) {}

  /** With 1 it has become ready, and with -1 it has stopped being so, or has left. */
  default void readyChanged(PooledTransaction entry, int by) {}

  /** One that it keeps has entered, or has become ready or stopped being so. */
  default void ranked(KnownTransaction.Kept kept, PooledTransaction entry) {}

  /** One that it keeps has left, though no block holds it. */
  default void dropped(KnownTransaction.Kept kept) {}

  /** The head has moved to its child. {@link #included} follows for those that it keeps. */
  default void enacted(Header block, List<KnownTransaction> held) {}

  default void included(KnownTransaction.Kept kept, Header block) {}

  default void retracted(Header block) {}

  default void finalized(Header block) {}

  default void programChanged() {}

  /** This thread has let go of the lock, and may do what was too slow for it. */
  default void unlocked() {}
}
