package kestrel.engine.copies;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.KeptPage;
import org.jspecify.annotations.Nullable;

/**
 * Asks every keeper within reach for the node's copies, since a machine that was restored whole
 * cannot tell that it is old (R5.7). Clients wait for these only briefly.
 */
final class KeeperInquiries {
  /** Nothing says that a peer which is in no list ever kept a copy, so little is taken from it. */
  private static final long UNLISTED_BYTES_OF_EACH = 2 << 20;

  private static final long UNLISTED_BYTES_OF_ALL = 32 << 20;
  private static final int PEERS_REMEMBERED = 4096;

  private static final class Inquiry {
    final PageReading reading;
    final boolean isListed;
    long holdsUntilMillis;
    @Nullable Address wanted;

    Inquiry(PageReading reading, boolean isListed, long holdsUntilMillis) {
      this.reading = reading;
      this.isListed = isListed;
      this.holdsUntilMillis = holdsUntilMillis;
    }
  }

  private final PeerContext context;
  private final PeerConnections roster;
  private final CopyCandidates candidates;
  private final PageRequests requests;
  private final Timer timer;
  private final List<Inquiry> open = new ArrayList<>();

  /** Those that have an inquiry under the node's present name, or have finished one. */
  private final Set<Key> met = BoundedMap.newSet(PEERS_REMEMBERED);

  private boolean hasBegun;
  private boolean wasEarly;
  private boolean holdsClients;
  private long unlistedBytes;

  KeeperInquiries(
      PeerContext context,
      PeerConnections roster,
      CopyCandidates candidates,
      PageRequests requests) {
    this.context = context;
    this.roster = roster;
    this.candidates = candidates;
    this.requests = requests;
    this.timer = context.newTimer();
  }

  void begin(List<ListedKeeper> keepers, long maxBytesOfEach) {
    hasBegun = true;
    for (ListedKeeper keeper : keepers) {
      Inquiry inquiry = add(new PageReading(keeper, maxBytesOfEach), true);
      // A node with no discovery may be hiding behind sentries.
      if (context.settings.discovery() && keeper.address() instanceof Address address) {
        inquiry.wanted = address;
        roster.want(address, keeper.identity(), keeper.mayBePrivate());
      }
    }
    lookAgain();
  }

  boolean holdsClients() {
    return holdsClients;
  }

  void lookAgain() {
    timer.now();
  }

  boolean isInAList(Peer peer) {
    return open.stream()
        .anyMatch(each ->
            each.isListed && Objects.equals(peer.identity(), each.reading.keeper.identity()));
  }

  /** Says whether the page is to be restored. */
  boolean receive(Peer peer, KeptPage page) {
    boolean isTaken = false;
    for (Inquiry each : open) {
      if (each.reading.take(peer, page)) {
        isTaken |= each.isListed || unlistedBytes < UNLISTED_BYTES_OF_ALL;
        unlistedBytes += each.isListed ? 0 : PageReading.bytesOf(page);
      }
    }
    lookAgain();
    return isTaken;
  }

  void advance() {
    boolean isEarly = !context.consensus.isCaughtUp();
    // No event tells of a peer that is vetted late, and the first clients must not miss it.
    if (!(timer.fires() || wasEarly || holdsClients) || !hasBegun) {
      return;
    }
    timer.after(context.timeoutMillis());
    for (Peer peer : context.peers()) {
      if (!met.contains(peer.identity()) && candidates.includes(peer)) {
        add(new PageReading(candidates.listing(peer), UNLISTED_BYTES_OF_EACH), false);
      }
    }
    holdsClients = false;
    wasEarly = isEarly;
    for (Inquiry each : List.copyOf(open)) {
      boolean holds = advance(each, isEarly) && context.now() < each.holdsUntilMillis;
      holdsClients |= holds;
      if (!holds && each.wanted != null) {
        roster.stopWanting(each.wanted);
        each.wanted = null;
      }
    }
  }

  /** Says whether it may soon bring something. */
  private boolean advance(Inquiry inquiry, boolean isEarly) {
    PageReading reading = inquiry.reading;
    if (reading.isRead()) {
      if (isEarly && context.now() < inquiry.holdsUntilMillis) {
        inquiry.holdsUntilMillis = context.now() + requests.patienceMillis();
      }
      if (reading.isFinishedAt(context.consensus.checkpoint().header().number())
          || context.now() >= inquiry.holdsUntilMillis) {
        open.remove(inquiry);
        return false;
      }
      // What is taken before the node has caught up is judged again afterwards (R5.6).
      return !isEarly;
    }
    Key identity = Objects.requireNonNull(reading.keeper.identity());
    for (Peer peer : context.peers()) {
      if (peer.identity().equals(identity)) {
        requests.send(peer, reading.nextRequestTo(peer));
        return true;
      }
    }
    if (!inquiry.isListed) {
      open.remove(inquiry);
      met.remove(identity);
      return false;
    }
    return roster.book.maySoonLeadTo(reading.keeper.address(), identity);
  }

  private Inquiry add(PageReading reading, boolean isListed) {
    long holdMillis = context.consensus.isCaughtUp() ? 0 : requests.patienceMillis();
    Inquiry inquiry = new Inquiry(reading, isListed, context.now() + holdMillis);
    open.add(inquiry);
    if (reading.keeper.name().equals(candidates.name())) {
      met.add(Objects.requireNonNull(reading.keeper.identity()));
    }
    return inquiry;
  }
}
