package kestrel.engine.copies;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * Gets the node's copies back from the keepers that it awaits (R5.5). It never gives up on one,
 * since that may hold the only copy.
 */
final class Recall {
  private static final int QUICK_DIALS = 16;
  private static final long QUICK_DIAL_MILLIS = 2000;
  private static final long SLOW_DIAL_MILLIS = 60_000;

  private static final class Awaited {
    final PageReading reading;

    /** The peer that has said that it has the listed identity's copies (R5.2). */
    @Nullable Key heir;

    /** The last that said that it has not. */
    @Nullable PeerId stranger;

    int dials;
    long nextDialMillis = Long.MIN_VALUE;

    Awaited(PageReading reading) {
      this.reading = reading;
    }
  }

  private final PeerContext context;
  private final PeerConnections roster;
  private final PageRequests requests;
  private final Timer timer;
  private final List<Awaited> unfinished = new ArrayList<>();

  Recall(PeerContext context, PeerConnections roster, PageRequests requests) {
    this.context = context;
    this.roster = roster;
    this.requests = requests;
    this.timer = context.newTimer();
  }

  void begin(List<ListedKeeper> keepers, long maxBytesOfEach) {
    for (ListedKeeper keeper : keepers) {
      unfinished.add(new Awaited(new PageReading(keeper, maxBytesOfEach)));
      if (keeper.address() instanceof Address address) {
        roster.want(address, keeper.identity(), keeper.mayBePrivate());
      }
    }
    lookAgain();
  }

  void lookAgain() {
    timer.now();
  }

  /** Says whether the page is to be restored. */
  boolean receive(Peer peer, KeptPage page) {
    boolean isTaken = false;
    for (Awaited each : unfinished) {
      if (each.reading.keeper.identity() instanceof Key listed
          && GetKept.probe(listed).equals(page.request())) {
        if (page.isOfHeir()) {
          each.heir = peer.identity();
        } else {
          each.stranger = peer.id;
        }
      } else {
        isTaken |= each.reading.take(peer, page);
      }
    }
    lookAgain();
    return isTaken;
  }

  void advance() {
    if (timer.fires() && !unfinished.isEmpty()) {
      List.copyOf(unfinished).stream().filter(each -> !each.reading.isRead()).forEach(this::ask);
      timer.after(context.timeoutMillis());
    }
    if (!unfinished.isEmpty()) {
      long finalized = context.consensus.checkpoint().header().number();
      List.copyOf(unfinished).stream()
          .filter(each -> each.reading.isFinishedAt(finalized))
          .forEach(this::finish);
    }
  }

  private void ask(Awaited awaited) {
    ListedKeeper keeper = awaited.reading.keeper;
    Peer peer =
        context.peers().stream()
            .filter(each -> is(awaited, each.identity()))
            .findFirst()
            .orElse(null);
    if (is(awaited, context.settings.identity())) {
      finish(awaited);
    } else if (peer != null) {
      requests.send(peer, awaited.reading.nextRequestTo(peer));
    } else if (keeper.identity() instanceof Key listed
        && keeper.address() instanceof Address address) {
      context.peers().stream()
          .filter(each -> roster.book.leadsTo(address, each.identity()))
          .findFirst()
          .ifPresent(other -> lookPast(other, awaited, listed, address));
    }
  }

  /** One address may lead to several nodes, so it counts only where no identity is known. */
  private boolean is(Awaited awaited, Key identity) {
    ListedKeeper keeper = awaited.reading.keeper;
    return keeper.identity() == null
        ? roster.book.leadsTo(keeper.address(), identity)
        : Objects.equals(identity, keeper.identity()) || Objects.equals(identity, awaited.heir);
  }

  /** The keeper's address has led to another peer, which is its heir, or shares that address. */
  private void lookPast(Peer other, Awaited awaited, Key listed, Address address) {
    if (!Objects.equals(other.id, awaited.stranger)) {
      requests.send(other, GetKept.probe(listed));
    }
    if (context.now() >= awaited.nextDialMillis) {
      // The probe gets a head start, since a dial may replace its connection (N1).
      if (awaited.dials++ > 0) {
        roster.dialAgain(address);
      }
      awaited.nextDialMillis =
          context.now() + (awaited.dials <= QUICK_DIALS ? QUICK_DIAL_MILLIS : SLOW_DIAL_MILLIS);
    }
  }

  private void finish(Awaited awaited) {
    unfinished.remove(awaited);
    if (awaited.reading.keeper.address() instanceof Address address) {
      roster.stopWanting(address);
    }
    context.emit(new Effect.Recalled(awaited.reading.keeper));
  }
}
