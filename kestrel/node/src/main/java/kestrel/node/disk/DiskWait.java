package kestrel.node.disk;

import java.util.EnumMap;
import java.util.Map;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;

/** Times the threads that write from outside, since a write that hangs reports nothing. */
public final class DiskWait {
  private record Unfinished(int writes, long sinceMillis) {}

  private final Clock clock;
  private final Map<NodeThread, Unfinished> busy = new EnumMap<>(NodeThread.class);

  public DiskWait(Clock clock) {
    this.clock = clock;
  }

  synchronized void asked(NodeThread thread) {
    busy.merge(
        thread,
        new Unfinished(1, clock.timerMillis()),
        (before, _) -> new Unfinished(before.writes + 1, before.sinceMillis));
  }

  synchronized void finished(NodeThread thread) {
    busy.computeIfPresent(
        thread,
        (_, before) ->
            before.writes == 1 ? null : new Unfinished(before.writes - 1, clock.timerMillis()));
  }

  /** The longest that a thread has had writes to do, and has finished none. */
  public synchronized long millis() {
    long now = clock.timerMillis();
    return busy.values().stream().mapToLong(each -> now - each.sinceMillis).max().orElse(0);
  }
}
