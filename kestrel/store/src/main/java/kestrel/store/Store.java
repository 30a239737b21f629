package kestrel.store;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.files.FreeSpace;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.store.api.FailedRead;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoreOptions.Purpose;
import kestrel.store.api.StoreRefused;
import kestrel.store.api.StoreStats;
import kestrel.store.api.StoredBlock;
import kestrel.store.api.StoredEvents;
import kestrel.store.api.TransactionSearch;
import kestrel.store.api.UnknownState;
import kestrel.store.blocks.BlockStore;
import kestrel.store.blocks.BlockUpkeep;
import kestrel.store.blocks.FreeBytes;
import kestrel.store.blocks.Retention;
import kestrel.store.disk.DivergenceFile;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.StoreFolder;
import kestrel.store.rows.RowStore;
import kestrel.store.state.LoadRecord;
import kestrel.store.state.StateStore;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/**
 * One chain's blocks and states, in a folder of their own. Any thread may call any method. Opening
 * throws {@link StoreRefused} for a folder or file that will not do; a failing or corrupt disk is a
 * {@link LocalFault} anywhere.
 */
public final class Store implements AutoCloseable {
  private static final int REMEMBERED_AUTHOR_SETS = 4096;

  private final RocksDatabase chain;
  private final RocksDatabase stateDatabase;
  private final BlockStore blocks;
  private final RowStore rows;
  private final StateStore states;
  private final BlockUpkeep upkeep;
  private final Header genesis;
  private final DivergenceFile divergence;

  /** Held while F moves. Imports and reads do not wait for it. */
  private final Object finalizing = new Object();

  private final Map<Hash, ValidatorSet> authors =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Hash, ValidatorSet> eldest) {
              return size() > REMEMBERED_AUTHOR_SETS;
            }
          });

  /** What has been opened, so that a failure half way closes it again. */
  private final List<Runnable> closers = new ArrayList<>();

  private Store(StoreFolder folder, StoreOptions options, Consumer<Store> ifStateless) {
    this(folder, options, new FreeSpace(folder.chain())::bytes, ifStateless);
  }

  private Store(
      StoreFolder folder, StoreOptions options, FreeBytes freeBytes, Consumer<Store> ifStateless) {
    folder.markAsStore();
    try {
      chain = new RocksDatabase(folder.chain(), options.withDirectReads(false));
      closers.add(chain::close);
      divergence = new DivergenceFile(folder.divergence());
      divergence.migrateFrom(chain);
      blocks = new BlockStore(chain, options.historyBlocks());
      if (!blocks.isCreated()) {
        if (options.purpose() == Purpose.LOOK) {
          throw new StoreRefused(
              folder.path()
                  + " holds no block. Its first start was cut short, or it has gone back by losing its log.");
        }
        StoreFolder.deleteTree(folder.state());
      }
      keepHistory(folder, options);
      stateDatabase = new RocksDatabase(folder.state(), options);
      closers.add(stateDatabase::close);
      rows = new RowStore(stateDatabase, folder.rows(), options);
      closers.add(rows::close);
      states = new StateStore(stateDatabase, rows, blocks, folder);
      closers.add(states::close);
      upkeep = new BlockUpkeep(chain, blocks, states, options, freeBytes);
      closers.add(upkeep::close);
      if (isStateless()) {
        folder.markAsStore();
        rows.deleteUnnamedFiles();
        ifStateless.accept(this);
      }
      if (!isStateless()) {
        states.recover();
      }
      genesis = requireNonNull(blocks.header(requireNonNull(blocks.finalizedHash(0))));
    } catch (RuntimeException | Error e) {
      close();
      throw e;
    }
  }

  private void keepHistory(StoreFolder folder, StoreOptions options) {
    Retention asked = Retention.of(options);
    if (options.purpose() == Purpose.RUN && blocks.isCreated() && finalized().number() > 0) {
      asked.refuseIfLessThanIn(chain, folder.path());
    }
    if (options.purpose() != Purpose.LOOK) {
      folder.raiseFormat();
      asked.noteIn(chain);
    }
  }

  /**
   * Opens the file's chain, loading the file if the folder is new. Of X10's checks, the one left to
   * the caller is that {@code :code} is a valid program.
   */
  public static Store open(Path folder, Path genesisFile, StoreOptions options) {
    Header expected = GenesisFile.header(genesisFile);
    Store store = open(folder, options, loader -> GenesisFile.read(genesisFile, loader::add));
    return ifOf(expected, store, folder, genesisFile);
  }

  /**
   * Opens the file's chain in order to {@link #join} it, reading only the file's header. Until the
   * join ends, a new folder's store has no state at all.
   */
  public static Store openToJoin(Path folder, Path genesisFile, StoreOptions options) {
    Header expected = GenesisFile.header(genesisFile);
    Store store =
        new Store(new StoreFolder(folder), options, opened -> opened.beginChain(expected));
    return ifOf(expected, store, folder, genesisFile);
  }

  /** Opens the file's chain only to read it, so nothing is loaded, pruned or given up. */
  public static Store openToLook(Path folder, Path genesisFile) {
    if (!exists(folder)) {
      throw new StoreRefused("there is no database in " + folder);
    }
    Header expected = GenesisFile.header(genesisFile);
    Store store =
        new Store(
            new StoreFolder(folder),
            StoreOptions.defaults()
                .withHistoryBlocks(StoreOptions.ARCHIVE)
                .withPurpose(Purpose.LOOK),
            _ -> {
              throw new StoreRefused(
                  folder + " holds no state yet. Finish its kestrel join or kestrel init first.");
            });
    return ifOf(expected, store, folder, genesisFile);
  }

  /** Whether a store, or a part of one, has been made in this folder. */
  public static boolean exists(Path folder) {
    StoreFolder parts = new StoreFolder(folder);
    return RocksDatabase.exists(parts.chain()) || RocksDatabase.exists(parts.state());
  }

  private static Store ifOf(Header expected, Store store, Path folder, Path genesisFile) {
    if (!store.genesis.equals(expected)) {
      store.close();
      throw new StoreRefused(
          "%s holds the chain with genesis %s, but %s is of %s. Choose another folder."
              .formatted(folder, store.genesis.hash(), genesisFile, expected.hash()));
    }
    return store;
  }

  /**
   * Opens whatever chain is there. If none is, {@code firstState} loads one and gives its header.
   */
  public static Store open(
      Path folder, StoreOptions options, Function<StateLoader, Header> firstState) {
    return new Store(
        new StoreFolder(folder), options, store -> store.loadGenesis(folder, firstState));
  }

  /** Opens a folder that holds a chain, as if its disk had so much left. */
  static Store reopen(Path folder, StoreOptions options, FreeBytes freeBytes) {
    return new Store(new StoreFolder(folder), options, freeBytes, _ -> {});
  }

  /** Deletes a closed store's files, and nothing else in the folder. */
  public static void delete(Path folder) {
    new StoreFolder(folder).delete();
  }

  private boolean isStateless() {
    return !blocks.isCreated() || (finalized().number() == 0 && !states.isOnDisk(finalized()));
  }

  private void loadGenesis(Path folder, Function<StateLoader, Header> firstState) {
    LoadRecord unfinished = LoadRecord.read(stateDatabase);
    if (unfinished != null && unfinished.progress().length > 0) {
      throw new StoreRefused(
          "%s holds part of a join. Run kestrel join again, or delete it to sync from genesis."
              .formatted(folder));
    }
    try (StateLoader loader = loader(false)) {
      Header header = firstState.apply(loader);
      Hash root = loader.state().root();
      if (!root.equals(header.stateRoot())) {
        throw new StoreRefused(
            "the genesis pairs give the root %s, but the header says %s"
                .formatted(root, header.stateRoot()));
      }
      states.propose(header, loader.finish());
      beginChain(header);
    }
  }

  private void beginChain(Header first) {
    if (!blocks.isCreated()) {
      long setId = Position.first(first.hash()).setId();
      blocks.finalizeAll(List.of(new FinalHeader(first, null, setId)));
    }
  }

  public Header genesis() {
    return genesis;
  }

  /** What opening found that the operator should hear of. */
  public List<String> warnings() {
    return Stream.concat(chain.loss().stream(), stateDatabase.loss().stream()).toList();
  }

  /** F. It is durable, and never goes back. */
  public Header finalized() {
    return blocks.finalized();
  }

  public BlockStore blocks() {
    return blocks;
  }

  /** However far finality leaps, blocks are kept from the number that this gives. */
  public void spareBlocksFrom(LongSupplier number) {
    upkeep.spareFrom(number);
  }

  /** Looks in the finalized blocks that are kept. Finding nothing costs more with more history. */
  public TransactionSearch findTransaction(Hash hash) {
    return upkeep.find(hash);
  }

  /** Looks in as many as it can at a cost that does not grow, for what every refusal asks. */
  public TransactionSearch findRecentTransaction(Hash hash) {
    return upkeep.findLately(hash);
  }

  /** The indexes ask this for their blocks, which spares them decoding and hashing each again. */
  public void indexThrough(Function<Hash, @Nullable Block> cache) {
    upkeep.indexThrough(cache);
  }

  /** The function gives each transaction's key for {@link #findNonce}, or null if it has none. */
  public void indexNoncesWith(Function<Block, List<@Nullable Hash>> keysOf) {
    upkeep.indexNoncesWith(keysOf);
  }

  public TransactionSearch findNonce(Hash key) {
    return upkeep.findNonce(key);
  }

  /** Whether an index that begins at this block has older ones still to read. */
  public boolean willIndexBelow(long number) {
    return upkeep.willIndexBelow(number);
  }

  /** Every stored block above F, parents before children. */
  public List<StoredBlock> unfinalized() {
    return blocks.unfinalized().stream()
        .map(
            header -> new StoredBlock(header, blocks.isWhole(header.id()), hasState(header.hash())))
        .toList();
  }

  /**
   * D1: if another program ran here last, forgets which blocks above F it found valid. Call it
   * before importing anything.
   */
  public void forgetVerdictsUnlessBy(byte[] program) {
    states.keepOnlyIfMadeBy(program);
  }

  /** C4's "known": finalized and not pruned, or valid and descended from F. */
  public boolean hasState(Hash block) {
    return states.has(block);
  }

  /**
   * The state after a block. It needs no closing. If it is pruned while held, each read either
   * still gives the right answer or throws {@link kestrel.store.api.PrunedState}.
   *
   * @throws PrunedState if the block is finalized, but older than the history kept
   * @throws UnknownState for any other block that has none
   */
  public State state(Hash block) {
    return states.state(block);
  }

  /**
   * R6.1: those of a valid block above F, or of a finalized one that this node has executed, for as
   * long as it keeps the body. Any others are {@link FailedRead.Gone}.
   */
  public StoredEvents events(Header block) throws FailedRead {
    return states.events().read(block);
  }

  /** The listener hears of each failed read after which the store, or its reader, carries on. */
  public void tellFaultsTo(Consumer<LocalFault> listener) {
    states.events().tellFaultsTo(listener);
  }

  /** For a reader that carries on without what it could not read. */
  public void report(FailedRead failed) {
    states.events().report(failed);
  }

  /** The number of the oldest finalized block that has state. */
  public long oldestStateNumber() {
    return states.oldest();
  }

  /**
   * Keeps a valid block's state, which can be read at once and is written behind.
   *
   * @param state what {@code state(parent).apply(changes)} gave, used for no other block
   * @return false if the block is not whole in {@link #blocks}, or no longer descends from F
   */
  public boolean putState(Header header, State state) {
    return states.put(header, state);
  }

  /**
   * F11: when this returns, the block is F, and it, its state and its justification are durable.
   *
   * @throws UnknownState unless the block is F or a descendant with state
   */
  public void finalize(Hash block, @Nullable Justification justification) {
    synchronized (finalizing) {
      if (block.equals(finalized().hash())) {
        return;
      }
      List<Header> path = states.makeDurable(block);
      List<FinalHeader> newlyFinal = new ArrayList<>();
      long setId = blocks.setId();
      for (Header header : path) {
        setId += header.announcement() == null ? 0 : 1;
        newlyFinal.add(
            new FinalHeader(header, header.hash().equals(block) ? justification : null, setId));
      }
      blocks.finalizeAll(newlyFinal);
      states.settle(path);
      upkeep.follow();
    }
  }

  /** F10: deletes blocks above F with their states. The list must hold their descendants too. */
  public void forget(List<BlockId> dropped) {
    states.forget(dropped);
    blocks.remove(dropped);
  }

  /** A loader for joining (N11), resumed from its last checkpoint or empty. One at a time. */
  public StateLoader loader(boolean resume) {
    return new StateLoader(stateDatabase, rows, resume);
  }

  /**
   * N11: durably takes the last of these blocks as F, with the loader's state, and drops all other
   * states. The list ascends, and must include the last change block at or below its end.
   */
  public void join(StateLoader loader, List<FinalHeader> proven) {
    synchronized (finalizing) {
      Header target = proven.getLast().header();
      LoadRecord load = loader.finish();
      if (target.number() <= finalized().number() || !load.root().equals(target.stateRoot())) {
        throw new IllegalArgumentException(target + " is not above F with the loaded state's root");
      }
      upkeep.awaitIdle();
      states.join(target, load, () -> blocks.skipTo(proven));
    }
  }

  /**
   * B2: the set from which the authors of this block's children are drawn.
   *
   * @throws UnknownState unless stored headers lead from the block to a change block, or a final
   *     one
   */
  public ValidatorSet authorsAfter(Hash block) {
    ValidatorSet set = authors.get(block);
    for (Hash hash = block; set == null; ) {
      Header header = blocks.header(hash);
      if (header == null) {
        throw new UnknownState(block);
      }
      set = authors.get(header.parentHash());
      if (header.announcement() != null) {
        set = header.announcement();
      } else if (set == null && blocks.isFinalized(header.id())) {
        set = blocks.setAfterFinalized(header.number());
      }
      hash = header.parentHash();
    }
    authors.put(block, set);
    return set;
  }

  /** D3: durably saves the evidence of a divergence, after the blocks that it names. */
  public void saveDivergence(byte[] evidence) {
    blocks.catchUp();
    chain.sync();
    divergence.save(evidence);
  }

  public byte @Nullable [] divergence() {
    return divergence.read();
  }

  public void clearDivergence() {
    divergence.delete();
  }

  /** Reads all that is stored against its checksums, whether or not F needs it. */
  public void verifyFiles() {
    chain.verify();
    stateDatabase.verify();
    rows.verify();
    states.events().verify();
  }

  public boolean isSynced() {
    return rows.options().synced();
  }

  public StoreStats stats() {
    return rows.stats(chain.stallMicros() + stateDatabase.stallMicros());
  }

  /** Waits until nothing is being written or pruned behind. */
  public void awaitIdle() {
    states.awaitIdle();
    upkeep.awaitIdle();
  }

  /** Writes out what was behind, so that the next start finds every state again. */
  @Override
  public void close() {
    closers.reversed().forEach(Runnable::run);
  }
}
