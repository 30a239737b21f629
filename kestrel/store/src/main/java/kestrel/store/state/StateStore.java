package kestrel.store.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.stake.StakeRules;
import kestrel.store.api.PrunedState;
import kestrel.store.api.StateGone;
import kestrel.store.api.UnknownState;
import kestrel.store.blocks.BlockStore;
import kestrel.store.blocks.BlockUpkeep;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.StoreFolder;
import kestrel.store.disk.WriteBehind;
import kestrel.store.events.EventStore;
import kestrel.store.rows.NewRows;
import kestrel.store.rows.RowState;
import kestrel.store.rows.RowStore;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/** Which blocks have a state: F and its valid descendants in memory, and history on disk. */
public final class StateStore implements BlockUpkeep.States, AutoCloseable {
  /** So many blocks' rows may wait in memory for the disk, however large. */
  private static final int MAX_UNWRITTEN = 4;

  /**
   * More may, up to so many, while they fit in one of the database's buffers. So votes go on while
   * it puts its writers to sleep.
   */
  private static final int MAX_SMALL_UNWRITTEN = 64;

  private static final char MADE_BY = 'M';

  /** {@code write} is its number for {@link EarlySync}, once it is written. */
  private record Layer(
      Header header, long topRow, CompletableFuture<Void> written, AtomicLong write) {
    static Layer stored(Header header, long topRow) {
      return new Layer(
          header,
          topRow,
          CompletableFuture.completedFuture(null),
          new AtomicLong(EarlySync.EARLIER_RUNS));
    }
  }

  private final RocksDatabase database;
  private final RowStore rows;
  private final BlockStore blocks;
  private final LayerRecords records;
  private final EventStore events;
  private final StatePruner history;
  private final EarlySync syncs;
  private final WriteBehind writer = new WriteBehind("state-writer", 1, MAX_SMALL_UNWRITTEN);

  /** One block's file need not wait for another's sync. The writer names them in order. */
  private final WriteBehind filers = new WriteBehind("state-filer", MAX_UNWRITTEN, MAX_UNWRITTEN);

  private final Map<Hash, Layer> live = new ConcurrentHashMap<>();

  public StateStore(RocksDatabase database, RowStore rows, BlockStore blocks, StoreFolder folder) {
    this.database = database;
    this.rows = rows;
    this.blocks = blocks;
    this.syncs = new EarlySync(database::sync);
    this.records = new LayerRecords(database, rows);
    this.events = new EventStore(folder.events(), blocks, this::state);
    this.history =
        new StatePruner(database, records, blocks, events, rows.options().historyBlocks());
  }

  public EventStore events() {
    return events;
  }

  @Override
  public long eventBytesPerBlock() {
    return events.bytesPerBlock();
  }

  @Override
  public void forgetEventsBelow(long number) {
    events.forgetBelow(number);
  }

  /** Finishes whatever the last run had left to do behind F, and finds the states above it. */
  public synchronized void recover() {
    Header finalized = blocks.finalized();
    if (!isOnDisk(finalized)) {
      throw database.corrupt("the state of the finalized block " + finalized + " is missing");
    }
    rows.deleteUnnamedFiles();
    events.deleteUnfinished();
    LoadRecord load = LoadRecord.read(database);
    if (load != null && load.adopted().equals(finalized.hash())) {
      restartAt(finalized, load);
    }
    long topRow = records.topRow(finalized.id());
    live.put(finalized.hash(), Layer.stored(finalized, topRow));
    for (BlockId block : records.unsettled()) {
      Header header = blocks.header(block.hash());
      if (blocks.isFinalized(block)) {
        records.keep(block);
      } else if (header != null && blocks.isWhole(block) && live.containsKey(header.parentHash())) {
        live.put(block.hash(), Layer.stored(header, records.topRow(block)));
      } else {
        records.discard(block);
      }
    }
    history.advanceTo(finalized.number());
  }

  /** Whether {@link #recover} would find this block's state, if the block were F. */
  public boolean isOnDisk(Header header) {
    LoadRecord load = LoadRecord.read(database);
    return records.topRow(header.id()) >= 0
        || (load != null && load.adopted().equals(header.hash()));
  }

  /** Drops every state above F, unless this same program made them. */
  public synchronized void keepOnlyIfMadeBy(byte[] program) {
    if (Arrays.equals(
        program, database.get(RocksDatabase.Table.RECORDS, DatabaseKeys.of(MADE_BY)))) {
      return;
    }
    awaitIdle();
    live.keySet().retainAll(Set.of(blocks.finalized().hash()));
    records.unsettled().forEach(records::discard);
    database.writeDurably(
        batch -> batch.put(RocksDatabase.Table.RECORDS, DatabaseKeys.of(MADE_BY), program));
  }

  public boolean has(Hash hash) {
    return find(hash) != null;
  }

  public State state(Hash hash) {
    Layer layer = find(hash);
    if (layer != null) {
      return rows.state(layer.topRow, layer.header.stateRoot(), () -> whyMissing(hash));
    }
    Header header = blocks.header(hash);
    boolean pruned = header != null && blocks.isFinalized(header.id());
    throw pruned ? new PrunedState(hash) : new UnknownState(hash);
  }

  private @Nullable Layer find(Hash hash) {
    Layer layer = live.get(hash);
    if (layer != null) {
      return layer;
    }
    Header header = blocks.header(hash);
    if (header == null || !blocks.isFinalized(header.id())) {
      return null;
    }
    long topRow = records.topRow(header.id());
    return topRow < 0 || header.number() < history.oldest() ? null : Layer.stored(header, topRow);
  }

  private RuntimeException whyMissing(Hash hash) {
    return has(hash)
        ? database.corrupt("part of the state of block " + hash + " is missing")
        : new PrunedState(hash);
  }

  @Override
  public long oldest() {
    return history.oldest();
  }

  @Override
  public long durableOldest() {
    long written = history.writtenOldest();
    // The layers of those blocks may still be waiting to be marked as final.
    writer.await(writer.submit(() -> {}));
    database.sync();
    return written;
  }

  @Override
  public Optional<StakeRules> stakeRules() {
    try {
      return StakeRules.of(state(blocks.finalized().hash()).get(StakeRules.KEY));
    } catch (StateGone overtaken) {
      return Optional.empty();
    }
  }

  public synchronized boolean put(Header header, State state) {
    Layer parent = live.get(header.parentHash());
    if (live.containsKey(header.hash())) {
      return true;
    }
    if (parent == null || !blocks.isWhole(header.id())) {
      return false;
    }
    RowState.Origin origin = state instanceof RowState made ? made.origin() : null;
    if (origin == null
        || origin.parentTopRow() != parent.topRow
        || !state.root().equals(header.stateRoot())) {
      throw new IllegalArgumentException(
          "the state for " + header + " is not one update of its parent's, giving its root");
    }
    // Two blocks with one root, such as an equivocation, must not own the same rows.
    if (origin.stored().getAndSet(true)) {
      throw new IllegalArgumentException("the state for " + header + " belongs to another block");
    }
    long topRow = ((RowState) state).topRow();
    NewRows added = origin.added();
    rows.stage(added);
    Supplier<Consumer<RocksDatabase.Batch>> prepared = filers.supply(() -> rows.prepare(added));
    AtomicLong write = new AtomicLong();
    CompletableFuture<Void> written =
        writer.submit(
            weightOf(added), () -> write.set(write(header.id(), topRow, added, prepared)));
    live.put(header.hash(), new Layer(header, topRow, written, write));
    return true;
  }

  private int weightOf(NewRows added) {
    long share = Math.ceilDiv(added.bytes() * MAX_SMALL_UNWRITTEN, rows.options().bufferBytes());
    return Math.clamp(share, 1, MAX_SMALL_UNWRITTEN / MAX_UNWRITTEN);
  }

  private long write(
      BlockId block, long topRow, NewRows added, Supplier<Consumer<RocksDatabase.Batch>> prepared) {
    rows.cache(added);
    records.add(block, topRow, added, prepared.get());
    rows.unstage(added);
    return syncs.follow();
  }

  /** Makes this block's state durable, and gives the blocks above F up to it, ascending. */
  public List<Header> makeDurable(Hash hash) {
    Layer target = live.get(hash);
    if (target == null) {
      throw new UnknownState(hash);
    }
    List<Header> path = new ArrayList<>();
    long finalizedNumber = blocks.finalized().number();
    for (Layer layer = target;
        layer != null && layer.header.number() > finalizedNumber;
        layer = live.get(layer.header.parentHash())) {
      path.add(layer.header);
    }
    writer.await(target.written);
    syncs.await(target.write.get());
    return path.reversed();
  }

  /** These blocks are durably final: the forks that left their chain die. */
  public synchronized void settle(List<Header> path) {
    Header finalized = path.getLast();
    Set<Hash> surviving = new HashSet<>(List.of(finalized.hash()));
    List<BlockId> dead = new ArrayList<>();
    List<Header> ascending =
        live.values().stream()
            .map(Layer::header)
            .sorted(Comparator.comparingLong(Header::number))
            .toList();
    Set<Hash> chain = new HashSet<>(List.of(path.getFirst().parentHash()));
    path.forEach(header -> chain.add(header.hash()));
    for (Header header : ascending) {
      if (header.equals(finalized) || surviving.contains(header.parentHash())) {
        surviving.add(header.hash());
      } else if (!chain.contains(header.hash())) {
        dead.add(header.id());
      }
    }
    live.keySet().retainAll(surviving);
    writer.submit(() -> {
      path.forEach(header -> records.keep(header.id()));
      dead.forEach(records::discard);
    });
    rows.sweepIfDue();
    history.advanceTo(finalized.number());
  }

  /** F10: these blocks above F have been dropped, with all their descendants. */
  public synchronized void forget(List<BlockId> dropped) {
    List<BlockId> held = new ArrayList<>();
    for (BlockId block : dropped) {
      if (live.remove(block.hash()) != null) {
        held.add(block);
      }
    }
    if (!held.isEmpty()) {
      writer.submit(() -> held.forEach(records::discard));
      rows.sweepIfDue();
    }
  }

  /** Durably notes that a loaded state is this block's, before the chain says that it is F. */
  public void propose(Header header, LoadRecord load) {
    database.writeDurably(load.adoptedBy(header.hash())::write);
  }

  /** Moves to a loaded state. A crash leaves the old F, or the new one for {@link #recover}. */
  public synchronized void join(Header header, LoadRecord load, Runnable makeFinal) {
    awaitIdle();
    propose(header, load);
    makeFinal.run();
    restartAt(header, load);
  }

  /** F is now a block with no stored parent, so all rows but the loaded ones go. */
  private void restartAt(Header header, LoadRecord load) {
    rows.skipSerialsTo(load.nextSerial());
    live.put(header.hash(), Layer.stored(header, load.topRow()));
    live.keySet().retainAll(Set.of(header.hash()));
    rows.deleteSerials(
        0,
        load.firstSerial(),
        batch -> {
          history.restartAt(batch, header.number());
          records.restartAt(batch, header.id(), load.topRow());
          rows.delete(batch, load.replaced());
          rows.putNextSerial(batch);
          LoadRecord.erase(batch);
        });
  }

  public void awaitIdle() {
    writer.awaitAll();
    history.awaitIdle();
    rows.awaitIdle();
  }

  @Override
  public void close() {
    writer.close();
    filers.close();
    syncs.close();
    history.close();
  }
}
