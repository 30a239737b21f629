package kestrel.rpc;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import kestrel.protocol.Shares;
import kestrel.rpc.json.RpcError;

/**
 * The sets that clients have defined, so that a feed of many accounts need not send them with each
 * call (R6.4). It is only a cache: a client defines a set again when it is told to.
 */
final class AccountSets {
  static final String PREFIX = "set:";

  /** A feed asks every few seconds. Only its own address can push out a set that is this idle. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long ABANDONED_NANOS = TimeUnit.MINUTES.toNanos(5);

  private record Held(AccountSet set, String address, long usedAtNanos) {}

  private final Shares room;
  private final LongSupplier nanos;

  /** The one that was used longest ago is first. */
  private final LinkedHashMap<String, Held> held = new LinkedHashMap<>();

  AccountSets(long roomBytes, LongSupplier nanos) {
    this.room = new Shares(roomBytes);
    this.nanos = nanos;
  }

  String define(AccountSet set, String address) {
    String id = PREFIX + set.hash();
    synchronized (this) {
      if (!held.containsKey(id)) {
        makeRoom(address, set.heldBytes());
        held.put(id, new Held(set, address, 0));
      }
      use(id);
    }
    return id;
  }

  private void makeRoom(String address, long bytes) {
    long now = nanos.getAsLong();
    for (Iterator<Held> each = held.values().iterator(); each.hasNext(); ) {
      Held old = each.next();
      long idleNanos = now - old.usedAtNanos;
      if (idleNanos < IDLE_NANOS || (idleNanos < ABANDONED_NANOS && room.hasRoom(address, bytes))) {
        break;
      }
      if (idleNanos >= ABANDONED_NANOS || old.address.equals(address)) {
        each.remove();
        room.release(old.address, old.set.heldBytes());
      }
    }
    if (!room.tryTake(address, bytes)) {
      throw RpcError.noRoom("this node has no room for more accounts from your address");
    }
  }

  /** Names all that are missing in one error, so that one round of definitions mends it. */
  synchronized List<AccountSet> find(List<String> ids) {
    Map<String, AccountSet> found = new LinkedHashMap<>();
    ids.stream().filter(held::containsKey).forEach(id -> found.put(id, use(id)));
    List<String> missing = ids.stream().filter(id -> !found.containsKey(id)).toList();
    if (!missing.isEmpty()) {
      throw Errors.unknownAccountSet(missing);
    }
    return List.copyOf(found.values());
  }

  private AccountSet use(String id) {
    Held old = requireNonNull(held.remove(id));
    held.put(id, new Held(old.set, old.address, nanos.getAsLong()));
    return old.set;
  }
}
