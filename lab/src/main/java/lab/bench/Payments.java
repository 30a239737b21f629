package lab.bench;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import lab.load.Ticket;
import tools.jackson.databind.node.ObjectNode;

/**
 * How long the payments of a {@link ServingChain} wait, from when each was due until it is final.
 */
final class Payments {
  private static final long PATIENCE_MILLIS = 60_000;
  private static final long POLL_MILLIS = 100;

  private final Queue<Ticket> tickets = new ConcurrentLinkedQueue<>();

  void add(Ticket ticket) {
    tickets.add(ticket);
  }

  /** Waits for those sent so far and not yet reported, each until a minute after it was due. */
  void report(String name, ObjectNode report) throws InterruptedException {
    Timings waits = new Timings(name);
    int overdue = 0;
    long nowMillis = System.currentTimeMillis();
    while (tickets.peek() instanceof Ticket next && next.intendedMillis() <= nowMillis) {
      if (next.notice() instanceof Ticket.Notice notice) {
        waits.add((double) (notice.atMillis() - tickets.remove().intendedMillis()));
      } else if (System.currentTimeMillis() - next.intendedMillis() > PATIENCE_MILLIS) {
        tickets.remove();
        overdue++;
      } else {
        Thread.sleep(POLL_MILLIS);
      }
    }
    waits.summarize(report);
    report.put(name + "_overdue", overdue);
  }
}
