package kestrel.txpool;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** Shows people the pooled transactions that wait behind a nonce which is missing (R6.5). */
public record NonceGaps(TransactionPool pool) {
  public record Waiting(Hash transaction, Key sender, long nonce, long missingNonce) {}

  public int count() {
    return pool.locked(() -> pool.queues().size() - pool.queues().readyCount());
  }

  /** One sender's by nonce, or with null everyone's, oldest first. */
  public List<Waiting> list(@Nullable Key sender, int most) {
    return pool.locked(() ->
        pool.queues().behindGaps(sender).stream()
            .limit(most)
            .map(each ->
                new Waiting(each.transaction.hash(), each.sender, each.nonce, each.queue.firstGap))
            .toList());
  }
}
