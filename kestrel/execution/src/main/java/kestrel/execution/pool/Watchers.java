package kestrel.execution.pool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.crypto.Hash;

/** Who waits to hear of which transaction. Not thread-safe. */
final class Watchers {
  private final Map<Hash, List<Consumer<Fate>>> byTransaction = new HashMap<>();

  /** The watched transactions of each unfinalized block on the head's chain. */
  private final Map<Hash, List<Hash>> byBlock = new HashMap<>();

  private boolean dismissed;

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
      byTransaction.remove(transaction);
    }
  }

  void tell(Hash transaction, Fate fate) {
    List<Consumer<Fate>> watchers =
        fate.isLast() ? byTransaction.remove(transaction) : byTransaction.get(transaction);
    if (watchers != null) {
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

  private void note(Hash transaction, Fate fate) {
    if (fate instanceof Fate.InBlock(Hash block)) {
      byBlock.computeIfAbsent(block, _ -> new ArrayList<>()).add(transaction);
    }
  }
}
