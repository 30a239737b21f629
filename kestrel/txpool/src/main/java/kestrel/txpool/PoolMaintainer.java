package kestrel.txpool;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import kestrel.chain.Blockchain;
import kestrel.chain.ChainHead;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.LastPlaces;
import kestrel.store.api.StateGone;
import org.jspecify.annotations.Nullable;

/**
 * Walks the pool along the chain, so that it sees every block that the head enters or leaves.
 *
 * <p>Finality does not wait for it, and deletes the forks that lose. So it remembers the way that
 * it came, with as many bodies as the pool could take back.
 */
public final class PoolMaintainer {
  private static final byte[] CODE = ":code".getBytes(US_ASCII);
  private static final int BLOCKS_LOADED_AHEAD = 8;

  /** Back to a common ancestor, then forward through these blocks. */
  private record Route(Header ancestor, List<Header> forward) {}

  private final Blockchain chain;
  private final TransactionPool pool;
  private final long maxKeptBytes;
  private final Executor loaders;
  private final Consumer<Block> beforeEntering;

  /** The pool's chain by number, from the last block known to be final up to its head. */
  private final NavigableMap<Long, Header> path = new TreeMap<>();

  /** The newest blocks of the path. */
  private final Deque<Block> kept = new ArrayDeque<>();

  private long keptBytes;
  private byte @Nullable [] code;
  private @Nullable Header triedOn;
  private volatile boolean isCaughtUp;
  private volatile int headsTransactions;

  /**
   * @param beforeEntering hears of each block before the pool's watchers do
   */
  public PoolMaintainer(
      Blockchain chain,
      TransactionPool pool,
      PoolLimits limits,
      Executor loaders,
      Consumer<Block> beforeEntering) {
    this.chain = chain;
    this.pool = pool;
    this.maxKeptBytes = limits.bytes();
    this.loaders = loaders;
    this.beforeEntering = beforeEntering;
    path.put(pool.head().number(), pool.head());
  }

  public synchronized void follow(ChainHead standing) {
    isCaughtUp = standing.caughtUp();
    reach(standing.finalized());
    for (long next = pool.finalized().number() + 1; next <= standing.finalized().number(); next++) {
      pool.finalized(requireNonNull(chain.blocks().finalizedAt(next)));
    }
    Route route = routeTo(standing.head());
    if (route != null) {
      travel(route);
    }
  }

  /**
   * For whoever finds that the pool's head has no state, because finality has got ahead of it, or
   * its fork has been forgotten (F10).
   */
  public synchronized void overtakeFinality() {
    reach(chain.store().finalized());
    while (path.size() > 1 && !chain.store().hasState(pool.head().hash())) {
      stepBack();
    }
  }

  /** The slow part of following, for a thread of its own. */
  public void check() {
    try {
      byte[] current = chain.store().state(pool.head().hash()).get(CODE);
      if (!Arrays.equals(current, code)) {
        code = current;
        pool.suspectAll();
      }
    } catch (StateGone headMoved) {
      Setback.STATE_GONE.note(headMoved);
      return;
    }
    pool.check(routineCalls());
    tryAhead();
  }

  /**
   * How many of the program's calls each kind of tidying may make for one head. A thousand a second
   * take a few hundredths of a core, however long the queue.
   */
  public int routineCalls() {
    return Math.toIntExact(chain.store().genesis().params().slotMillis());
  }

  /**
   * Tries what the next block may hold, on the thread that runs {@link #check}. A speculation reads
   * what its sender's last one left, so they go in the order in which they became ready. It holds
   * only on the head that it was made on, so a new head has all that is still pooled tried again.
   */
  public void tryAhead() {
    int places = chain.store().genesis().params().maxTransactions();
    List<Transaction> likely = pool.takeNewlyReady(places);
    Header head = pool.head();
    if (!isCaughtUp || (Objects.equals(head, triedOn) && likely.isEmpty())) {
      return;
    }
    if (!Objects.equals(head, triedOn)) {
      triedOn = head;
      places = placesAfter(headsTransactions, pool.locked(pool.queues()::readyCount), places);
      // The first batch stops short of the last places.
      likely = pool.candidates(head, places + 2 * LastPlaces.among(places), Set.of()).nextBatch();
    }
    try {
      chain.importer().tryAhead(head, likely);
    } catch (StateGone headMoved) {
      Setback.STATE_GONE.note(headMoved);
    }
  }

  /**
   * A head that left over a block's worth behind was kept short by an overload (N13), and the next
   * will be too. Trying more would take the cores that could end it.
   */
  static int placesAfter(int inHead, int ready, int most) {
    return ready > most ? Math.clamp(inHead, most / 4, most) : most;
  }

  /** Makes the pool's head this final block, unless it descends from it already. */
  private void reach(Header finalized) {
    if (finalized.number() <= path.firstKey()) {
      return;
    }
    Route route = requireNonNull(routeTo(finalized));
    if (!route.forward().isEmpty() && !travel(route)) {
      throw new LocalFault("a body on the way to " + finalized + " is lost");
    }
    path.headMap(finalized.number()).clear();
    while (!kept.isEmpty() && kept.getFirst().header().number() <= finalized.number()) {
      forget(kept.removeFirst());
    }
  }

  /** Null if finality has ruled the target out. */
  private @Nullable Route routeTo(Header target) {
    List<Header> forward = new ArrayList<>();
    Header to = target;
    while (to != null && to.number() >= path.firstKey()) {
      if (Objects.equals(to, path.get(to.number()))) {
        return new Route(to, forward.reversed());
      }
      forward.add(to);
      Header onPath = path.get(to.number() - 1);
      boolean joins = onPath != null && onPath.hash().equals(to.parentHash());
      to = joins ? onPath : chain.blocks().header(to.parentHash());
    }
    return null;
  }

  /** Says whether it got there: finality may delete the fork that it is entering. */
  private boolean travel(Route route) {
    while (path.lastKey() > route.ancestor().number()) {
      stepBack();
    }
    Queue<FutureTask<Optional<Block>>> loading = new ArrayDeque<>();
    Iterator<Header> unread = route.forward().iterator();
    while (unread.hasNext() || !loading.isEmpty()) {
      while (unread.hasNext() && loading.size() < BLOCKS_LOADED_AHEAD) {
        Hash hash = unread.next().hash();
        var load = new FutureTask<>(() -> Optional.ofNullable(chain.blocks().block(hash)));
        if (!loading.isEmpty()) {
          loaders.execute(load);
        }
        loading.add(load);
      }
      Optional<Block> block = finish(loading.remove());
      if (block.isEmpty()) {
        return false;
      }
      stepForward(block.get());
    }
    return true;
  }

  /** Reading and hashing a body is most of the work. It is done here if no loader has begun it. */
  private static Optional<Block> finish(FutureTask<Optional<Block>> load) {
    load.run();
    try {
      return load.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new LocalFault("the pool could not read a block: " + e.getMessage(), e);
    }
  }

  private void stepForward(Block block) {
    beforeEntering.accept(block);
    headsTransactions = block.body().size();
    pool.enact(block);
    path.put(block.header().number(), block.header());
    kept.addLast(block);
    keptBytes += block.body().encodedLength();
    while (keptBytes > maxKeptBytes) {
      forget(kept.removeFirst());
    }
  }

  private void stepBack() {
    Header header = path.pollLastEntry().getValue();
    Header parent = path.lastEntry().getValue();
    Block block = kept.isEmpty() ? chain.blocks().block(header.hash()) : forget(kept.removeLast());
    // If the body is gone, its transactions come back only from the nodes that accepted them.
    pool.retract(block == null ? new Block(header, Body.EMPTY) : block, parent);
  }

  private Block forget(Block block) {
    keptBytes -= block.body().encodedLength();
    return block;
  }
}
