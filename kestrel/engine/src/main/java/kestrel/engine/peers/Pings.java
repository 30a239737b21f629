package kestrel.engine.peers;

import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Ping;

/** N16: keeps each peer's {@link RoundTrip} up to date, and answers the peers' own pings. */
public final class Pings {
  /** A round trip that costs a block or a transaction little. */
  public static final long NEAR_MILLIS = 20;

  private static final int PERIOD_UNITS = 2;

  /** A fed node seldom has a choice of whom to ask (N17). */
  private static final int FED_PERIOD_UNITS = 8;

  private final PeerContext context;
  private final Timer timer;

  public Pings(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  public void receive(Peer peer, Ping ping) {
    if (ping.isAnswer()) {
      peer.roundTrip.answered(ping.value(), context.now());
    } else if (peer.understands(Feature.PINGS)) {
      context.send(peer, new Ping(ping.value(), true));
    }
  }

  public void advance() {
    if (timer.fires()) {
      timer.after(context.units(context.place.isFed() ? FED_PERIOD_UNITS : PERIOD_UNITS));
      if (context.followsVotes()) {
        context.peers().forEach(this::ping);
      }
    }
  }

  /** A node that rests pings a new peer too, since it may have to catch up from there. */
  public void ping(Peer peer) {
    if (peer.understands(Feature.PINGS)) {
      // A peer that could guess the value could answer early, and seem near.
      long value = context.random.nextLong();
      peer.roundTrip.pinged(value, context.now());
      context.send(peer, new Ping(value, false));
    }
  }
}
