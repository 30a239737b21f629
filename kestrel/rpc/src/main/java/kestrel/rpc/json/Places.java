package kestrel.rpc.json;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which clients may stay connected. */
final class Places {
  interface Client {
    InetAddress address();

    /** Whether it has no subscription, and waits for no answer. */
    boolean isIdle();

    /** When it connected, or last made a request, by {@link System#nanoTime}. */
    long activeAtNanos();

    void close();
  }

  private static final Set<InetAddress> LOCALHOST = Set.of(NetUtil.LOCALHOST4, NetUtil.LOCALHOST6);

  private final Service service;
  private final Set<Client> clients = new HashSet<>();
  private final Map<InetAddress, Integer> held = new HashMap<>();

  Places(Service service) {
    this.service = service;
  }

  /** Says whether the newcomer has a place, which may have been another's. */
  synchronized boolean take(Client newcomer) {
    InetAddress address = newcomer.address();
    boolean hasItsShare =
        !LOCALHOST.contains(address)
            && !service.proxies().has(address)
            && heldBy(address) >= service.limits().connectionsPerAddress();
    if (hasItsShare || clients.size() >= service.limits().connections()) {
      Client displaced = leastDeserving(address, hasItsShare);
      if (displaced == null) {
        service.count(Refusal.CONNECTIONS);
        return false;
      }
      service.count(Refusal.DISPLACED);
      release(displaced);
      displaced.close();
    }
    clients.add(newcomer);
    held.merge(address, 1, Integer::sum);
    return true;
  }

  synchronized void release(Client client) {
    if (clients.remove(client)) {
      held.computeIfPresent(client.address(), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /**
   * From the address that holds most, an idle client before a busy one, and then the one that has
   * been quiet longest. A busy one gives way only to an address that would still hold no more.
   */
  private @Nullable Client leastDeserving(InetAddress newcomer, boolean onlyItsOwn) {
    return clients.stream()
        .filter(client -> !onlyItsOwn || client.address().equals(newcomer))
        .filter(client -> client.isIdle() || heldBy(client.address()) > heldBy(newcomer) + 1)
        .min(
            Comparator.<Client>comparingInt(client -> -heldBy(client.address()))
                .thenComparing(client -> !client.isIdle())
                .thenComparingLong(Client::activeAtNanos))
        .orElse(null);
  }

  private int heldBy(InetAddress address) {
    return held.getOrDefault(address, 0);
  }
}
