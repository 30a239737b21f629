package kestrel.rpc.json;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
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

  private record Held(String address, long bytes) {}

  private final Map<Channel, Held> held = new HashMap<>();
  private final Service service;
  private long totalBytes;

  Backlog(Service service) {
    this.service = service;
  }

  synchronized void open(Channel client) {
    held.put(client, new Held("", 0));
    client.closeFuture().addListener(_ -> forget(client));
  }

  /** If there is now too much, drops the fullest client of the address that holds the most (R4). */
  void add(Channel client, String address, long bytes) {
    if (count(client, address, bytes) instanceof Channel fullest) {
      log.info("Dropping the RPC client {}, which holds the most memory", fullest.remoteAddress());
      service.count(Refusal.BACKLOG);
      fullest.close();
    }
  }

  private synchronized @Nullable Channel count(Channel client, String address, long bytes) {
    if (held.computeIfPresent(client, (_, before) -> new Held(address, before.bytes + bytes))
        != null) {
      totalBytes += bytes;
    }
    if (totalBytes <= service.limits().backlogBytes()) {
      return null;
    }
    Map<String, Long> byAddress =
        held.values().stream().collect(groupingBy(Held::address, summingLong(Held::bytes)));
    Comparator<Held> fullness =
        Comparator.<Held>comparingLong(each -> byAddress.getOrDefault(each.address, 0L))
            .thenComparingLong(Held::bytes);
    Channel fullest =
        Collections.max(held.entrySet(), Map.Entry.comparingByValue(fullness)).getKey();
    forget(fullest);
    return fullest;
  }

  private synchronized void forget(Channel client) {
    if (held.remove(client) instanceof Held gone) {
      totalBytes -= gone.bytes;
    }
  }
}
