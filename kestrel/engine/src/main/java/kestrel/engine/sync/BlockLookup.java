package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.SequencedSet;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.PendingRequests;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/** N6: the hunt for one header or body, from one peer at a time, the likeliest first. */
final class BlockLookup {
  /** Once every peer has failed, this many get another chance each slot. */
  private static final int FORGIVEN_PER_SLOT = 4;

  private final PeerContext context;
  private final PendingRequests requests;
  private final Timer timer;
  private final int spareRequests;
  private final SequencedSet<PeerId> tried = BoundedMap.newSet(256);
  private long waitUntilMillis = Long.MIN_VALUE;
  private long forgiveMillis;
  private int unanswered;

  /** It leaves {@code spareRequests} of those that a peer may be sent at a time to others. */
  BlockLookup(PeerContext context, PendingRequests requests, Timer timer, int spareRequests) {
    this.spareRequests = spareRequests;
    this.context = context;
    this.requests = requests;
    this.timer = timer;
    this.forgiveMillis = context.now() + context.slots(1);
  }

  boolean isNew() {
    return tried.isEmpty();
  }

  boolean isWaiting() {
    return context.now() < waitUntilMillis;
  }

  /** The peer to ask now, if any. */
  @Nullable Peer next(BlockId block) {
    if (isWaiting()) {
      timer.at(waitUntilMillis);
      return null;
    }
    Peer peer = likeliest(block);
    if (peer == null && context.now() >= forgiveMillis) {
      forgiveMillis = context.now() + context.slots(1);
      tried.removeIf(id -> !context.connections.containsKey(id));
      for (int i = 0; i < FORGIVEN_PER_SLOT && !tried.isEmpty(); i++) {
        tried.removeFirst();
      }
      peer = likeliest(block);
    }
    if (peer == null) {
      timer.at(forgiveMillis);
    }
    return peer;
  }

  void waitFor(long millis) {
    waitUntilMillis = context.now() + millis;
    timer.at(waitUntilMillis);
  }

  /**
   * The wait doubles with each step of {@code size}, and with each peer that has let it run out.
   */
  void asked(Peer peer, int size) {
    tried.addLast(peer.id);
    waitFor(context.patienceMillis(size + unanswered++));
  }

  /** The peer has answered without what was wanted. */
  void failed(Peer peer) {
    unanswered = Math.max(0, unanswered - 1);
    if (!tried.isEmpty() && tried.getLast().equals(peer.id)) {
      waitFor(0);
    }
  }

  /** The peer has just come to have the block, whatever it answered before. */
  void forgive(Peer peer) {
    tried.remove(peer.id);
  }

  private @Nullable Peer likeliest(BlockId block) {
    List<Peer> best = new ArrayList<>();
    int bestScore = -1;
    for (Peer peer : context.peers()) {
      if (tried.contains(peer.id) || requests.roomAt(peer) <= spareRequests) {
        continue;
      }
      int score =
          (peer.knownBlocks.contains(block.hash()) ? 4 : 0)
              + (peer.status().head().number() >= block.number() ? 2 : 0)
              + (requests.isPrompt(peer) && !peer.isQuiet() ? 1 : 0);
      if (score > bestScore) {
        bestScore = score;
        best.clear();
      }
      if (score == bestScore) {
        best.add(peer);
      }
    }
    return best.isEmpty() ? null : context.pick(best);
  }
}
