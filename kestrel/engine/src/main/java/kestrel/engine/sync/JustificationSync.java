package kestrel.engine.sync;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.engine.api.Effect;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.consensus.SyncView;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Justifications;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/** N10: gets the justifications that peers have and this node lacks. */
public final class JustificationSync {
  /** A peer may keep one for every block, and each costs t signature checks and a sync. */
  private static final int STRIDE = 32;

  private final PeerContext context;
  private final SyncView chain;
  private final Fetcher fetcher;
  private final JustificationQueue queue;
  private final StallPoll poll;

  /** For each peer that says it is ahead, when it may first be asked. */
  private final Map<Peer, Long> askMillis = new HashMap<>();

  /** It looks for any justification above the number, and is replaced when that moves. */
  private @Nullable Lookup lookup;

  private long lookupNumber = -1;

  JustificationSync(PeerContext context, Fetcher fetcher) {
    this.context = context;
    this.chain = context.chain;
    this.fetcher = fetcher;
    this.queue = new JustificationQueue(chain, context.inputs);
    this.poll = new StallPoll(context, fetcher);
  }

  /** Takes the justifications that came with a run of blocks, lowest first. */
  void cameWithBlocks(Peer peer, List<Blocks.Item> items) {
    long setId = -1;
    long takenNumber = Long.MIN_VALUE;
    for (int i = 0; i < items.size(); i++) {
      Blocks.Item item = items.get(i);
      Header header = item.header();
      if (header.number() <= context.finalizedNumber()) {
        continue;
      }
      if (!chain.statusOf(header.hash()).isPlaced()) {
        offerFirst(peer, items.subList(i, items.size()));
        return;
      }
      boolean isDue = header.announcement() != null || header.number() >= takenNumber + STRIDE;
      if (item.justification() != null && isDue) {
        takenNumber = header.number();
        setId = setId < 0 ? votersOf(header) : setId;
        queue.offer(peer.id, setId, item.justification());
      }
      if (setId >= 0 && header.announcement() != null) {
        setId++;
      }
    }
  }

  /** A quorum may have finalized a chain whose first header this node refuses (D3). */
  private void offerFirst(Peer peer, List<Blocks.Item> unplaced) {
    if (chain.areChildrenInCurrentSet(unplaced.getFirst().header().parentHash())) {
      unplaced.stream()
          .filter(item -> item.justification() != null || item.header().announcement() != null)
          .findFirst()
          .filter(item -> item.header().number() <= peer.status().finalized().number())
          .map(Blocks.Item::justification)
          .ifPresent(justification -> queue.offer(peer.id, currentSetId(), justification));
    }
  }

  public void checked(PeerId peer, @Nullable ValidJustification valid) {
    queue.checked(peer, valid);
  }

  long provedNumber() {
    return queue.provedNumber();
  }

  void forget(Peer peer) {
    askMillis.remove(peer);
    queue.forget(peer.id);
    poll.forget(peer);
  }

  void advance() {
    if (queue.advance() instanceof SignatureCheck.OfJustification check) {
      context.emit(new Effect.Verify(check));
    }
    Header marked = chain.bestMarked();
    boolean hasSetEnded =
        marked.number() > context.finalizedNumber() && marked.announcement() != null;
    if (!hasSetEnded) {
      askIfBehind();
    }
    long setId = currentSetId();
    for (Peer peer : poll.takeDue()) {
      fetcher.pollForJustifications(peer, setId, answer -> take(peer, setId, answer));
    }
  }

  /** N4: the id of the set announced last strictly below this live block. */
  private long votersOf(Header header) {
    long setId = currentSetId();
    Header block = header;
    while (block.number() > context.finalizedNumber() + 1) {
      block = requireNonNull(chain.findHeader(block.parentHash()));
      setId += block.announcement() == null ? 0 : 1;
    }
    return setId;
  }

  private void askIfBehind() {
    long proved = provedNumber();
    if (lookup == null || lookupNumber != proved) {
      lookup = fetcher.newLookup();
      lookupNumber = proved;
      askMillis.clear();
    }
    if (fetcher.next(lookup, peer -> isDue(peer, proved) ? Lookup.Hint.STATED : null)
        instanceof Peer peer) {
      ask(peer, lookup);
    }
  }

  /** A node that works through old rounds' votes moves too often for its wait ever to end. */
  private boolean isDue(Peer peer, long proved) {
    long lead = peer.status().finalized().number() - proved;
    return lead > (context.arrears.isFarBehind() ? STRIDE : 0)
        && (context.arrears.isFar(lead)
            || fetcher.hasPassed(askMillis.computeIfAbsent(peer, this::firstAskMillis)));
  }

  /** A follower of votes is probably about to finalize the same block by itself. */
  private long firstAskMillis(Peer peer) {
    boolean expectsVotes =
        context.followsVotes() && peer.status().position().setId() == currentSetId();
    int timeouts = context.settings.proofs().isEmpty() ? 1 : 2;
    return context.now() + (expectsVotes ? timeouts * context.timeoutMillis() : 0);
  }

  /** An answer does not end the peer's turn. Only the progress that it brings does (N14). */
  private void ask(Peer peer, Lookup turns) {
    long setId = currentSetId();
    turns.asked(peer, 2);
    fetcher.askForJustifications(
        peer,
        setId,
        answer -> {
          if (answer.items().isEmpty()) {
            turns.failed(peer);
          }
          take(peer, setId, answer);
        });
  }

  private void take(Peer peer, long firstSetId, Justifications answer) {
    for (int i = 0; i < answer.items().size(); i++) {
      queue.offer(peer.id, firstSetId + i, answer.items().get(i).justification());
    }
  }

  private long currentSetId() {
    return chain.checkpoint().setId();
  }
}
