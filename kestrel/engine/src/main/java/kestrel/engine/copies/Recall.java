package kestrel.engine.copies;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.KeptPage;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * Gets the node's copies back from its keepers, after a start with old data or none (R5.5). It
 * never gives up on one, since that may hold the only copy.
 */
final class Recall {
  private static final int PATIENCE_UNITS = 2;
  private static final long PATIENCE_EXTRA_MILLIS = 2000;

  /** What holding any transaction costs, counted as if it were this much longer. */
  private static final int OVERHEAD_BYTES = 64;

  private static final class Reading {
    final ListedKeeper keeper;
    Hash from = Hash.ZERO;
    long bytes;
    @Nullable PeerId asked;
    long dueMillis;

    Reading(ListedKeeper keeper) {
      this.keeper = keeper;
    }
  }

  private final PeerContext context;
  private final PeerConnections roster;
  private final Timer timer;
  private final List<Reading> unfinished = new ArrayList<>();

  /** Those that have given all their pages, each with the finalized number that it then had. */
  private final SequencedMap<Reading, Long> ahead = new LinkedHashMap<>();

  private long maxBytes;

  Recall(PeerContext context, PeerConnections roster) {
    this.context = context;
    this.roster = roster;
    this.timer = context.newTimer();
  }

  void begin(List<ListedKeeper> keepers, long maxBytesOfEach) {
    maxBytes = maxBytesOfEach;
    for (ListedKeeper keeper : keepers) {
      unfinished.add(new Reading(keeper));
      if (keeper.address() instanceof Address address) {
        roster.want(address, keeper.identity(), keeper.mayBePrivate());
      }
    }
    lookAgain();
  }

  void lookAgain() {
    timer.now();
  }

  void receive(Peer peer, KeptPage page) {
    for (Reading reading : unfinished) {
      if (peer.id.equals(reading.asked)
          && page.name().equals(reading.keeper.name())
          && page.from().equals(reading.from)) {
        take(reading, page, peer);
        return;
      }
    }
  }

  void advance() {
    if (timer.fires() && !unfinished.isEmpty()) {
      List.copyOf(unfinished).forEach(this::ask);
      timer.after(context.timeoutMillis());
    }
    if (!ahead.isEmpty()) {
      long finalized = context.consensus.checkpoint().header().number();
      for (Reading reading : List.copyOf(ahead.keySet())) {
        if (ahead.getOrDefault(reading, 0L) <= finalized) {
          ahead.remove(reading);
          finish(reading);
        }
      }
    }
  }

  private void take(Reading reading, KeptPage page, Peer keeper) {
    context.emit(new Effect.RestoreCopies(page.transactions()));
    page.transactions().forEach(each -> reading.bytes += OVERHEAD_BYTES + each.encodedLength());
    if (page.next() == null || reading.bytes > maxBytes) {
      // It has left out what is final for it, and until that is final here the nonces look free.
      unfinished.remove(reading);
      ahead.put(reading, keeper.status().finalized().number());
    } else if (page.next().compareTo(reading.from) > 0) {
      reading.from = page.next();
      reading.asked = null;
    }
    lookAgain();
  }

  private void ask(Reading reading) {
    ListedKeeper keeper = reading.keeper;
    Peer peer =
        context.peers().stream()
            .filter(each ->
                Objects.equals(each.identity(), keeper.identity())
                    || roster.book.leadsTo(keeper.address(), each.identity()))
            .findFirst()
            .orElse(null);
    // An address that a keeper gave may mean this node here, which does not make it that keeper.
    if ((keeper.identity() == null
            && roster.book.leadsTo(keeper.address(), context.settings.identity()))
        || (peer != null && !peer.understands(Feature.KEEPERS))) {
      finish(reading);
    } else if (peer != null
        && (!peer.id.equals(reading.asked) || context.now() >= reading.dueMillis)) {
      reading.asked = peer.id;
      reading.dueMillis = context.now() + context.units(PATIENCE_UNITS) + PATIENCE_EXTRA_MILLIS;
      context.send(peer, new GetKept(keeper.name(), reading.from));
    }
  }

  private void finish(Reading reading) {
    unfinished.remove(reading);
    if (reading.keeper.address() instanceof Address address) {
      roster.stopWanting(address);
    }
    context.emit(new Effect.Recalled(reading.keeper));
  }
}
