package kestrel.accepted;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The changes that watchers have yet to hear of (R2.1). A block has thousands, so they are noted
 * under the pool's lock, and told outside it: in the same order, and by one thread at a time.
 */
final class Notices {
  private record Notice(Consumer<TransactionStatus> watcher, TransactionStatus status) {}

  private final Queue<Notice> untold = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isTelling = new AtomicBoolean();

  void add(Consumer<TransactionStatus> watcher, TransactionStatus status) {
    untold.add(new Notice(watcher, status));
  }

  /** It leaves them to another thread that is telling already. */
  void tellAll() {
    while (!untold.isEmpty() && isTelling.compareAndSet(false, true)) {
      try {
        while (untold.poll() instanceof Notice next) {
          next.watcher.accept(next.status);
        }
      } finally {
        isTelling.set(false);
      }
    }
  }
}
