package kestrel.node.run;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.execution.pool.Pool;
import kestrel.rpc.Standing;
import kestrel.store.PrunedState;
import kestrel.store.UnknownState;
import org.jspecify.annotations.Nullable;

/** Walks the pool along the chain, so that it sees every block that the head enters or leaves. */
final class PoolFollower {
  private static final byte[] CODE = ":code".getBytes(US_ASCII);

  /** Back from one block to a common ancestor, then forward to another. */
  private record Route(List<Header> back, Header ancestor, List<Header> forward) {}

  private final Chain chain;
  private final Pool pool;

  /** The block that is final, or about to be. The pool's head never leaves its descendants. */
  private Header floor;

  private long toldFinalized;
  private byte @Nullable [] code;

  PoolFollower(Chain chain, Pool pool) {
    this.chain = chain;
    this.pool = pool;
    this.floor = pool.head();
    this.toldFinalized = floor.number();
  }

  synchronized void follow(Standing standing) {
    Route route = routeTo(standing.head());
    if (route != null && route.ancestor().number() >= floor.number()) {
      travel(route);
    }
    while (toldFinalized < standing.finalized().number()) {
      pool.finalized(requireNonNull(chain.shelf().finalizedAt(++toldFinalized)));
    }
    if (standing.diverged()) {
      pool.dismissWatchers();
    }
  }

  /** Finalizing deletes rival forks, so the pool must first take back their transactions. */
  synchronized void leaveForksOf(Header finalizing) {
    Route route = requireNonNull(routeTo(finalizing));
    if (!route.forward().isEmpty()) {
      travel(route);
    }
    floor = finalizing;
  }

  /** The slow part of following, for a thread of its own. */
  void check() {
    try {
      byte[] current = chain.store().state(pool.head().hash()).get(CODE);
      if (!Arrays.equals(current, code)) {
        code = current;
        pool.suspectAll();
      }
    } catch (UnknownState | PrunedState headMoved) {
      return;
    }
    pool.check();
  }

  /** Null if the way leads over a fork that has been deleted. */
  private @Nullable Route routeTo(Header target) {
    List<Header> back = new ArrayList<>();
    List<Header> forward = new ArrayList<>();
    Header from = pool.head();
    Header to = target;
    while (from != null && to != null && !from.equals(to)) {
      if (from.number() >= to.number()) {
        back.add(from);
        from = chain.shelf().header(from.parentHash());
      } else {
        forward.add(to);
        to = chain.shelf().header(to.parentHash());
      }
    }
    return from == null || to == null ? null : new Route(back, from, forward.reversed());
  }

  private void travel(Route route) {
    for (Header header : route.back()) {
      pool.retract(block(header), requireNonNull(chain.shelf().header(header.parentHash())));
    }
    for (Header header : route.forward()) {
      pool.enact(block(header));
    }
  }

  private Block block(Header header) {
    return requireNonNull(
        chain.shelf().block(header.hash()), () -> "the body of " + header + " is lost");
  }
}
