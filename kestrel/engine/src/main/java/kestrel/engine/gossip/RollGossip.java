package kestrel.engine.gossip;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Roll;

/** N8: passes each roll on once. One that is missed is not asked for, since another follows. */
public final class RollGossip {
  private final PeerContext context;

  public RollGossip(PeerContext context) {
    this.context = context;
  }

  public void receive(Peer peer, Roll roll) {
    peer.lastRoll = roll.heartbeat().beat();
    if (context.consensus.wouldHold(roll)) {
      Hash genesisHash = context.consensus.genesis().hash();
      context.charge(peer, Prices.SIGNATURE);
      context.emit(new Effect.Verify(new SignatureCheck.OfRoll(peer.id, roll, genesisHash)));
    }
  }

  /** A node of 0.2.0 passes on a roll's heartbeat, but not its list. These have been checked. */
  public void workOutFrom(List<Heartbeat> arrived) {
    for (Heartbeat heartbeat : arrived) {
      if (context.consensus.workOutRoll(heartbeat) instanceof Roll roll) {
        context.consensus.roll(roll);
      }
    }
  }

  public void held(Roll roll) {
    for (Peer peer : Followers.of(context)) {
      if (peer.understands(Feature.ROLLS)
          && !peer.isCongested
          && !roll.heartbeat().beat().equals(peer.lastRoll)) {
        context.send(peer, roll);
      }
    }
  }
}
