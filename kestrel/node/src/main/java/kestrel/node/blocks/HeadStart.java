package kestrel.node.blocks;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import kestrel.chain.Blockchain;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.execution.Authorship;
import kestrel.execution.BlockBuilder;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.Setback;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.stake.Draws;
import kestrel.protocol.stake.StatementSigner;
import kestrel.store.api.StateGone;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/**
 * Begins this node's next block before its slot, if the time in a slot is too short to fill one
 * (X11). It only guesses at the parent and the turn, and what the engine then does not ask for is
 * dropped. For the build thread.
 */
final class HeadStart {
  /** Fewer say little about the pace. */
  private static final int LEAST_SAMPLE = 256;

  private final Blockchain chain;
  private final ChainParams params;
  private final TransactionPool pool;
  private final StatementSigner signer;
  private final Clock clock;
  private final Threads threads;
  private final BooleanSupplier isOrderWaiting;

  /** The keys that have built here. */
  private final Set<Key> authors = new HashSet<>();

  private int limit;

  /** The places that are left for the slot, and so for whatever ranks highest by then. */
  private long reserved = Long.MAX_VALUE;

  private boolean isScheduled;
  private @Nullable BlockBuilder begun;

  HeadStart(
      Blockchain chain,
      TransactionPool pool,
      StatementSigner signer,
      Clock clock,
      Threads threads,
      BooleanSupplier isOrderWaiting) {
    this.chain = chain;
    this.params = chain.store().genesis().params();
    this.pool = pool;
    this.signer = signer;
    this.clock = clock;
    this.threads = threads;
    this.isOrderWaiting = isOrderWaiting;
  }

  /**
   * A block that took longer than T to build would arrive as its backup begins. It must also be
   * sealed within its slot, which may be shorter than T.
   */
  static long buildMillis(ChainParams params) {
    return Math.min(params.gossipMillis(), params.slotMillis() / 3);
  }

  /** Null unless just this block was begun. */
  @Nullable BlockBuilder take(Effect.Build order, Authorship turn) {
    BlockBuilder block = begun;
    begun = null;
    return block != null
            && isFromWholePool(order)
            && block.parent().equals(order.parent())
            && block.turn().equals(turn)
            && block.size() <= order.maxTransactions()
        ? block
        : null;
  }

  /** Hears how many transactions a build took in its slot, and in what time. */
  void learn(Effect.Build order, int taken, long tookMillis) {
    if (!isFromWholePool(order)) {
      return;
    }
    authors.add(order.author());
    limit = order.maxTransactions();
    if (taken >= LEAST_SAMPLE) {
      reserved = Math.max(2 * LEAST_SAMPLE, taken * buildMillis(params) / (2 * tookMillis + 1));
    }
    if (!isScheduled) {
      schedule(order.slot() + 1);
    }
  }

  private static boolean isFromWholePool(Effect.Build order) {
    return order.source().equals(Effect.Build.Source.WHOLE_POOL);
  }

  /** The second pass takes what has arrived since the first began. */
  private void schedule(long slot) {
    isScheduled = reserved < limit;
    if (isScheduled) {
      before(
          slot,
          2 * buildMillis(params),
          () -> {
            advance(slot);
            before(
                slot,
                buildMillis(params) / 3,
                () -> {
                  advance(slot);
                  schedule(Math.max(slot, params.slotAt(clock.wallMillis())) + 1);
                });
          });
    }
  }

  private void before(long slot, long leadMillis, Runnable task) {
    long waitMillis = params.slotStartMillis(slot) - leadMillis - clock.wallMillis();
    threads.after(NodeThread.BUILD, Math.max(0, waitMillis), task);
  }

  private void advance(long slot) {
    BooleanSupplier stop =
        () -> isOrderWaiting.getAsBoolean() || clock.wallMillis() >= params.slotStartMillis(slot);
    Header parent = pool.head();
    if (stop.getAsBoolean() || parent.slot() >= slot || reserved >= limit) {
      return;
    }
    try {
      BlockBuilder block = blockFor(parent, slot);
      begun = block;
      if (block != null) {
        block.fill(
            pool.candidates(parent, limit, Set.of(), block.taken()),
            () -> block.size() >= limit - reserved || stop.getAsBoolean());
      }
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
      begun = null;
    } catch (Draws.NoSecret _) {
      begun = null; // It is asked for again in the slot itself.
    }
  }

  private @Nullable BlockBuilder blockFor(Header parent, long slot) {
    if (begun != null && begun.turn().slot() == slot && begun.parent().equals(parent)) {
      return begun;
    }
    ValidatorSet set = chain.store().authorsAfter(parent.hash());
    Key first = AuthorSchedule.authors(chain.store().genesis(), set, parent, slot).getFirst();
    if (!authors.contains(first) || pool.size() < LEAST_SAMPLE) {
      return null;
    }
    return chain
        .importer()
        .begin(parent, chain.importer().turn(parent, slot, 0, first, signer), pool.size());
  }
}
