package kestrel.store.api;

import java.io.IOException;

/** A file of old events is damaged, or has just gone. Nothing but those events depends on it. */
public final class EventsUnreadable extends RuntimeException {
  public EventsUnreadable(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
