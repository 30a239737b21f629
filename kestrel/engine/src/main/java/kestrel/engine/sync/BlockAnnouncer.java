package kestrel.engine.sync;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.gossip.RecentTransactions;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.WantEntries;

/** N6, outward: tells every peer of a new block, and lists its body for those who want that. */
public final class BlockAnnouncer {
  /** Pooled here for this long, a transaction has probably reached every neighbour. */
  private static final long SPREAD_MILLIS = 400;

  /** Beyond this, it is cheaper that the peer asks for what it really lacks. */
  private static final int MAX_WHOLE_BYTES = 32 << 10;

  /** An author's peers cannot have the block from anyone else, so this many get entries unasked. */
  private static final int FIRST_READERS = 16;

  /** A transaction of the body that some peers may lack. */
  private record Fresh(int index, long sinceMillis, Announce.Whole whole, BitSet holders) {}

  /** The newest transactions are first in {@code fresh}, since those are lacked most. */
  private record Listing(
      Header header, List<Announce.ShortId> ids, List<Fresh> fresh, Set<PeerId> readers) {}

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
    boolean isFirst = unaware.size() == context.peers().size();
    int unasked = isFirst ? FIRST_READERS : 0;
    Collections.shuffle(unaware, context.random);
    // A root or a hub has more to pass it on to, and more time (N17).
    unaware.sort(Comparator.comparing((Peer peer) -> peer.tree.role).reversed());
    for (Peer peer : unaware) {
      boolean reads =
          !peer.isCongested
              && (peer.wants.entries() || (peer.isMemberOf(context.currentSet()) && unasked-- > 0));
      if (reads && listing != null) {
        context.send(peer, withEntries(peer, listing));
      } else if (reads || isFirst || !peer.tree.theirs.isQuiet()) {
        context.send(peer, new Announce(header, null));
      }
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
    List<Fresh> fresh = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      RecentTransactions.Entry known = recent.find(ids.get(i).value());
      long sinceMillis = known == null ? context.now() : known.sinceMillis;
      if (context.now() - sinceMillis < SPREAD_MILLIS) {
        BitSet holders = known == null ? new BitSet(0) : known.holders;
        fresh.add(
            new Fresh(i, sinceMillis, new Announce.Whole(body.transactions().get(i)), holders));
      }
    }
    fresh.sort(Comparator.comparingLong(each -> -each.sinceMillis));
    Listing listing = new Listing(header, ids, fresh, BoundedMap.newSet(256));
    listings.put(header.hash(), listing);
    return listing;
  }

  /**
   * A near peer gets only short ids, since it can ask for what it lacks at little cost. But what a
   * child lacks is known.
   */
  private static Announce withEntries(Peer peer, Listing listing) {
    listing.readers.add(peer.id);
    List<Announce.Entry> entries = new ArrayList<>(listing.ids);
    long spare = MAX_WHOLE_BYTES;
    for (Fresh each :
        peer.isNear() && !peer.tree.isFirstChild() ? List.<Fresh>of() : listing.fresh) {
      if (!each.holders.get(peer.seat) && each.whole.encodedLength() <= spare) {
        spare -= each.whole.encodedLength();
        entries.set(each.index, each.whole);
      }
    }
    return new Announce(listing.header, entries);
  }
}
