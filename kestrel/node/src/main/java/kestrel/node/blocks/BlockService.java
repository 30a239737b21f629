package kestrel.node.blocks;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.chain.BlockImporter;
import kestrel.chain.BlockTimes;
import kestrel.chain.BlockTimes.Moment;
import kestrel.chain.Blockchain;
import kestrel.chain.ImportResult;
import kestrel.chain.RecentBlockCache;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.Reasons;
import kestrel.engine.consensus.ConsensusView;
import kestrel.execution.Authorship;
import kestrel.execution.BlockBuilder;
import kestrel.execution.BuildResult;
import kestrel.execution.Rule;
import kestrel.execution.Verdict;
import kestrel.execution.speculation.Candidates;
import kestrel.node.activity.BlockLog;
import kestrel.node.divergence.SecondOpinion;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.LocalFault;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.stake.Draws;
import kestrel.protocol.stake.StatementSigner;
import kestrel.store.Store;
import kestrel.store.api.StateGone;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes and builds blocks, each on its own thread, so that a backlog never delays a duty. */
public final class BlockService {
  private static final Logger log = LoggerFactory.getLogger(BlockService.class);
  private static final int WARM_UP_BLOCKS = 8;

  private final Store store;
  private final BlockImporter importer;
  private final RecentBlockCache blocks;
  private final TransactionPool pool;
  private final StatementSigner signer;
  private final BlockTimes times;
  private final Clock clock;
  private final Reasons reasons;
  private final SecondOpinion secondOpinion;
  private final Consumer<Event> events;
  private final Executor importing;
  private final Executor confirming;
  private final Executor building;
  private final Executor disk;
  private final HeadStart headStart;
  private final AtomicInteger ordersWaiting = new AtomicInteger();

  /** How many lists of dropped blocks the disk has yet to delete. */
  private final AtomicInteger forgetting = new AtomicInteger();

  /** The blocks that wait for {@link #confirm}, with whether each has been backed (F10). */
  private final Map<Hash, Boolean> suspects = new ConcurrentHashMap<>();

  private record Drafted(BuildResult.Draft draft, long startedMillis, long builtMillis) {}

  private volatile @Nullable Drafted drafted;
  private volatile boolean working;
  private Effect.@Nullable Build lastLikely;

  public BlockService(
      Blockchain chain,
      TransactionPool pool,
      StatementSigner signer,
      Clock clock,
      Threads threads,
      Reasons reasons,
      SecondOpinion secondOpinion,
      Consumer<Event> events) {
    this.secondOpinion = secondOpinion;
    this.store = chain.store();
    this.importer = chain.importer();
    this.blocks = chain.blocks();
    this.times = chain.times();
    this.pool = pool;
    this.signer = signer;
    this.clock = clock;
    this.reasons = reasons;
    this.events = events;
    this.importing = threads.executor(NodeThread.IMPORT);
    this.confirming = threads.executor(NodeThread.CONFIRM);
    this.building = threads.executor(NodeThread.BUILD);
    this.disk = threads.executor(NodeThread.DISK);
    this.headStart =
        new HeadStart(chain, pool, signer, clock, threads, () -> ordersWaiting.get() > 0);
    threads.executor(NodeThread.WARM_UP).execute(this::warmUp);
  }

  public void forget(List<BlockId> dropped) {
    forgetting.incrementAndGet();
    disk.execute(() -> {
      store.forget(dropped);
      forgetting.decrementAndGet();
    });
  }

  /** A dropped block may come again at once, and its new state must not go with the old one. */
  public void execute(Header header) {
    working = true;
    if (forgetting.get() > 0) {
      disk.execute(() -> beginImport(header));
    } else {
      beginImport(header);
    }
  }

  private void beginImport(Header header) {
    importing.execute(() -> {
      List<Block> waiting = blocks.beginExecuting(header.hash());
      Block block = blocks.block(header.hash());
      if (block == null) {
        reasons.dropped(Drop.BLOCK_ORPHANED, header);
      } else {
        judge(block, waiting);
      }
    });
  }

  /** For the consensus thread, after each event. */
  public void follow(ConsensusView consensus) {
    if (!suspects.isEmpty()) {
      suspects.replaceAll((hash, wasBacked) -> wasBacked || consensus.isBacked(hash));
    }
    expect(consensus.likelyBuild());
  }

  /** What the engine will probably ask for in the next slot, if anything. */
  public void expect(Effect.@Nullable Build likely) {
    if (!Objects.equals(likely, lastLikely)) {
      lastLikely = likely;
      headStart.expect(likely);
    }
  }

  public void build(Effect.Build order) {
    working = true;
    ordersWaiting.incrementAndGet();
    building.execute(() -> {
      ordersWaiting.decrementAndGet();
      try {
        draft(order);
      } catch (StateGone gone) {
        reasons.dropped(Drop.BUILD_ORPHANED, order);
        events.accept(new Event.BuildFailed());
      } catch (Draws.NoSecret _) {
        log.warn("No block is built for slot {}, since the signer gave no secret", order.slot());
        events.accept(new Event.BuildFailed());
      }
    });
  }

  /**
   * Spends the wait for peers on the last blocks again, so that the first new one meets a warm JIT.
   * Each block that it has missed will do that as well, and a warm-up would only delay it.
   */
  private void warmUp() {
    Block block = blocks.block(store.finalized().hash());
    long missed = store.genesis().params().slotAt(clock.wallMillis()) - store.finalized().slot();
    for (long i = Math.max(0, missed); i < WARM_UP_BLOCKS && !working && block != null; i++) {
      Hash parent = block.header().parentHash();
      if (block.body().size() == 0 || !store.hasState(parent)) {
        return;
      }
      try {
        importer.warmUp(block, blocks.authorOf(block.header()));
      } catch (StateGone gone) {
        Setback.STATE_GONE.note(gone);
        return;
      }
      block = blocks.block(parent);
    }
  }

  private void accept(Header header, long fuel) {
    events.accept(new Event.Executed(header.hash(), true, fuel));
  }

  private void judge(Block block, List<Block> waiting) {
    Header header = block.header();
    if (store.hasState(header.hash())) {
      accept(header, 0);
      return;
    }
    if (adoptIfOwn(header) instanceof Verdict.Valid own) {
      events.accept(new Event.Executed(header.hash(), true, own.transactionsFuel()));
      return;
    }
    long startedMillis = clock.timerMillis();
    switch (importer.importQuickly(block, waiting)) {
      case ImportResult.Executed(Verdict.Valid valid, _) -> {
        times.note(header.hash(), Moment.IMPORTED, clock.wallMillis());
        accept(header, valid.transactionsFuel());
        announce("Imported", block, clock.timerMillis() - startedMillis);
      }
      case ImportResult.Executed(Verdict.Rejected suspicion, Key author) -> {
        suspects.put(header.hash(), false);
        events.accept(new Event.Suspected(header.hash(), suspicion.explanation()));
        confirming.execute(() -> confirm(header, author, suspicion));
      }
      case ImportResult.Orphaned _ -> reasons.dropped(Drop.BLOCK_ORPHANED, header);
      case ImportResult.Refused(BlockFault fault) ->
          throw new LocalFault(
              header + " passed its checks on arrival, but now " + fault.explanation());
    }
  }

  /** Consensus hears nothing of a rejection before this. Only the header has waited in memory. */
  private void confirm(Header header, Key author, Verdict.Rejected suspicion) {
    Block block = blocks.block(header.hash());
    boolean isOrphaned =
        block == null
            || importer.confirm(block, author, suspicion) instanceof ImportResult.Orphaned;
    boolean isBacked = Objects.equals(suspects.remove(header.hash()), true);
    if (isOrphaned) {
      reasons.dropped(Drop.BLOCK_ORPHANED, header);
      return;
    }
    if (isBacked) {
      secondOpinion.confirm(header, suspicion);
    }
    log.warn("Rejected {} by rule {}: {}", header, suspicion.rule(), suspicion.detail());
    events.accept(new Event.Executed(header.hash(), false));
  }

  /** A block that this node has just built need not be executed again. */
  private Verdict.@Nullable Valid adoptIfOwn(Header sealed) {
    Drafted own = drafted;
    if (own == null || !own.draft().header().echoing(sealed.echo()).equals(sealed.unsealed())) {
      return null;
    }
    drafted = null;
    times.note(sealed.hash(), Moment.BUILD_STARTED, own.startedMillis());
    times.note(sealed.hash(), Moment.BUILT, own.builtMillis());
    try {
      Block block = importer.adopt(own.draft(), sealed);
      times.note(sealed.hash(), Moment.IMPORTED, clock.wallMillis());
      announce("Authored", block, own.builtMillis() - own.startedMillis());
      return own.draft().verdict();
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
      return null;
    }
  }

  private void announce(String verb, Block block, long tookMillis) {
    Header header = block.header();
    BlockLog.about(header, log)
        .addKeyValue("transactions", block.body().size())
        .addKeyValue("millis", tookMillis)
        .log(
            "{} {}  slot {}{}  {} transactions in {} ms  root {}",
            verb,
            header,
            header.slot(),
            header.rank() == 0 ? "" : " (backup " + header.rank() + ")",
            block.body().size(),
            tookMillis,
            header.stateRoot().brief());
  }

  private static void explainShortfall(BuildResult.Draft draft, boolean isLate) {
    long number = draft.header().number();
    int kept = draft.body().size();
    long cut = draft.leftOut().stream().filter(out -> out.rule() == Rule.END).count();
    if (cut > 0) {
      log.warn(
          "Block {} keeps {} of {} transactions, since the program's end failed with more",
          number,
          kept,
          kept + cut);
    }
    if (isLate) {
      log.warn("Building block {} ran out of time, with {} transactions in it", number, kept);
    }
  }

  private Candidates candidatesFor(Effect.Build order) {
    return switch (order.source()) {
      case Effect.Build.Source.Pool(Set<Hash> except) ->
          PoolOffer.of(
              pool,
              blocks,
              order,
              pool.candidates(order.parent(), order.maxTransactions(), except));
      case Effect.Build.Source.Only(List<Transaction> only) ->
          Candidates.of(only, order.maxTransactions());
    };
  }

  private BuildResult buildUntil(Effect.Build order, BooleanSupplier isLate) {
    Authorship turn =
        importer.turn(order.parent(), order.slot(), order.rank(), order.author(), signer);
    HeadStart.Begun begun = headStart.take(order, turn);
    Candidates candidates =
        begun == null ? candidatesFor(order) : begun.nextPass(pool, blocks, order);
    BlockBuilder block =
        begun == null ? importer.begin(order.parent(), turn, candidates.expected()) : begun.block();
    int early = block.size();
    block.fill(candidates, isLate);
    log.debug("Took {} transactions before slot {}, of {}", early, order.slot(), block.size());
    return block.finish(candidates.keepsMost() ? isLate : () -> true);
  }

  /**
   * A block that took longer than T to build would arrive as its backup begins. It must also be
   * sealed within its slot, which may be shorter than T.
   */
  private static long buildMillis(ChainParams params) {
    return Math.min(params.gossipMillis(), params.slotMillis() / 3);
  }

  /** It tells the engine first, and then the log. */
  private void draft(Effect.Build order) {
    ChainParams params = store.genesis().params();
    long startedMillis = clock.wallMillis();
    long deadlineMillis = clock.timerMillis() + buildMillis(params);
    BuildResult build = buildUntil(order, () -> clock.timerMillis() > deadlineMillis);
    switch (build) {
      case BuildResult.Draft draft -> {
        boolean isLate = clock.timerMillis() > deadlineMillis;
        drafted = new Drafted(draft, startedMillis, clock.wallMillis());
        events.accept(new Event.Built(draft.header(), draft.body()));
        explainShortfall(draft, isLate);
        log.info(
            "Block {} ends at {} transactions: {}",
            draft.header().number(),
            draft.body().size(),
            BlockEnd.of(draft, order, params, isLate).reason);
      }
      case BuildResult.NoBlock(Verdict.Rejected cause) -> {
        log.error(
            "The program allows no block on {}: {}. If that lasts, see docs/upgrading.md",
            order.parent(),
            cause.detail());
        events.accept(new Event.BuildFailed());
      }
    }
  }
}
