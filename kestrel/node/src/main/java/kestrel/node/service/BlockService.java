package kestrel.node.service;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import kestrel.chain.BlockImporter;
import kestrel.chain.BlockTimes;
import kestrel.chain.BlockTimes.Moment;
import kestrel.chain.Blockchain;
import kestrel.chain.RecentBlockCache;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.execution.BuildResult;
import kestrel.execution.Verdict;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThreads;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.store.Store;
import kestrel.store.api.PrunedState;
import kestrel.store.api.UnknownState;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes and builds blocks, each on its own thread, so that a backlog never delays a duty. */
public final class BlockService {
  private static final Logger log = LoggerFactory.getLogger(BlockService.class);
  private static final int REHEARSALS = 8;

  private final Store store;
  private final BlockImporter importer;
  private final RecentBlockCache blocks;
  private final TransactionPool pool;
  private final BlockTimes times;
  private final Clock clock;
  private final Consumer<Event> events;
  private final Executor importing;
  private final Executor building;

  private record Drafted(BuildResult.Draft draft, long startedMillis, long builtMillis) {}

  private volatile @Nullable Drafted drafted;
  private volatile boolean working;

  public BlockService(
      Blockchain chain,
      TransactionPool pool,
      Clock clock,
      NodeThreads workers,
      Consumer<Event> events) {
    this.store = chain.store();
    this.importer = chain.importer();
    this.blocks = chain.blocks();
    this.times = chain.times();
    this.pool = pool;
    this.clock = clock;
    this.events = events;
    this.importing = workers.pool("import", 1);
    this.building = workers.pool("build", 1);
    workers.pool("rehearse", 1).execute(this::rehearse);
  }

  public void execute(Header header) {
    working = true;
    importing.execute(() -> {
      try {
        Block block = blocks.block(header.hash());
        if (block != null) {
          events.accept(new Event.Executed(header.hash(), judge(block)));
        }
      } catch (UnknownState | PrunedState gone) {
        log.debug("Finality passed {} by before it was executed", header);
      }
    });
  }

  public void build(Effect.Build order) {
    working = true;
    building.execute(() -> {
      try {
        events.accept(draft(order));
      } catch (UnknownState | PrunedState gone) {
        events.accept(new Event.BuildFailed());
      }
    });
  }

  /**
   * Spends the wait for peers on the last blocks again, so that the first new one meets a warm JIT.
   */
  private void rehearse() {
    Block block = blocks.block(store.finalized().hash());
    for (int i = 0; i < REHEARSALS && !working && block != null; i++) {
      Hash parent = block.header().parentHash();
      if (block.body().size() == 0 || !store.hasState(parent)) {
        return;
      }
      try {
        importer.rehearse(block, blocks.authorOf(block.header()));
      } catch (UnknownState | PrunedState gone) {
        return;
      }
      block = blocks.block(parent);
    }
  }

  private boolean judge(Block block) {
    Header header = block.header();
    if (store.hasState(header.hash())) {
      return true;
    }
    Drafted own = drafted;
    if (own != null && own.draft().header().echoing(header.echo()).equals(header.unsealed())) {
      adopt(own, header);
      return true;
    }

    long startedMillis = clock.timerMillis();
    Verdict verdict = importer.importBlock(block, blocks.authorOf(header));
    if (verdict instanceof Verdict.Rejected rejected) {
      log.warn("Rejected {} by rule {}: {}", header, rejected.rule(), rejected.detail());
      return false;
    }
    announce("Imported", block, clock.timerMillis() - startedMillis);
    return true;
  }

  private void adopt(Drafted own, Header sealed) {
    drafted = null;
    times.note(sealed.hash(), Moment.BUILD_STARTED, own.startedMillis());
    times.note(sealed.hash(), Moment.BUILT, own.builtMillis());
    announce(
        "Authored", importer.adopt(own.draft(), sealed), own.builtMillis() - own.startedMillis());
  }

  private void announce(String verb, Block block, long tookMillis) {
    Header header = block.header();
    times.note(header.hash(), Moment.IMPORTED, clock.wallMillis());
    log.info(
        "{} {}  slot {}{}  {} transactions in {} ms  root {}",
        verb,
        header,
        header.slot(),
        header.rank() == 0 ? "" : " (backup " + header.rank() + ")",
        block.body().size(),
        tookMillis,
        header.stateRoot().brief());
  }

  /** A block that took longer than T to build would arrive as its backup begins. */
  private Event draft(Effect.Build order) {
    ChainParams params = store.genesis().params();
    long startedMillis = clock.wallMillis();
    long deadlineMillis = clock.timerMillis() + params.gossipMillis();
    BuildResult build =
        importer.build(
            order.parent(),
            order.slot(),
            order.rank(),
            order.author(),
            pool.candidates(order.parent(), params.maxTransactions()),
            () -> clock.timerMillis() > deadlineMillis);
    return switch (build) {
      case BuildResult.Draft draft -> {
        drafted = new Drafted(draft, startedMillis, clock.wallMillis());
        yield new Event.Built(draft.header(), draft.body());
      }
      case BuildResult.NoBlock(Verdict.Rejected cause) -> {
        log.error("The program allows no block on {}: {}", order.parent(), cause.detail());
        yield new Event.BuildFailed();
      }
    };
  }
}
