package kestrel.txpool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** Who waits to hear of which transaction. Not thread-safe. */
final class Watchers {
  /** What a transaction would use up. */
  record Claim(Key sender, long nonce) {}

  private final Map<Hash, List<Consumer<TransactionStatus>>> byTransaction = new HashMap<>();

  /** The watched transactions of each unfinalized block on the head's chain. */
  private final Map<Hash, List<Hash>> byBlock = new HashMap<>();

  /** Known for each watched transaction that has been pooled while it was watched. */
  private final Map<Hash, Claim> claims = new HashMap<>();

  private boolean dismissed;

  boolean isWatched(Hash transaction) {
    return byTransaction.containsKey(transaction);
  }

  @Nullable Claim claimOf(Hash transaction) {
    return claims.get(transaction);
  }

  void noteClaim(PooledTransaction entry) {
    if (isWatched(entry.transaction.hash())) {
      claims.put(entry.transaction.hash(), new Claim(entry.sender, entry.nonce));
    }
  }

  void add(Hash transaction, Consumer<TransactionStatus> watcher, TransactionStatus now) {
    if (dismissed) {
      watcher.accept(new TransactionStatus.Dropped());
      return;
    }
    byTransaction.computeIfAbsent(transaction, _ -> new ArrayList<>(1)).add(watcher);
    note(transaction, now);
    watcher.accept(now);
  }

  void remove(Hash transaction, Consumer<TransactionStatus> watcher) {
    List<Consumer<TransactionStatus>> watchers = byTransaction.get(transaction);
    if (watchers != null && watchers.remove(watcher) && watchers.isEmpty()) {
      forget(transaction);
    }
  }

  void tell(Hash transaction, TransactionStatus fate) {
    List<Consumer<TransactionStatus>> watchers = byTransaction.get(transaction);
    if (watchers != null) {
      if (fate.isLast()) {
        forget(transaction);
      }
      note(transaction, fate);
      List.copyOf(watchers).forEach(watcher -> watcher.accept(fate));
    }
  }

  /** Tells those whose transaction is in this block that it has been finalized or retracted. */
  void settle(Hash block, TransactionStatus fate) {
    List<Hash> transactions = byBlock.remove(block);
    if (transactions != null) {
      transactions.stream().distinct().forEach(transaction -> tell(transaction, fate));
    }
  }

  /** Tells those whose transaction is in this block that it is retracted, and will not return. */
  void dropAllIn(Hash block) {
    List<Hash> transactions = byBlock.getOrDefault(block, List.of());
    settle(block, new TransactionStatus.Retracted(block));
    transactions.forEach(each -> tell(each, new TransactionStatus.Dropped()));
  }

  /** Tells all, and any who come later, that their transactions are dropped. */
  void dismiss() {
    dismissed = true;
    List.copyOf(byTransaction.keySet())
        .forEach(each -> tell(each, new TransactionStatus.Dropped()));
  }

  private void forget(Hash transaction) {
    byTransaction.remove(transaction);
    claims.remove(transaction);
  }

  private void note(Hash transaction, TransactionStatus fate) {
    if (fate instanceof TransactionStatus.InBlock(Hash block)) {
      byBlock.computeIfAbsent(block, _ -> new ArrayList<>()).add(transaction);
    }
  }
}
