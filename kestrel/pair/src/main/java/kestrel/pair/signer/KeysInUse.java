package kestrel.pair.signer;

import java.util.HashMap;
import java.util.Map;
import kestrel.crypto.Key;

/**
 * The keys that another process is voting with (G13.2). Only a new run begins a node's quiet again,
 * and that would silence every other key too. So the signer counts this key's quiet itself.
 */
final class KeysInUse {
  private static final int QUIET_UNITS = 2;
  private static final int ABSENCE_UNITS = 16;
  private static final int QUIET_RISES = 2;

  /**
   * @param rises of each node's F, by seat
   */
  private record Quiet(long sinceMillis, Map<Seat, Integer> rises) {}

  private final long unitMillis;
  private final Map<Key, Quiet> quiets = new HashMap<>();

  KeysInUse(long unitMillis) {
    this.unitMillis = unitMillis;
  }

  void noteVote(Key key, long nowMillis) {
    quiets.put(key, new Quiet(nowMillis, new HashMap<>()));
  }

  void noteTrusted(Key key) {
    quiets.remove(key);
  }

  void noteRise(Seat seat) {
    quiets
        .values()
        .forEach(quiet -> quiet.rises.merge(seat, 1, (had, _) -> Math.min(had + 1, QUIET_RISES)));
  }

  boolean mayBeClaimed(Key key, Seat seat, boolean isReplaced, long nowMillis) {
    return !(quiets.get(key) instanceof Quiet quiet)
        || (quiet.rises.getOrDefault(seat, 0) >= QUIET_RISES
            && nowMillis - quiet.sinceMillis
                >= (isReplaced ? ABSENCE_UNITS : QUIET_UNITS) * unitMillis);
  }
}
