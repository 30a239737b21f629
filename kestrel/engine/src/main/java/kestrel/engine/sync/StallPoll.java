package kestrel.engine.sync;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;

/**
 * N10: whom to ask for a justification while F stands still. A peer that has diverged holds one,
 * and its Status does not say so (D3.2).
 */
final class StallPoll {
  private static final int PATIENCE_UNITS = 5;

  private final PeerContext context;
  private final Fetcher fetcher;

  /** In the order of their turns. */
  private final SequencedSet<Peer> line = new LinkedHashSet<>();

  private long finalizedNumber = -1;
  private long dueMillis;

  StallPoll(PeerContext context, Fetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
  }

  /** A vetted peer and a stranger in each U, so that strangers delay nobody else (N14). */
  List<Peer> takeDue() {
    if (finalizedNumber != context.finalizedNumber()) {
      finalizedNumber = context.finalizedNumber();
      dueMillis = context.now() + context.units(PATIENCE_UNITS);
    }
    if (!fetcher.hasPassed(dueMillis)) {
      return List.of();
    }
    dueMillis = context.now() + context.units(1);
    line.addAll(context.peers());
    List<Peer> due = Stream.concat(first(true), first(false)).toList();
    due.forEach(line::addLast);
    return due;
  }

  void forget(Peer peer) {
    line.remove(peer);
  }

  private Stream<Peer> first(boolean isVetted) {
    return line.stream()
        .filter(peer -> peer.isVetted() == isVetted)
        .filter(peer -> peer.status().finalized().number() <= finalizedNumber)
        .limit(1);
  }
}
