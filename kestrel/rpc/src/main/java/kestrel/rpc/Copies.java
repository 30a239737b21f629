package kestrel.rpc;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;

/** Has a peer keep each client's transaction too, so that it outlasts this node's disk (R5.3). */
public interface Copies {
  enum Standing {
    /** The node signs for a quorum and has no candidate, so it may be the only one. */
    SUFFICIENT,
    HAS_CANDIDATE,
    ALONE
  }

  Standing standing();

  /** Whether the node waits for keepers, and so may not know all that it has accepted (R5.5). */
  boolean isRecalling();

  /**
   * Completes once no inquiry holds clients, and all that keepers have given back is kept (R5.7).
   * Ask after {@link #isRecalling}. What follows it must not run on the thread that completes it.
   */
  CompletableFuture<?> whenRestored();

  /**
   * Gives an account's next nonce once no peer turns out to keep it (R5.8), or nothing if the
   * client must ask again.
   *
   * @param next works it out again, with what peers have given
   */
  CompletableFuture<OptionalLong> confirmNonce(
      Key account, long nonce, String address, LongSupplier next);

  /**
   * Gives true once the transaction is saved here and has a copy, or false once the client has
   * waited too long. It completes on a thread that may take the pool's lock.
   *
   * @param settled gives the answer sooner: true if the transaction needs no copy after all
   */
  CompletableFuture<Boolean> confirm(
      Transaction transaction,
      String address,
      CompletableFuture<?> saved,
      CompletableFuture<Boolean> settled);
}
