package kestrel.node.blocks;

import java.util.Set;
import java.util.function.BooleanSupplier;
import kestrel.chain.Blockchain;
import kestrel.chain.RecentBlockCache;
import kestrel.engine.api.Effect;
import kestrel.execution.Authorship;
import kestrel.execution.BlockBuilder;
import kestrel.execution.speculation.Candidates;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.Setback;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.stake.Draws;
import kestrel.protocol.stake.StatementSigner;
import kestrel.store.api.StateGone;
import kestrel.txpool.Selection;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/**
 * Fills this node's next block all through the slot before it, so that its own slot has only to
 * take the last arrivals and end it (X11). What the engine then does not ask for is dropped.
 *
 * <p>Its room opens evenly over that slot, and the last eighth only in the block's own. So a flood
 * that came first cannot shut out what ranks higher. For the build thread.
 */
final class HeadStart {
  /** Fewer are built in a moment, and can meanwhile still be replaced by their senders. */
  private static final int LEAST_POOLED = 256;

  private static final int PASSES_PER_SLOT = 16;

  /** Then the passes come closer together, until one this near to the slot is the last. */
  private static final long LAST_LEAD_MILLIS = 4;

  private static final double SHARE_AHEAD = 7.0 / 8;

  /**
   * Each part hashes the trie's upper branches again, so they are left to the slot's last eighth.
   */
  private static final int COMMITS_IN_LAST_ONE_IN = 8;

  /** Until the last quarter of a slot, its block is more likely late than lost. */
  private static final int GIVES_UP_IN_LAST_ONE_IN = 4;

  /** A block, and how far it has got through the pool. */
  record Begun(BlockBuilder block, Selection selection) {
    Candidates nextPass(TransactionPool pool, RecentBlockCache blocks, Effect.Build order) {
      selection.resume(block.taken(), order.maxTransactions());
      return PoolOffer.of(pool, blocks, order, selection);
    }
  }

  private final Blockchain chain;
  private final ChainParams params;
  private final TransactionPool pool;
  private final StatementSigner signer;
  private final Clock clock;
  private final Threads threads;
  private final BooleanSupplier isOrderWaiting;
  private volatile Effect.@Nullable Build expected;
  private @Nullable Begun begun;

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
   * What the engine will probably ask for in the next slot, if anything. Any thread may call it.
   */
  void expect(Effect.@Nullable Build likely) {
    expected = likely;
    if (likely != null) {
      long waitMillis =
          likely.parent().slot() == likely.slot() - 1
              ? 0
              : leadMillis(likely) - params.slotMillis() / GIVES_UP_IN_LAST_ONE_IN;
      threads.after(
          NodeThread.BUILD, Math.clamp(waitMillis, 0, params.slotMillis()), () -> pass(likely));
    }
  }

  /** Null unless just this block was begun. */
  @Nullable Begun take(Effect.Build order, Authorship turn) {
    Begun last = begun;
    begun = null;
    return last != null && isFor(last.block, order) && last.block.turn().equals(turn) ? last : null;
  }

  private static boolean isFor(BlockBuilder block, Effect.Build order) {
    return order.source().equals(Effect.Build.Source.WHOLE_POOL)
        && block.parent().equals(order.parent())
        && block.turn().slot() == order.slot()
        && block.turn().author().equals(order.author())
        && block.size() <= order.maxTransactions();
  }

  private long leadMillis(Effect.Build order) {
    return params.slotStartMillis(order.slot()) - clock.wallMillis();
  }

  @SuppressWarnings("ReferenceEquality") // Each expectation has its own series of passes.
  private boolean isOver(Effect.Build likely) {
    return expected != likely || leadMillis(likely) <= 0;
  }

  private void pass(Effect.Build likely) {
    if (isOver(likely)) {
      return;
    }
    try {
      advance(likely);
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
      begun = null;
      return;
    } catch (Draws.NoSecret _) {
      return; // It is asked for again in the slot itself.
    }
    long leadMillis = leadMillis(likely);
    if (leadMillis > LAST_LEAD_MILLIS) {
      long waitMillis = Math.min(leadMillis / 2, params.slotMillis() / PASSES_PER_SLOT);
      threads.after(NodeThread.BUILD, waitMillis, () -> pass(likely));
    }
  }

  private void advance(Effect.Build likely) {
    if (begun == null || !isFor(begun.block, likely)) {
      begun = pool.size() < LEAST_POOLED ? null : begin(likely);
    }
    if (begun != null) {
      BlockBuilder block = begun.block;
      block.fillShare(
          begun.nextPass(pool, chain.blocks(), likely),
          SHARE_AHEAD * (params.slotMillis() - leadMillis(likely)) / params.slotMillis(),
          () -> isOrderWaiting.getAsBoolean() || isOver(likely));
      if (leadMillis(likely) <= params.slotMillis() / COMMITS_IN_LAST_ONE_IN) {
        block.commitAhead();
      }
    }
  }

  private Begun begin(Effect.Build likely) {
    Authorship turn =
        chain
            .importer()
            .turn(likely.parent(), likely.slot(), likely.rank(), likely.author(), signer);
    return new Begun(
        chain.importer().begin(likely.parent(), turn, likely.maxTransactions()),
        pool.candidates(likely.parent(), likely.maxTransactions(), Set.of()));
  }
}
