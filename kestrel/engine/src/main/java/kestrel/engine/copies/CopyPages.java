package kestrel.engine.copies;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.StatusBeacon;
import kestrel.engine.peers.Timer;
import kestrel.protocol.wire.GetKept;

/**
 * Gives copies back (N15.3). A page takes a search of all that is kept, so one is made at a time,
 * for peers in turn, and only each peer's latest request waits.
 */
final class CopyPages {
  private final PeerContext context;
  private final StatusBeacon beacon;
  private final Timer timer;
  private final SequencedMap<Peer, GetKept> waiting = new LinkedHashMap<>();
  private boolean isBusy;

  CopyPages(PeerContext context, StatusBeacon beacon) {
    this.beacon = beacon;
    this.context = context;
    this.timer = context.newTimer();
  }

  void receive(Peer peer, GetKept request) {
    waiting.put(peer, request);
    timer.now();
  }

  void made(Event.PageMade made) {
    isBusy = false;
    if (context.connections.get(made.peer()) instanceof Peer peer) {
      // The page leaves out what is final, so the peer must know how far that is.
      context.send(peer, beacon.current());
      context.send(peer, made.page());
    }
    timer.now();
  }

  void forget(Peer peer) {
    waiting.remove(peer);
  }

  void advance() {
    if (!timer.fires() || isBusy) {
      return;
    }
    for (Map.Entry<Peer, GetKept> next : waiting.entrySet()) {
      Peer peer = next.getKey();
      long debtMillis = peer.account.debtMillis(Budget.PAGES);
      if (debtMillis == 0 && !peer.isCongested) {
        isBusy = true;
        peer.account.charge(Budget.PAGES, 1);
        context.emit(new Effect.MakePage(peer.id, next.getValue()));
        waiting.remove(peer);
        return;
      }
      timer.after(peer.isCongested ? context.timeoutMillis() : debtMillis);
    }
  }
}
