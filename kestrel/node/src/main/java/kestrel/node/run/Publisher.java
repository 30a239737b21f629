package kestrel.node.run;

import java.util.List;
import kestrel.consensus.Consensus;
import kestrel.rpc.ChainApi;
import kestrel.rpc.ChainView;
import kestrel.rpc.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows clients where consensus stands. The view changes before anyone is notified, so a client who
 * hears that a block is final and then asks cannot be told less.
 */
record Publisher(ChainView view, HighestFinalized highest, List<Runnable> triggers) {
  private static final Logger log = LoggerFactory.getLogger(Publisher.class);

  static Publisher of(
      ChainView view,
      HighestFinalized highest,
      PoolFollower follower,
      ChainApi api,
      Workers workers) {
    Runnable checkSoon = workers.coalescing("pool-check", follower::check);
    Runnable follow =
        () -> {
          follower.follow(view.standing());
          checkSoon.run();
        };
    return new Publisher(
        view,
        highest,
        List.of(
            workers.coalescing("pool-follow", follow),
            workers.coalescing("subscribers", api::tellSubscribers)));
  }

  private Standing standingOf(Consensus consensus) {
    return new Standing(
        consensus.head(),
        consensus.checkpoint().header(),
        consensus.isCaughtUp() && highest.isReachedBy(consensus.checkpoint().header()),
        consensus.isDiverged());
  }

  void publish(Consensus consensus) {
    publish(standingOf(consensus));
  }

  void publish(Standing now) {
    Standing before = view.standing();
    if (now.equals(before)) {
      return;
    }
    view.publish(now);
    triggers.forEach(Runnable::run);
    if (now.caughtUp() && !before.caughtUp()) {
      log.info("Caught up at {}", now.finalized());
    }
  }
}
