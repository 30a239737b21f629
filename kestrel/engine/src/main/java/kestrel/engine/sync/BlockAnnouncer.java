package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.WantEntries;
import org.jspecify.annotations.Nullable;

/** N6, outward: tells every peer of a new block, and lists its body for those who want that. */
public final class BlockAnnouncer {
  /** Pooled here for this long, a transaction has probably reached every neighbour. */
  private static final long SPREAD_MILLIS = 400;

  /** Beyond this, it is cheaper that the peer asks for what it really lacks. */
  private static final int MAX_WHOLE_BYTES = 32 << 10;

  /** An author's peers cannot have the block from anyone else, so this many get entries unasked. */
  private static final int FIRST_READERS = 16;

  /** The two ways to send a transaction; {@code whole} is null if every peer probably has it. */
  private record Choice(Announce.ShortId brief, Announce.@Nullable Whole whole, BitSet holders) {}

  private record Listing(Header header, List<Choice> choices, Set<PeerId> readers) {}

  private final PeerContext context;
  private final BlockIntake intake;
  private final RecentTransactions recent;
  private final Map<Hash, Listing> listings;

  BlockAnnouncer(PeerContext context, BlockIntake intake, RecentTransactions recent) {
    this.context = context;
    this.listings = new BoundedMap<>(context.latestBlocks());
    this.intake = intake;
    this.recent = recent;
  }

  public void announce(Header header) {
    Body body = intake.takeLatestBody(header.hash());
    if (context.isOld(header)) {
      return;
    }
    Listing listing = body == null ? null : list(header, body);
    List<Peer> unaware = new ArrayList<>(context.peers());
    unaware.removeIf(peer -> peer.knownBlocks.contains(header.hash()));
    int unasked = unaware.size() == context.peers().size() ? FIRST_READERS : 0;
    Collections.shuffle(unaware, context.random);
    for (Peer peer : unaware) {
      boolean reads =
          !peer.isCongested
              && (peer.wants.entries() || (peer.isMemberOf(context.currentSet()) && unasked-- > 0));
      context.send(
          peer, reads && listing != null ? withEntries(peer, listing) : new Announce(header, null));
    }
  }

  /** A peer that has been sent the entries has them, or will in a moment. */
  public void receive(Peer peer, WantEntries want) {
    if (listings.get(want.block()) instanceof Listing listing
        && !listing.readers.contains(peer.id)) {
      context.send(peer, withEntries(peer, listing));
    }
  }

  private Listing list(Header header, Body body) {
    List<Announce.ShortId> ids = Announce.ShortId.ofAll(header.hash(), body.transactions());
    List<Choice> choices = new ArrayList<>(ids.size());
    for (int i = 0; i < ids.size(); i++) {
      choices.add(choiceFor(ids.get(i), body.transactions().get(i)));
    }
    Listing listing = new Listing(header, choices, BoundedMap.newSet(256));
    listings.put(header.hash(), listing);
    return listing;
  }

  private Choice choiceFor(Announce.ShortId id, Transaction transaction) {
    RecentTransactions.Entry known = recent.find(id.value());
    boolean hasSpread = known != null && context.now() - known.sinceMillis >= SPREAD_MILLIS;
    return new Choice(
        id,
        hasSpread ? null : new Announce.Whole(transaction),
        known == null ? new BitSet(0) : known.holders);
  }

  private static Announce withEntries(Peer peer, Listing listing) {
    listing.readers.add(peer.id);
    long spare = MAX_WHOLE_BYTES;
    List<Announce.Entry> entries = new ArrayList<>(listing.choices.size());
    for (Choice choice : listing.choices) {
      Announce.Whole whole = choice.whole;
      if (whole != null && !choice.holders.get(peer.seat) && whole.encodedLength() <= spare) {
        spare -= whole.encodedLength();
        entries.add(whole);
      } else {
        entries.add(choice.brief);
      }
    }
    return new Announce(listing.header, entries);
  }
}
