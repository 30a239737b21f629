package kestrel.node.monitor;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.engine.validator.KeyState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which of this node's keys have lost a seat that their owners did not give up. The state tells, so
 * a restart forgets none. It is read in the background, since consensus must not wait for a disk.
 */
public final class LostSeats {
  private static final Logger log = LoggerFactory.getLogger(LostSeats.class);

  private final Executor background;
  private final AtomicBoolean isLooking = new AtomicBoolean();
  private volatile List<Key> lost = List.of();

  public LostSeats(Executor background) {
    this.background = background;
  }

  void look(List<KeyState> keys, Predicate<Key> hasLostSeat) {
    List<Key> unseated = keys.stream().filter(key -> !key.member()).map(KeyState::key).toList();
    if (!(unseated.isEmpty() && lost.isEmpty()) && isLooking.compareAndSet(false, true)) {
      background.execute(() -> {
        List<Key> now = unseated.stream().filter(hasLostSeat).toList();
        now.stream()
            .filter(key -> !lost.contains(key))
            .forEach(key -> log.warn("The key {} has lost its seat", key));
        lost = now;
        isLooking.set(false);
      });
    }
  }

  boolean has(KeyState key) {
    return !key.member() && lost.contains(key.key());
  }
}
