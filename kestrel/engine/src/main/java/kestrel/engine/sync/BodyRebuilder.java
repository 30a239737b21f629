package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.peers.Favourites;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.PendingRequests;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.WantEntries;
import org.jspecify.annotations.Nullable;

/**
 * N6, inward: puts a new block's body together from its entries, the pool, and as little else as
 * will do. A peer that is slow is replaced at the same step, so lateness never costs a whole block.
 */
final class BodyRebuilder {
  /** Of each step. After so many, the body is asked for whole. */
  private static final int MAX_TRIES = 3;

  private static final int MAX_DRAFTS = 64;

  /** One peer's entries as far as they could be filled in, and the places that could not. */
  private record Draft(Peer lister, List<@Nullable Transaction> found, List<Integer> gaps) {}

  private static final class Progress {
    final Set<PeerId> asked = new HashSet<>();
    final Set<PeerId> listers = BoundedMap.newSet(256);
    @Nullable Draft draft;

    int gapRequests;
  }

  private final PeerContext context;
  private final PendingRequests requests;
  private final BlockIntake intake;
  private final RecentTransactions recent;
  private final Favourites sources;
  private final Map<Hash, Progress> blocks = new BoundedMap<>(MAX_DRAFTS);

  BodyRebuilder(
      PeerContext context,
      PendingRequests requests,
      BlockIntake intake,
      RecentTransactions recent,
      Favourites sources) {
    this.context = context;
    this.requests = requests;
    this.intake = intake;
    this.recent = recent;
    this.sources = sources;
  }

  /** The peer has announced a block whose body is wanted. */
  void announced(Peer peer, Announce announce, BlockLookup search) {
    Header header = announce.header();
    Progress progress = blocks.computeIfAbsent(header.hash(), _ -> new Progress());
    List<Announce.Entry> entries = announce.entries();
    if (entries == null
        || entries.size() > context.params.maxTransactions()
        || !progress.listers.add(peer.id)) {
      return;
    }
    if (search.isNew()) {
      search.waitFor(0);
    }
    Draft draft = fillIn(peer, header, entries);
    if (draft.gaps.isEmpty()) {
      complete(header, draft);
    } else if (progress.draft == null) {
      progress.draft = draft;
      if (!search.isWaiting() && requests.canAsk(peer)) {
        askForGaps(peer, header, progress, draft, search);
      }
    }
  }

  /**
   * Asks, if possible of this peer, for something less than the whole body, if that would help, and
   * says so.
   */
  boolean ask(Peer peer, Header header, BlockLookup search) {
    Progress progress = blocks.get(header.hash());
    if (progress == null || !knows(header)) {
      return false;
    }
    if (progress.draft instanceof Draft draft && progress.gapRequests < MAX_TRIES) {
      askForGaps(peer, header, progress, draft, search);
      return true;
    }
    return progress.listers.isEmpty() && search.isNew() && askForEntries(header, progress, search);
  }

  /** Whether the block was announced, and so can probably be had for less than its size. */
  boolean knows(Header header) {
    return blocks.containsKey(header.hash()) && !context.isOld(header);
  }

  void dropFinished() {
    blocks.keySet().removeIf(block -> !intake.wantsBody(block));
  }

  private boolean askForEntries(Header header, Progress progress, BlockLookup search) {
    List<Peer> holders =
        context.peers().stream()
            .filter(peer ->
                peer.knownBlocks.contains(header.hash()) && !progress.asked.contains(peer.id))
            .toList();
    if (holders.isEmpty() || progress.asked.size() == MAX_TRIES) {
      return false;
    }
    Peer peer = context.pick(holders);
    progress.asked.add(peer.id);
    search.waitFor(context.patienceMillis(progress.asked.size() - 1));
    context.send(peer, new WantEntries(header.hash()));
    return true;
  }

  private void askForGaps(
      Peer peer, Header header, Progress progress, Draft draft, BlockLookup search) {
    progress.gapRequests++;
    search.asked(peer, draft.gaps.size() > context.params.maxTransactions() / 4 ? 1 : 0);
    requests.ask(
        peer,
        id -> new GetMissing(id, header.hash(), draft.gaps),
        Missing.class,
        answer -> {
          search.failed(peer);
          if (answer.transactions().size() == draft.gaps.size()) {
            for (int i = 0; i < draft.gaps.size(); i++) {
              draft.found.set(draft.gaps.get(i), answer.transactions().get(i));
            }
            // If the root differs the entries may have been wrong, which is no fault of this peer.
            search.forgive(peer);
            progress.gapRequests = MAX_TRIES;
            complete(header, draft);
          }
        });
  }

  private Draft fillIn(Peer lister, Header header, List<Announce.Entry> entries) {
    Draft draft = new Draft(lister, new ArrayList<>(entries.size()), new ArrayList<>());
    for (Announce.Entry entry : entries) {
      Transaction transaction = resolve(header.hash(), entry);
      if (transaction == null) {
        draft.gaps.add(draft.found.size());
      }
      draft.found.add(transaction);
    }
    return draft;
  }

  private @Nullable Transaction resolve(Hash block, Announce.Entry entry) {
    return switch (entry) {
      case Announce.Whole(Transaction transaction) -> transaction;
      case Announce.ShortId brief ->
          recent.find(brief.value()) instanceof RecentTransactions.Entry known
                  && brief.equals(Announce.ShortId.of(block, known.transaction))
              ? known.transaction
              : null;
    };
  }

  private void complete(Header header, Draft draft) {
    if (intake.body(new Block(header, new Body(draft.found)))) {
      sources.wasFirst(draft.lister);
      context.settle();
    }
  }
}
