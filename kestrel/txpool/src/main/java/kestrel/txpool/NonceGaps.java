package kestrel.txpool;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** Shows people the pooled transactions that wait behind a nonce which is missing (R6.5). */
public record NonceGaps(TransactionPool pool) {
  public record Waiting(Hash transaction, Key sender, long nonce, long missingNonce) {}

  public int count() {
    return pool.locked(() -> pool.queues().size() - pool.queues().readyCount());
  }

  /**
   * One sender's by nonce, or with null everyone's, oldest first. The pool learns only in turn that
   * a block has filled a gap with what it never held, so each sender's nonce is read first.
   */
  public List<Waiting> list(@Nullable Key sender, int most) {
    Set<Key> read = new HashSet<>();
    while (true) {
      List<Waiting> listed = asPooled(sender, most);
      List<Key> unread = listed.stream().map(Waiting::sender).filter(read::add).toList();
      if (unread.isEmpty()) {
        return listed;
      }
      pool.eachAtHead(
          unread,
          (at, some) -> some.stream().map(each -> pool.validator().nonce(at, each)).toList(),
          (each, nonce) -> nonce.ifPresent(next -> pool.queues().setAccountNonce(each, next)));
    }
  }

  private List<Waiting> asPooled(@Nullable Key sender, int most) {
    return pool.locked(() ->
        pool.queues().behindGaps(sender).stream()
            .limit(most)
            .map(each ->
                new Waiting(each.transaction.hash(), each.sender, each.nonce, each.queue.firstGap))
            .toList());
  }
}
