package kestrel.protocol;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Shares worker threads among addresses (R4, N4). A free worker serves the address that has had the
 * least of their time, so neither more connections nor dearer calls buy a larger share. No worker
 * is idle while work waits, so an address that is alone gets them all.
 */
public final class FairWorkers {
  public interface Work {
    /** Works for about {@link #TURN_NANOS}, and says whether it has left something half done. */
    boolean takeTurn();
  }

  public static final long TURN_NANOS = 500_000;

  /** An address's work. It is forgotten when idle, so that no time can be saved up. */
  private static final class Line {
    final String address;
    final Deque<Work> waiting = new ArrayDeque<>();
    long usedNanos;
    int running;

    Line(String address, long usedNanos) {
      this.address = address;
      this.usedNanos = usedNanos;
    }
  }

  private record Turn(Line line, Work work) {}

  private final Executor workers;
  private final LongSupplier nanos;
  private final Map<String, Line> lines = new HashMap<>();

  /** What the address that was served last had used, which is where a newcomer starts. */
  private long frontNanos;

  public FairWorkers(Executor workers, LongSupplier nanos) {
    this.workers = workers;
    this.nanos = nanos;
  }

  public void add(String address, Work work) {
    synchronized (this) {
      lines.computeIfAbsent(address, _ -> new Line(address, frontNanos)).waiting.addLast(work);
    }
    workers.execute(this::serveOne);
  }

  /** Runs once for each piece of work that waits, but chooses which only now. */
  private void serveOne() {
    Turn turn = begin();
    long beganNanos = nanos.getAsLong();
    boolean isHalfDone = false;
    try {
      isHalfDone = turn.work.takeTurn();
    } finally {
      end(turn, nanos.getAsLong() - beganNanos, isHalfDone);
    }
    if (isHalfDone) {
      workers.execute(this::serveOne);
    }
  }

  /** A turn is paid for ahead, or one address could be given every worker at the same moment. */
  private synchronized Turn begin() {
    Line line =
        lines.values().stream()
            .filter(each -> !each.waiting.isEmpty())
            .min(Comparator.comparingLong(each -> each.usedNanos))
            .orElseThrow();
    frontNanos = Math.max(frontNanos, line.usedNanos);
    line.usedNanos += TURN_NANOS;
    line.running++;
    return new Turn(line, line.waiting.removeFirst());
  }

  /** What is half done holds memory, so its address finishes that before it begins more. */
  private synchronized void end(Turn turn, long tookNanos, boolean isHalfDone) {
    Line line = turn.line;
    line.usedNanos += tookNanos - TURN_NANOS;
    line.running--;
    if (isHalfDone) {
      line.waiting.addFirst(turn.work);
    } else if (line.running == 0 && line.waiting.isEmpty()) {
      lines.remove(line.address);
    }
  }
}
