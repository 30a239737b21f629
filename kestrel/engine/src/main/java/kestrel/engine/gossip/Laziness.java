package kestrel.engine.gossip;

import kestrel.engine.peers.PeerContext;

/** Whether the node may hold peers' transactions unvalidated (N9). */
public final class Laziness {
  private final PeerContext context;
  private long slot = Long.MIN_VALUE;
  private boolean authorsSoon;

  public Laziness(PeerContext context) {
    this.context = context;
  }

  public boolean isAllowed() {
    if (slot != context.slot()) {
      slot = context.slot();
      authorsSoon = context.consensus.authorsBy(slot, slot + context.params.slotsIn(1));
    }
    return !authorsSoon
        && !context.hasClients()
        && context.load.blocksHaveRoom()
        && context.peers().stream().noneMatch(peer -> peer.wants.offers());
  }
}
