package kestrel.node.clients;

import java.util.List;
import java.util.function.ToLongFunction;
import kestrel.chain.Blockchain;
import kestrel.chain.ChainHead;
import kestrel.chain.HighestFinalized;
import kestrel.engine.consensus.ConsensusView;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.node.pool.PoolService;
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

  /** The pool and the subscribers visit every finalized block, so the store waits for both. */
  public static HeadPublisher of(
      ChainView view, Blockchain chain, PoolService pool, ChainApi api, Threads threads) {
    pool.begin(view.standing());
    Follower ofPool =
        new Follower(
            view,
            head -> {
              pool.follow(head);
              return head.finalized().number();
            });
    Follower ofSubscribers = new Follower(view, _ -> api.tellSubscribers());
    chain.store().spareBlocksFrom(() -> Math.min(ofPool.reached, ofSubscribers.reached));
    return new HeadPublisher(
        view,
        chain.highest(),
        List.of(
            threads.coalescing(NodeThread.POOL_FOLLOW, ofPool::follow),
            threads.coalescing(NodeThread.SUBSCRIBERS, ofSubscribers::follow)));
  }

  /** Work that follows the view on a thread of its own, and says how far it has got. */
  private static final class Follower {
    private final ChainView view;
    private final ToLongFunction<ChainHead> work;

    /** The number of the last finalized block that it is done with. */
    volatile long reached;

    Follower(ChainView view, ToLongFunction<ChainHead> work) {
      this.view = view;
      this.work = work;
      this.reached = view.standing().finalized().number();
    }

    void follow() {
      reached = work.applyAsLong(view.standing());
    }
  }

  private ChainHead standingOf(ConsensusView consensus) {
    return new ChainHead(
        consensus.head(),
        consensus.checkpoint().header(),
        consensus.isCaughtUp()
            && !consensus.expiry().hasExpired()
            && highest.isReachedBy(consensus.checkpoint().header()),
        consensus.isDiverged());
  }

  public void publish(ConsensusView consensus) {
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
