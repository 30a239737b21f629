package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import kestrel.crypto.Hash;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.peers.Favourites;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.WantEntries;
import org.jspecify.annotations.Nullable;

/**
 * N6, inward: puts a new block's body together from its entries, the pool, and as little else as
 * will do. Entries prove nothing until the body has the right root (N14). So each peer's are kept
 * apart, and only that peer is asked for what they leave open.
 */
final class BodyRebuilder {
  /** A peer that has announced more blocks whose bodies are lacked is asked for the rest whole. */
  private static final int MAX_BLOCKS_PER_PEER = 4;

  /** How far the rebuilding of one block with one peer has come. */
  private sealed interface Step {}

  /** The peer has announced the block without entries. */
  private record Announced() implements Step {}

  private record AwaitingEntries() implements Step {}

  /** The peer's entries as far as they could be filled in, and the places that could not. */
  private record Draft(List<@Nullable Transaction> found, List<Integer> gaps) implements Step {}

  /** Its entries have had their chance, and all that is left is to ask for the whole body. */
  private record Spent() implements Step {}

  private final PeerContext context;
  private final Fetcher fetcher;
  private final BlockIntake intake;
  private final RecentTransactions recent;
  private final Favourites sources;
  private final Map<Peer, Map<Hash, Step>> steps = new HashMap<>();

  BodyRebuilder(
      PeerContext context,
      Fetcher fetcher,
      BlockIntake intake,
      RecentTransactions recent,
      Favourites sources) {
    this.context = context;
    this.fetcher = fetcher;
    this.intake = intake;
    this.recent = recent;
    this.sources = sources;
  }

  /** The peer has announced a block whose body is wanted. */
  void announced(Peer peer, Announce announce, Lookup lookup) {
    Header header = announce.header();
    Map<Hash, Step> blocks = stepsOf(peer);
    Step before = blocks.get(header.hash());
    if (before instanceof Draft
        || before instanceof Spent
        || (before == null && blocks.size() == MAX_BLOCKS_PER_PEER)) {
      return;
    }
    List<Announce.Entry> entries = announce.entries();
    if (entries == null) {
      // A node that rests has pooled nothing to rebuild from (N13.1).
      Step first = context.followsVotes() ? new Announced() : new Spent();
      if (blocks.putIfAbsent(header.hash(), first) == null) {
        lookup.renew(peer);
      }
      return;
    }
    List<@Nullable Transaction> found = new ArrayList<>(entries.size());
    entries.forEach(entry -> found.add(resolve(entry)));
    // The root proves more than the entries' checks do, which only show where a body is wrong.
    if (isTaken(peer, header, found)) {
      blocks.put(header.hash(), new Spent());
      return;
    }
    Draft draft = withoutMistakes(header, entries, found);
    if (draft.gaps.isEmpty() || !isWithinLimits(draft)) {
      blocks.put(header.hash(), new Spent());
      complete(peer, header, draft, lookup);
    } else {
      blocks.put(header.hash(), draft);
      lookup.renew(peer);
    }
  }

  boolean hasDraft(Peer peer, Header header) {
    return stepsOf(peer).get(header.hash()) instanceof Draft;
  }

  /** Whether the peer can be asked for something less than the whole body. */
  boolean canAsk(Peer peer, Header header) {
    Step step = stepsOf(peer).get(header.hash());
    return (step instanceof Announced || step instanceof Draft) && !context.isOld(header);
  }

  /** Asks the peer for something less than the whole body, if that would help, and says so. */
  boolean ask(Peer peer, Header header, Lookup lookup) {
    Map<Hash, Step> blocks = stepsOf(peer);
    switch (context.isOld(header) ? null : blocks.get(header.hash())) {
      case Announced _ -> {
        blocks.put(header.hash(), new AwaitingEntries());
        lookup.asked(peer, 1);
        context.send(peer, new WantEntries(header.hash()));
      }
      case Draft draft -> {
        blocks.put(header.hash(), new Spent());
        askForGaps(peer, header, draft, lookup);
      }
      case null, default -> {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether the peer announced the block, which can then probably be had for less than its size.
   */
  boolean wasAnnounced(Peer peer, Header header) {
    return stepsOf(peer).containsKey(header.hash()) && !context.isOld(header);
  }

  void dropFinished() {
    steps.values().forEach(blocks -> blocks.keySet().removeIf(block -> !intake.wantsBody(block)));
  }

  void forget(Peer peer) {
    steps.remove(peer);
  }

  private void askForGaps(Peer peer, Header header, Draft draft, Lookup lookup) {
    lookup.asked(peer, draft.gaps.size() > context.params.maxTransactions() / 4 ? 2 : 1);
    fetcher.ask(
        peer,
        id -> new GetMissing(id, header.hash(), draft.gaps),
        Missing.class,
        answer -> {
          if (answer.transactions().size() == draft.gaps.size()) {
            for (int i = 0; i < draft.gaps.size(); i++) {
              draft.found.set(draft.gaps.get(i), answer.transactions().get(i));
            }
          }
          complete(peer, header, draft, lookup);
        });
  }

  private static Draft withoutMistakes(
      Header header, List<Announce.Entry> entries, List<@Nullable Transaction> found) {
    Draft draft = new Draft(found, new ArrayList<>());
    List<Transaction> present = new ArrayList<>(draft.found);
    present.removeIf(Objects::isNull);
    Iterator<Announce.ShortId> ids = Announce.ShortId.ofAll(header.hash(), present).iterator();
    for (int i = 0; i < entries.size(); i++) {
      Announce.ShortId id = draft.found.get(i) == null ? null : ids.next();
      if (id == null
          || (entries.get(i) instanceof Announce.ShortId brief && brief.check() != id.check())) {
        draft.found.set(i, null);
        draft.gaps.add(i);
      }
    }
    return draft;
  }

  private @Nullable Transaction resolve(Announce.Entry entry) {
    return switch (entry) {
      case Announce.Whole(Transaction transaction) -> transaction;
      case Announce.ShortId brief ->
          recent.find(brief.value()) instanceof RecentTransactions.Entry known
              ? known.transaction
              : null;
    };
  }

  /** N4: what cannot be part of any body is not kept. */
  private boolean isWithinLimits(Draft draft) {
    return draft.found.size() <= context.params.maxTransactions()
        && new Body(draft.found.stream().filter(Objects::nonNull).toList())
            .isWithin(context.params);
  }

  private void complete(Peer peer, Header header, Draft draft, Lookup lookup) {
    if (intake.wantsBody(header.hash()) && !isTaken(peer, header, draft.found)) {
      // Short ids can collide, so even now the peer may be honest, and have the whole body.
      lookup.failed(peer);
      lookup.renew(peer);
    }
  }

  private boolean isTaken(Peer peer, Header header, List<@Nullable Transaction> found) {
    if (found.contains(null) || !intake.body(new Block(header, new Body(found)))) {
      return false;
    }
    sources.wasFirst(peer);
    context.settle();
    return true;
  }

  private Map<Hash, Step> stepsOf(Peer peer) {
    return steps.computeIfAbsent(peer, _ -> new HashMap<>());
  }
}
