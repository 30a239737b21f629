package kestrel.engine.copies;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import kestrel.engine.api.Effect;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.PeerId;

/**
 * Which nodes still look after their copies here, so that this one can adopt those of the rest
 * (N15.5).
 */
final class PresentNames {
  private static final int NAMES_OF_A_PEER = 8;

  /** A name that is pushed out only has its copies adopted sooner. */
  private static final int MAX_LEFT = 4096;

  private static final long NEVER = Long.MAX_VALUE;

  private final PeerContext context;
  private final Timer timer;
  private final Map<PeerId, Set<CopyName>> connected = new HashMap<>();
  private final Map<CopyName, Long> leftMillis = new BoundedMap<>(MAX_LEFT);
  private boolean isRestored;
  private long caughtUpMillis = NEVER;

  PresentNames(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  /** Until then the node seeks no copy, so adopting would gain nothing. */
  void restored() {
    isRestored = true;
  }

  void heard(Peer peer, CopyName name) {
    connected.computeIfAbsent(peer.id, _ -> BoundedMap.newSet(NAMES_OF_A_PEER)).add(name);
  }

  void forget(Peer peer) {
    if (connected.remove(peer.id) instanceof Set<CopyName> names) {
      names.forEach(name -> leftMillis.put(name, context.now()));
    }
  }

  void advance() {
    if (caughtUpMillis == NEVER && isRestored && context.consensus.isCaughtUp()) {
      caughtUpMillis = context.now();
      // Those for which it kept copies before this start have yet to come back.
      timer.after(absenceMillis());
    }
    if (timer.fires() && caughtUpMillis != NEVER) {
      long sinceMillis = context.now() - absenceMillis();
      if (caughtUpMillis <= sinceMillis && !context.consensus.isDiverged()) {
        context.emit(new Effect.AdoptCopies(presentSince(sinceMillis)));
      }
      timer.after(context.units(2));
    }
  }

  private Set<CopyName> presentSince(long millis) {
    leftMillis.values().removeIf(left -> left <= millis);
    Set<CopyName> present = new HashSet<>(leftMillis.keySet());
    connected.values().forEach(present::addAll);
    // Anyone may send no name, and must not keep the nameless from being adopted.
    present.remove(CopyName.NOBODY);
    return present;
  }

  private long absenceMillis() {
    return context.units(4) + 2000;
  }
}
