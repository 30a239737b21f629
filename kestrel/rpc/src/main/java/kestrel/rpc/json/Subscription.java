package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One client's stream of notifications. Sending never blocks, and any thread may do it. */
public final class Subscription {
  private static final byte[] END = {'}', '}'};

  private final Session session;
  private final String id;
  private final String notification;

  /** What was sent before the client had learned the id; null once it has. */
  private @Nullable List<Outgoing> early = new ArrayList<>();

  private LongConsumer earlyMeter = _ -> {};

  Subscription(Session session, String id, String notification) {
    this.session = session;
    this.id = id;
    this.notification = notification;
  }

  String id() {
    return id;
  }

  public synchronized void send(Object result) {
    Outgoing message = messageOf(result);
    if (early != null) {
      early.add(message);
      earlyMeter.accept(message.length());
    } else {
      session.push(message);
    }
  }

  /** Takes this result back, if it was the last one sent and still waits for the reply. */
  public synchronized boolean takeBack(Object result) {
    if (early == null
        || early.isEmpty()
        || !Arrays.equals(early.getLast().toBytes(), messageOf(result).toBytes())) {
      return false;
    }
    early.removeLast();
    return true;
  }

  private Outgoing messageOf(Object result) {
    // Neither the name nor the id has anything to escape.
    byte[] start =
        ("{\"jsonrpc\":\"2.0\",\"method\":\""
                + notification
                + "\",\"params\":{\"subscription\":\""
                + id
                + "\",\"result\":")
            .getBytes(UTF_8);
    return Outgoing.around(
        start, result instanceof Encoded encoded ? encoded : Encoded.of(result), END);
  }

  /** Says that the feed has stopped by itself. */
  public void finish() {
    session.forget(id);
  }

  /** Disconnects the client, when that is the only way to tell it that the stream has broken. */
  public void abandon(RuntimeException cause) {
    session.abandon(cause);
  }

  synchronized long earlyBytes() {
    long bytes = 0;
    for (int i = 0; early != null && i < early.size(); i++) {
      bytes += early.get(i).length();
    }
    return bytes;
  }

  /** The meter hears the length of each notification that waits from now on. */
  synchronized void meterEarly(LongConsumer meter) {
    earlyMeter = meter;
  }

  /** For one whose client is told an error in place of its id. */
  void cancel() {
    session.unsubscribe(id);
  }

  synchronized void open() {
    earlyMeter = _ -> {};
    if (early != null) {
      early.forEach(session::push);
      early = null;
    }
  }
}
