package kestrel.rpc.json;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends what a client's calls wait for when its connection closes. Their bytes are charged to that
 * connection (R4), so nothing of them may outlast it.
 */
final class HangUp {
  private final Set<Runnable> ends = ConcurrentHashMap.newKeySet();
  private volatile boolean hasHappened;

  void ifBefore(CompletableFuture<?> done, Runnable end) {
    ends.add(end);
    var _ = done.handle((_, _) -> ends.remove(end));
    if (hasHappened) {
      runOnce(end);
    }
  }

  void happen() {
    hasHappened = true;
    ends.forEach(this::runOnce);
  }

  private void runOnce(Runnable end) {
    if (ends.remove(end)) {
      end.run();
    }
  }
}
