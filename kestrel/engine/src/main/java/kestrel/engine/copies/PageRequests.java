package kestrel.engine.copies;

import java.util.HashMap;
import java.util.Map;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.PeerId;

/** Sends each peer one GetKept at a time, since it may answer only the latest (N15.3). */
final class PageRequests {
  private static final int PATIENCE_UNITS = 2;
  private static final long PATIENCE_EXTRA_MILLIS = 2000;

  private record Open(GetKept request, long dueMillis) {}

  private final PeerContext context;
  private final Map<PeerId, Open> open = new HashMap<>();

  PageRequests(PeerContext context) {
    this.context = context;
  }

  long patienceMillis() {
    return context.units(PATIENCE_UNITS) + PATIENCE_EXTRA_MILLIS;
  }

  /** Does nothing while the peer may still answer an earlier request, so call it again. */
  void send(Peer peer, GetKept request) {
    if (!(open.get(peer.id) instanceof Open last) || context.now() >= last.dueMillis) {
      open.put(peer.id, new Open(request, context.now() + patienceMillis()));
      context.send(peer, request);
    }
  }

  /** Closes the peer's request if this page answers it, and says whether it does. */
  boolean close(Peer peer, KeptPage page) {
    boolean goesBack = page.next() != null && page.next().compareTo(page.from()) <= 0;
    return open.get(peer.id) instanceof Open last
        && last.request.equals(page.request())
        && (!goesBack || page.isOfHeir())
        && open.remove(peer.id, last);
  }

  void forget(Peer peer) {
    open.remove(peer.id);
  }
}
