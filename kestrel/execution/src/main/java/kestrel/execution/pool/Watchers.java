package kestrel.execution.pool;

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

  private final Map<Hash, List<Consumer<Fate>>> byTransaction = new HashMap<>();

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

  void noteClaim(Entry entry) {
    if (isWatched(entry.transaction.hash())) {
      claims.put(entry.transaction.hash(), new Claim(entry.sender, entry.nonce));
    }
  }

  void add(Hash transaction, Consumer<Fate> watcher, Fate now) {
    if (dismissed) {
      watcher.accept(new Fate.Dropped());
      return;
    }
    byTransaction.computeIfAbsent(transaction, _ -> new ArrayList<>(1)).add(watcher);
    note(transaction, now);
    watcher.accept(now);
  }

  void remove(Hash transaction, Consumer<Fate> watcher) {
    List<Consumer<Fate>> watchers = byTransaction.get(transaction);
    if (watchers != null && watchers.remove(watcher) && watchers.isEmpty()) {
      forget(transaction);
    }
  }

  void tell(Hash transaction, Fate fate) {
    List<Consumer<Fate>> watchers = byTransaction.get(transaction);
    if (watchers != null) {
      if (fate.isLast()) {
        forget(transaction);
      }
      note(transaction, fate);
      List.copyOf(watchers).forEach(watcher -> watcher.accept(fate));
    }
  }

  /** Tells those whose transaction is in this block that it has been finalized or retracted. */
  void settle(Hash block, Fate fate) {
    List<Hash> transactions = byBlock.remove(block);
    if (transactions != null) {
      transactions.stream().distinct().forEach(transaction -> tell(transaction, fate));
    }
  }

  /** Tells all, and any who come later, that their transactions are dropped. */
  void dismiss() {
    dismissed = true;
    List.copyOf(byTransaction.keySet()).forEach(each -> tell(each, new Fate.Dropped()));
  }

  private void forget(Hash transaction) {
    byTransaction.remove(transaction);
    claims.remove(transaction);
  }

  private void note(Hash transaction, Fate fate) {
    if (fate instanceof Fate.InBlock(Hash block)) {
      byBlock.computeIfAbsent(block, _ -> new ArrayList<>()).add(transaction);
    }
  }
}
