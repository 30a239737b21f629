package kestrel.engine.copies;

import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.StatusBeacon;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.GetKeptOf;

/** Tells peers what is kept of an account (N15.4). What is beyond a peer's share is ignored. */
record NonceAnswers(PeerContext context, StatusBeacon beacon) {
  void receive(Peer peer, GetKeptOf request) {
    if (mayBeSentMore(peer) && peer.account.afford(Budget.NONCES, 1)) {
      context.emit(new Effect.FindKeptOf(peer.id, request));
    }
  }

  void found(Event.KeptOfFound found) {
    if (context.connections.get(found.peer()) instanceof Peer peer && mayBeSentMore(peer)) {
      peer.account.charge(
          Budget.KEPT_BYTES,
          found.answer().transactions().stream().mapToLong(Transaction::encodedLength).sum());
      // The answer leaves out what is final, so the peer must know how far that is.
      context.send(peer, beacon.current());
      context.send(peer, found.answer());
    }
  }

  private static boolean mayBeSentMore(Peer peer) {
    return !peer.isCongested && peer.account.debtMillis(Budget.KEPT_BYTES) == 0;
  }
}
