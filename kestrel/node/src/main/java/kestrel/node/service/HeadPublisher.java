package kestrel.node.service;

import java.util.List;
import kestrel.chain.ChainHead;
import kestrel.chain.HighestFinalized;
import kestrel.engine.consensus.Consensus;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.rpc.ChainApi;
import kestrel.rpc.ChainView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows clients where consensus stands. The view changes before anyone is notified, so a client who
 * hears that a block is final and then asks cannot be told less.
 */
public record HeadPublisher(ChainView view, HighestFinalized highest, List<Runnable> triggers) {
  private static final Logger log = LoggerFactory.getLogger(HeadPublisher.class);

  public static HeadPublisher of(
      ChainView view, HighestFinalized highest, PoolService pool, ChainApi api, Threads threads) {
    return new HeadPublisher(
        view,
        highest,
        List.of(
            threads.coalescing(NodeThread.POOL_FOLLOW, () -> pool.follow(view.standing())),
            threads.coalescing(NodeThread.SUBSCRIBERS, api::tellSubscribers)));
  }

  private ChainHead standingOf(Consensus consensus) {
    return new ChainHead(
        consensus.head(),
        consensus.checkpoint().header(),
        consensus.isCaughtUp() && highest.isReachedBy(consensus.checkpoint().header()),
        consensus.isDiverged());
  }

  public void publish(Consensus consensus) {
    publish(standingOf(consensus));
  }

  void publish(ChainHead now) {
    ChainHead before = view.standing();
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
