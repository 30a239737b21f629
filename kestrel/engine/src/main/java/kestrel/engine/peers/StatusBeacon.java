package kestrel.engine.peers;

import kestrel.engine.consensus.Consensus;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Status;

/** Tells peers where the node stands, when that changes and once a slot (N3). */
public final class StatusBeacon {
  /** A node that is catching up would otherwise send one for every block. */
  private static final long CATCHING_UP_PACE_MILLIS = 100;

  private final PeerContext context;
  private final Timer timer;
  private Status sent;

  /** When quiet peers are next told (N17.2). */
  private long forAllMillis = Long.MIN_VALUE;

  public StatusBeacon(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
    this.sent = standing();
  }

  public Status current() {
    return standing().at(context.consensus.clock().wallMillis());
  }

  private Status standing() {
    Consensus consensus = context.consensus;
    Position position = consensus.position();
    return new Status(
        consensus.head().id(),
        consensus.checkpoint().header().id(),
        context.followsVotes() ? position : new Position(position.setId(), 0));
  }

  public void advance() {
    context.consensus.followVotes(context.followsVotes());
    Status status = standing();
    if (!status.equals(sent)) {
      schedule(status);
    }
    if (timer.fires()) {
      boolean isForAll =
          status.position().setId() != sent.position().setId()
              || status.followsVotes() != sent.followsVotes()
              || context.now() >= forAllMillis;
      if (isForAll) {
        forAllMillis = context.now() + context.units(1);
      }
      sent = status;
      Status timed = current();
      for (Peer peer : context.connections.values()) {
        if (isForAll || !peer.tree.theirs.isQuiet()) {
          context.send(peer, timed);
        }
      }
      boolean isAnyQuiet = context.peers().stream().anyMatch(peer -> peer.tree.theirs.isQuiet());
      timer.at(isAnyQuiet ? forAllMillis : context.now() + context.units(1));
    }
  }

  private void schedule(Status changed) {
    boolean isInSameRound = changed.position().equals(sent.position());
    if (isInSameRound && context.isOld(context.consensus.head())) {
      timer.paced(CATCHING_UP_PACE_MILLIS);
    } else if (isInSameRound && changed.finalized().equals(sent.finalized())) {
      // The new head has been announced, and will mostly be final by then.
      timer.after(2 * context.params.gossipMillis());
    } else {
      timer.now();
    }
  }
}
