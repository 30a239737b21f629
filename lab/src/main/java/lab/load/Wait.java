package lab.load;

import org.jspecify.annotations.Nullable;

/** When a transaction was meant to be sent, and the notice of its finality if there was one. */
public record Wait(long intendedMillis, Ticket.@Nullable Notice notice) {
  public double seconds() {
    return notice == null ? Double.POSITIVE_INFINITY : (notice.atMillis() - intendedMillis) / 1e3;
  }
}
