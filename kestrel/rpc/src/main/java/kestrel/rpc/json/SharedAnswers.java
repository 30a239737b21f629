package kestrel.rpc.json;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The large results that are on their way to clients, each counted once however many read it. When
 * there are too many, a client that wants another waits, and one that has kept it waiting goes.
 */
final class SharedAnswers {
  static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Hold(Encoded answer, long sinceNanos) {}

  private final Service service;
  private final LongSupplier nanos;
  private final Map<Encoded, Integer> readers = new HashMap<>();
  private final Map<Channel, List<Hold>> holds = new HashMap<>();

  /** The address that had each answer made. */
  private final Map<Encoded, String> askers = new HashMap<>();

  private long totalBytes;

  SharedAnswers(Service service, LongSupplier nanos) {
    this.service = service;
    this.nanos = nanos;
  }

  synchronized void open(Channel client) {
    holds.put(client, new ArrayList<>());
    client.closeFuture().addListener(_ -> forget(client));
  }

  /** For an answer, which can wait. One address must not fill the room with what it never reads. */
  synchronized boolean tryHoldInShare(Channel client, String address, Encoded answer) {
    return (readers.containsKey(answer) || isInShare(address, answer.length()))
        && tryHold(client, address, answer);
  }

  synchronized boolean tryHold(Channel client, String address, Encoded answer) {
    List<Hold> held = holds.get(client);
    if (held == null || !(readers.containsKey(answer) || hasRoom(answer.length()))) {
      return false;
    }
    held.add(new Hold(answer, nanos.getAsLong()));
    if (readers.merge(answer, 1, Integer::sum) == 1) {
      totalBytes += answer.length();
      askers.put(answer, address);
    }
    return true;
  }

  synchronized void release(Channel client, Encoded answer) {
    List<Hold> held = holds.getOrDefault(client, List.of());
    for (int i = 0; i < held.size(); i++) {
      if (held.get(i).answer.equals(answer)) {
        uncount(held.remove(i));
        return;
      }
    }
  }

  /** Says whether there is room, after dropping as many slow readers as that takes. */
  boolean makeRoom(String address, int bytes) {
    List<Channel> slow = new ArrayList<>();
    synchronized (this) {
      boolean isInShare = isInShare(address, bytes);
      if (isInShare && hasRoom(bytes)) {
        return true;
      }
      long now = nanos.getAsLong();
      holds.forEach((client, held) -> {
        if (!held.isEmpty()
            && now - held.getFirst().sinceNanos > PATIENCE_NANOS
            && (isInShare || address.equals(askers.getOrDefault(held.getFirst().answer, "")))) {
          slow.add(client);
        }
      });
      if (slow.isEmpty()) {
        return false;
      }
      forget(slow.getFirst());
    }
    service.count(Refusal.BACKLOG);
    slow.getFirst().close();
    return makeRoom(address, bytes);
  }

  /** An address may hold one answer, or no more than it leaves free (R4). */
  private synchronized boolean isInShare(String address, int bytes) {
    long held =
        askers.entrySet().stream()
            .filter(each -> each.getValue().equals(address))
            .mapToLong(each -> each.getKey().length())
            .sum();
    return held == 0 || held + bytes <= service.limits().backlogBytes() - totalBytes - bytes;
  }

  private synchronized boolean hasRoom(int bytes) {
    return totalBytes + bytes <= service.limits().backlogBytes();
  }

  private synchronized void forget(Channel client) {
    if (holds.remove(client) instanceof List<Hold> held) {
      held.forEach(this::uncount);
    }
  }

  private void uncount(Hold hold) {
    if (readers.computeIfPresent(hold.answer, (_, count) -> count == 1 ? null : count - 1)
        == null) {
      totalBytes -= hold.answer.length();
      askers.remove(hold.answer);
    }
  }
}
