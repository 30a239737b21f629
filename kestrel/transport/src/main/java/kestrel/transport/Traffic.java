package kestrel.transport;

import java.util.concurrent.atomic.AtomicLongArray;
import kestrel.protocol.wire.Tag;

/** Counts the bytes of messages by tag, before framing and TLS. Any thread may read it. */
public final class Traffic {
  private final AtomicLongArray sent = new AtomicLongArray(Tag.values().length);
  private final AtomicLongArray received = new AtomicLongArray(Tag.values().length);

  public long sentBytes(Tag tag) {
    return sent.get(tag.ordinal());
  }

  public long receivedBytes(Tag tag) {
    return received.get(tag.ordinal());
  }

  void countSent(Tag tag, int bytes) {
    sent.addAndGet(tag.ordinal(), bytes);
  }

  void countReceived(Tag tag, int bytes) {
    received.addAndGet(tag.ordinal(), bytes);
  }
}
