package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.PendingRequests;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.GetMissing;
import kestrel.protocol.wire.Lane;
import kestrel.protocol.wire.Missing;
import org.jspecify.annotations.Nullable;

/** N6: announces new blocks in short, and rebuilds the ones that are announced. */
public final class CompactBlockRelay {
  /** Pooled here for this long, a transaction has probably reached every neighbour. */
  private static final long SPREAD_MILLIS = 400;

  /** More than this would hold up the votes that share the lane. */
  private static final int MAX_WHOLE_BYTES = 64 << 10;

  private static final long SHORT_ENTRY_BYTES = 1 + Long.BYTES;

  /** The two ways to send a transaction; {@code whole} is null if every peer probably has it. */
  private record Choice(Announce.ShortId brief, Announce.@Nullable Whole whole, BitSet holders) {}

  private final PeerContext context;
  private final PendingRequests requests;
  private final BlockIntake intake;
  private final BlockFetch fetch;
  private final HeaderSync headers;
  private final RecentTransactions recent;

  CompactBlockRelay(
      PeerContext context,
      PendingRequests requests,
      BlockIntake intake,
      BlockFetch fetch,
      HeaderSync headers,
      RecentTransactions recent) {
    this.context = context;
    this.requests = requests;
    this.intake = intake;
    this.fetch = fetch;
    this.headers = headers;
    this.recent = recent;
  }

  public void announce(Header header) {
    Body body = intake.takeLatestBody(header.hash());
    if (context.isOld(header)) {
      return;
    }
    List<Choice> choices =
        body == null ? null : body.transactions().stream().map(this::choiceFor).toList();
    for (Peer peer : context.peers()) {
      if (!peer.knownBlocks.contains(header.hash())) {
        context.send(
            peer, new Announce(header, choices == null ? null : entriesFor(peer, header, choices)));
      }
    }
  }

  public void receive(Peer peer, Announce announce) {
    Header header = announce.header();
    boolean isNews = peer.knownBlocks.add(header.hash());
    if (header.number() <= context.finalizedNumber()) {
      return;
    }
    if (context.consensus.statusOf(header.hash()) == BlockStatus.UNKNOWN) {

      if (!intake.connects(header)) {
        headers.announcedOrphan(peer, header.id());
        return;
      }
      intake.headers(peer, List.of(header));
    }
    if (isNews && intake.wantsBody(header.hash())) {
      BlockLookup search = fetch.searchForBody(header.hash());
      search.forgive(peer);
      if (announce.entries() != null
          && announce.entries().size() <= context.params.maxTransactions()) {
        rebuild(peer, header, announce.entries(), search);
      }
    }
  }

  private Choice choiceFor(Transaction transaction) {
    RecentTransactions.Entry known = recent.find(transaction.shortId());
    boolean hasSpread = known != null && context.now() - known.sinceMillis >= SPREAD_MILLIS;
    return new Choice(
        new Announce.ShortId(transaction.shortId()),
        hasSpread ? null : new Announce.Whole(transaction),
        known == null ? new BitSet(0) : known.holders);
  }

  private static @Nullable List<Announce.Entry> entriesFor(
      Peer peer, Header header, List<Choice> choices) {
    long shortBytes = header.encode().length + 8 + choices.size() * SHORT_ENTRY_BYTES;
    long spare = Math.min(MAX_WHOLE_BYTES, Lane.URGENT.maxMessageBytes() - shortBytes);
    if (spare < 0) {
      return null;
    }
    List<Announce.Entry> entries = new ArrayList<>(choices.size());
    for (Choice choice : choices) {
      Announce.Whole whole = choice.whole;
      if (whole != null
          && !choice.holders.get(peer.seat)
          && whole.transaction().encodedLength() <= spare) {
        spare -= whole.transaction().encodedLength();
        entries.add(whole);
      } else {
        entries.add(choice.brief);
      }
    }
    return entries;
  }

  private void rebuild(Peer peer, Header header, List<Announce.Entry> entries, BlockLookup search) {
    List<@Nullable Transaction> found = new ArrayList<>(entries.size());
    List<Integer> gaps = new ArrayList<>();
    for (Announce.Entry entry : entries) {
      Transaction transaction = resolve(entry);
      if (transaction == null) {
        gaps.add(found.size());
      }
      found.add(transaction);
    }
    if (gaps.isEmpty()) {
      complete(header, found);
    } else if (!search.isWaiting() && requests.canAsk(peer)) {
      search.asked(peer, context.patienceMillis());
      requests.ask(
          peer,
          id -> new GetMissing(id, header.hash(), gaps),
          Missing.class,
          answer -> {
            search.failed(peer);
            if (answer.transactions().size() == gaps.size()) {
              for (int i = 0; i < gaps.size(); i++) {
                found.set(gaps.get(i), answer.transactions().get(i));
              }
              // If the root differs, two transactions may share a short id: no fault of the peer.
              search.forgive(peer);
              complete(header, found);
            }
          });
    }
  }

  private @Nullable Transaction resolve(Announce.Entry entry) {
    return switch (entry) {
      case Announce.Whole(Transaction transaction) -> transaction;
      case Announce.ShortId(long shortId) -> {
        RecentTransactions.Entry known = recent.find(shortId);
        yield known == null ? null : known.transaction;
      }
    };
  }

  private void complete(Header header, List<@Nullable Transaction> found) {
    if (intake.body(new Block(header, new Body(found)))) {
      context.settle();
    }
  }
}
