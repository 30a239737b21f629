package kestrel.engine.sync;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.peers.Lookup;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.PendingRequests;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;

/** F13: fetches the headers from the operator's checkpoint down to F. Their hashes prove them. */
final class CheckpointSync {
  private final PendingRequests requests;
  private final Expiry expiry;
  private final Lookup lookup;

  CheckpointSync(PeerContext context, PendingRequests requests, Timer timer) {
    this.requests = requests;
    this.expiry = context.consensus.expiry();
    this.lookup = new Lookup(context, timer);
  }

  void advance() {
    if (expiry.sought() instanceof Hash block
        && lookup.next(each -> requests.canAsk(each) ? Lookup.Claim.NONE : null)
            instanceof Peer peer) {
      ask(peer, block);
    }
  }

  /** Only a whole page earns another turn at once, or one slow peer could keep them all (N14). */
  private void ask(Peer peer, Hash block) {
    lookup.asked(peer, 2);
    requests.ask(
        peer,
        id -> new GetBlocks(id, new GetBlocks.DownFrom(block), GetBlocks.MAX_COUNT, false),
        Blocks.class,
        answer -> {
          List<Header> chain = BlockIntake.chainDownFrom(block, answer);
          chain.reversed().forEach(expiry::found);
          if (chain.size() == GetBlocks.MAX_COUNT) {
            lookup.renew(peer);
          } else {
            lookup.answered(peer);
          }
        });
  }
}
