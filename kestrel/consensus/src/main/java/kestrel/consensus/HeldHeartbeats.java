package kestrel.consensus;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import kestrel.codec.Heartbeat;
import kestrel.codec.Params;
import kestrel.crypto.Key;

/** S7: the latest heartbeat of each member of the current set. */
final class HeldHeartbeats {
  /** S7: the most by which two honest clocks differ. */
  private static final long CLOCK_ERROR_MILLIS = 1000;

  private final Params params;
  private final HeldVotes votes;
  private final Outbox outbox;
  private final Map<Key, Heartbeat> byMember = new LinkedHashMap<>();

  HeldHeartbeats(Params params, HeldVotes votes, Outbox outbox) {
    this.params = params;
    this.votes = votes;
    this.outbox = outbox;
  }

  boolean wouldHold(Heartbeat heartbeat, long nowMillis) {
    long slot = params.slotAt(nowMillis);
    Heartbeat held = byMember.get(heartbeat.member());
    return slot >= 0
        && heartbeat.slot() <= params.slotAt(nowMillis + CLOCK_ERROR_MILLIS) + 1
        && votes.set().contains(heartbeat.member())
        && (held == null || heartbeat.slot() > held.slot());
  }

  void hold(Heartbeat heartbeat, long nowMillis) {
    if (wouldHold(heartbeat, nowMillis)) {
      byMember.put(heartbeat.member(), heartbeat);
      outbox.tell(new News.HeartbeatHeld(heartbeat));
    }
  }

  boolean hasQuorum(Predicate<Heartbeat> counts) {
    int threshold = votes.set().threshold();
    return byMember.size() >= threshold
        && byMember.values().stream().filter(counts).count() >= threshold;
  }

  /** The members that were heard in this slot or the last. */
  List<Key> beating(long nowMillis) {
    return all().stream()
        .filter(heartbeat -> heartbeat.slot() >= params.slotAt(nowMillis) - 1)
        .map(Heartbeat::member)
        .toList();
  }

  List<Heartbeat> all() {
    return List.copyOf(byMember.values());
  }

  void clear() {
    byMember.clear();
  }
}
