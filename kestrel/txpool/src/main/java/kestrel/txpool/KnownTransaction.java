package kestrel.txpool;

import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/**
 * All that this node knows of one transaction, from its arrival until some blocks after the one
 * that holds it. The pool's lock guards it.
 */
public final class KnownTransaction {
  /** What a {@link PoolFollower} holds of it, and may hold for longer than the pool does. */
  public interface Kept {
    /** Whether it is kept for this node's own sake, and not only for a peer's. */
    boolean isOwn();
  }

  /** Not its bytes, which may be many, and which a recent block's transactions do not need. */
  final Hash hash;

  @Nullable PooledTransaction pooled;
  @Nullable Header holder;
  @Nullable Kept kept;

  KnownTransaction(Hash hash) {
    this.hash = hash;
  }

  public @Nullable PooledTransaction pooled() {
    return pooled;
  }

  /** The recent block of the head's chain that holds it. */
  public @Nullable Header holder() {
    return holder;
  }

  public @Nullable Kept kept() {
    return kept;
  }

  public boolean isPooledOrInBlock() {
    return pooled != null || holder != null;
  }
}
