package kestrel.rpc.json;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes held for all clients together: requests that wait, and answers that are not yet read.
 * Results that clients share are counted apart, in {@link SharedAnswers}.
 */
final class Backlog {
  private static final Logger log = LoggerFactory.getLogger(Backlog.class);

  private final Map<Channel, Long> held = new HashMap<>();
  private final Service service;
  private long totalBytes;

  Backlog(Service service) {
    this.service = service;
  }

  synchronized void open(Channel client) {
    held.put(client, 0L);
    client.closeFuture().addListener(_ -> forget(client));
  }

  /** Drops the client that holds the most, if there is now too much. */
  void add(Channel client, long bytes) {
    if (count(client, bytes) instanceof Channel fullest) {
      log.info("Dropping the RPC client {}, which holds the most memory", fullest.remoteAddress());
      service.count(Refusal.BACKLOG);
      fullest.close();
    }
  }

  private synchronized @Nullable Channel count(Channel client, long bytes) {
    if (held.computeIfPresent(client, (_, before) -> before + bytes) != null) {
      totalBytes += bytes;
    }
    if (totalBytes <= service.limits().backlogBytes()) {
      return null;
    }
    Channel fullest = Collections.max(held.entrySet(), Map.Entry.comparingByValue()).getKey();
    forget(fullest);
    return fullest;
  }

  private synchronized void forget(Channel client) {
    if (held.remove(client) instanceof Long bytes) {
      totalBytes -= bytes;
    }
  }
}
