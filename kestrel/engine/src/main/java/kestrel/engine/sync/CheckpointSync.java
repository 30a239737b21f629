package kestrel.engine.sync;

import kestrel.crypto.Hash;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.wire.GetBlocks;

/** F13: fetches the headers from the operator's checkpoint down to F. Their hashes prove them. */
final class CheckpointSync {
  private final Fetcher fetcher;
  private final PeerContext context;
  private final Lookup lookup;

  CheckpointSync(PeerContext context, Fetcher fetcher) {
    this.fetcher = fetcher;
    this.context = context;
    this.lookup = fetcher.newLookup();
  }

  void advance() {
    if (context.chain.soughtBelowCheckpoint() instanceof Hash block
        && fetcher.next(lookup, _ -> Lookup.Hint.NONE) instanceof Peer peer) {
      ask(peer, block);
    }
  }

  /** Only a whole page earns another turn at once, or one slow peer could keep them all (N14). */
  private void ask(Peer peer, Hash block) {
    lookup.asked(peer, 2);
    fetcher.askForHeaders(
        peer,
        block,
        GetBlocks.MAX_COUNT,
        chain -> {
          chain.reversed().forEach(context.inputs::headerBelowCheckpoint);
          if (chain.size() == GetBlocks.MAX_COUNT) {
            lookup.renew(peer);
          } else {
            lookup.answered(peer);
          }
        });
  }
}
