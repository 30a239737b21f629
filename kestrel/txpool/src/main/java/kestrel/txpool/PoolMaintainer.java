package kestrel.txpool;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.chain.Blockchain;
import kestrel.chain.ChainHead;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.store.api.PrunedState;
import kestrel.store.api.UnknownState;
import org.jspecify.annotations.Nullable;

/** Walks the pool along the chain, so that it sees every block that the head enters or leaves. */
public final class PoolMaintainer {
  private static final byte[] CODE = ":code".getBytes(US_ASCII);
  private static final int BLOCKS_LOADED_AHEAD = 8;

  /** Back from one block to a common ancestor, then forward to another. */
  private record Route(List<Header> back, Header ancestor, List<Header> forward) {}

  private final Blockchain chain;
  private final TransactionPool pool;

  /** The block that is final, or about to be. The pool's head never leaves its descendants. */
  private Header floor;

  private long toldFinalized;
  private byte @Nullable [] code;

  public PoolMaintainer(Blockchain chain, TransactionPool pool) {
    this.chain = chain;
    this.pool = pool;
    this.floor = pool.head();
    this.toldFinalized = floor.number();
  }

  public synchronized void follow(ChainHead standing) {
    Route route = routeTo(standing.head());
    if (route != null && route.ancestor().number() >= floor.number()) {
      travel(route);
    }
    while (toldFinalized < standing.finalized().number()) {
      pool.finalized(requireNonNull(chain.blocks().finalizedAt(++toldFinalized)));
    }
    if (standing.diverged()) {
      pool.dismissWatchers();
    }
  }

  /** Finalizing deletes rival forks, so the pool must first take back their transactions. */
  public synchronized void leaveForksOf(Header finalizing) {
    Route route = requireNonNull(routeTo(finalizing));
    if (!route.forward().isEmpty()) {
      travel(route);
    }
    floor = finalizing;
  }

  /** The slow part of following, for a thread of its own. */
  public void check() {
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
        from = chain.blocks().header(from.parentHash());
      } else {
        forward.add(to);
        to = chain.blocks().header(to.parentHash());
      }
    }
    return from == null || to == null ? null : new Route(back, from, forward.reversed());
  }

  private void travel(Route route) {
    forEachBlock(
        route.back(),
        block ->
            pool.retract(
                block, requireNonNull(chain.blocks().header(block.header().parentHash()))));
    forEachBlock(route.forward(), pool::enact);
  }

  /**
   * In order, on this thread. Reading and hashing the bodies is most of the work, and is shared.
   */
  private void forEachBlock(List<Header> headers, Consumer<Block> step) {
    if (headers.size() == 1) {
      step.accept(block(headers.getFirst()));
      return;
    }
    Queue<CompletableFuture<Block>> loading = new ArrayDeque<>();
    for (Header header : headers) {
      loading.add(CompletableFuture.supplyAsync(() -> block(header)));
      if (loading.size() == BLOCKS_LOADED_AHEAD) {
        step.accept(loading.remove().join());
      }
    }
    loading.forEach(block -> step.accept(block.join()));
  }

  private Block block(Header header) {
    return requireNonNull(
        chain.blocks().block(header.hash()), () -> "the body of " + header + " is lost");
  }
}
