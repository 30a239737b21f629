package kestrel.store.blocks;

import static kestrel.store.disk.RocksDatabase.Table.BULK;
import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Justification;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.Unexecuted;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import kestrel.trie.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * Headers, bodies and justifications: the finalized chain, and whatever it was given above F, valid
 * or not. What {@link #put} writes is durable after the next finalizing.
 */
public final class BlockStore {
  /** F11: a peer that is far behind can finalize, and so prune, once in this many blocks. */
  public static final int JUSTIFIED_SPAN = 128;

  /** A header, its index, and its share of the justifications of a set of 600. */
  private static final int BYTES_BESIDE_BODY = 1024;

  private static final char BODY = 'b';
  private static final char CHANGE_BY_NUMBER = 'c';
  private static final char FINALIZED = 'f';
  private static final char HEADER = 'h';
  private static final char JUSTIFICATION = 'j';
  private static final char SKIPPED_FROM = 'K';
  private static final char SKIPPED_TO = 'k';
  private static final char HASH_BY_NUMBER = 'n';
  private static final char OLDEST = 'o';
  private static final char CHANGE_BY_SET = 's';

  /** The block of a join below which blocks have since been filled in, down to the oldest. */
  private static final char FILLED_JOIN = '0';

  /** Filled blocks have their justifications up to this one, which is noted with its set's id. */
  private static final char PROVED = '+';

  /** Marks a block above F, and says whether its body is held. */
  private static final char UNFINALIZED = 'u';

  private record Tip(Header header, long setId) {}

  private final RocksDatabase database;
  private final long historyBlocks;
  private final Map<Hash, Block> unwritten = new ConcurrentHashMap<>();
  private volatile @Nullable Tip tip;
  private volatile @Nullable ChainParams params;

  /** Moves before any block goes, so a reader that misses one can tell why. */
  private volatile long forgottenBelow;

  private volatile long filledJoin;
  private volatile Consumer<Header> beforeShown = _ -> {};

  public BlockStore(RocksDatabase database, long historyBlocks) {
    this.database = database;
    this.historyBlocks = historyBlocks;
    this.forgottenBelow = database.number(OLDEST, 0);
    this.filledJoin = database.number(FILLED_JOIN, 0);
    this.tip =
        database.read(
            RECORDS, DatabaseKeys.of(FINALIZED), in -> new Tip(Header.read(in), in.u64()));
  }

  /** Does nothing for a block that is already here, or is not above F. */
  public synchronized void put(Header header) {
    if (header.number() > finalized().number() && mark(header.id()) == null) {
      database.write(batch -> putUnfinalized(batch, header, false));
    }
  }

  /** The body must be the header's (E6). Does nothing if it is here, or the block not above F. */
  public synchronized void put(Block block) {
    Header header = block.header();
    if (header.number() > finalized().number() && !isWritten(header.id())) {
      database.write(batch -> {
        putUnfinalized(batch, header, true);
        batch.put(BULK, DatabaseKeys.of(BODY, header.id()), block.body().encode());
      });
    }
  }

  /**
   * Makes the block findable at once, whatever holds up the database, and gives the {@link #put}
   * that is still to be done.
   */
  @SuppressWarnings("ReferenceEquality") // Two copies of a block are equal.
  public Runnable putLater(Block block) {
    unwritten.put(block.hash(), block);
    return () -> {
      put(block);
      // It may have been dropped and put again since, and that copy must stay until its own write.
      unwritten.computeIfPresent(block.hash(), (_, held) -> held == block ? null : held);
    };
  }

  /** Writes each block that waits for that. */
  public void catchUp() {
    unwritten.values().forEach(this::put);
  }

  /** F10: deletes those of these that are above F. Their states must have gone first. */
  public synchronized void remove(List<BlockId> blocks) {
    List<BlockId> held = blocks.stream().filter(block -> mark(block) != null).toList();
    database.write(batch -> held.forEach(block -> delete(batch, block)));
  }

  private static void putUnfinalized(Batch batch, Header header, boolean whole) {
    batch.put(RECORDS, DatabaseKeys.of(HEADER, header.hash()), header.encode());
    batch.put(
        RECORDS,
        DatabaseKeys.of(UNFINALIZED, header.id()),
        new ScaleWriter(1).bool(whole).toBytes());
  }

  /** N11: what a node keeps is counted in U of blocks, so that short slots do not shorten it. */
  public long blocksIn(long units) {
    return params().slotsIn(Math.min(units, Integer.MAX_VALUE / 2));
  }

  long blocksAnHour() {
    return Math.ceilDiv(Duration.ofHours(1).toMillis(), params().slotMillis());
  }

  private ChainParams params() {
    if (params == null) {
      params = finalizedHeader(0).params();
    }
    return params;
  }

  public @Nullable Header header(Hash hash) {
    return unwritten.get(hash) instanceof Block held
        ? held.header()
        : database.read(RECORDS, DatabaseKeys.of(HEADER, hash), Header::read);
  }

  public @Nullable Block block(Hash hash) {
    if (unwritten.get(hash) instanceof Block held) {
      return held;
    }
    Header header = header(hash);
    if (header == null || (header.number() > 0 && header.number() < forgottenBelow)) {
      return null;
    }
    boolean wasFinal = header.number() <= finalized().number();
    Body body =
        header.number() == 0
            ? Body.EMPTY
            : database.read(BULK, DatabaseKeys.of(BODY, header.id()), Body::read);
    if (body == null && wasFinal && isFinalized(header.id()) && header.number() >= oldest()) {
      throw database.corrupt("the body of the finalized block " + header + " is missing");
    }
    return body == null ? null : new Block(header, body);
  }

  /** Kept with the header for a change block and the first in a span (F11), else with the state. */
  public @Nullable Justification justification(Hash hash) {
    return database.read(RECORDS, DatabaseKeys.of(JUSTIFICATION, hash), Justification::read);
  }

  /** Null above F, and for a block that this node has forgotten, or skipped when it joined. */
  public @Nullable Hash finalizedHash(long number) {
    return database.read(RECORDS, DatabaseKeys.of(HASH_BY_NUMBER, number), ScaleReader::hash);
  }

  /** The number of the block at which this node last joined (N11), or 0. */
  public long joinedAt() {
    Long number = database.read(RECORDS, DatabaseKeys.of(SKIPPED_TO), ScaleReader::u64);
    return number == null ? 0 : number;
  }

  /** Every finalized block from this number on is here, whole. */
  public long oldest() {
    long joinedAt = joinedAt();
    return joinedAt == filledJoin ? forgottenBelow : Math.max(forgottenBelow, joinedAt + 1);
  }

  /** The hash of the block just below the oldest, or null if there is none to be had. */
  public @Nullable Hash nextToFill() {
    long oldest = oldest();
    if (oldest <= 1) {
      return null;
    }
    return oldest > finalized().number()
        ? finalizedHash(oldest - 1)
        : finalizedHeader(oldest).parentHash();
  }

  /**
   * Durably takes these descending blocks for as long as each is the {@link #nextToFill}, whole,
   * and says how many. Only for an archive, which forgets nothing meanwhile, and for one thread.
   */
  public int fill(List<Block> descending) {
    List<Block> linked = new ArrayList<>();
    Hash next = nextToFill();
    for (Block block : descending) {
      if (!block.hash().equals(next) || !block.bodyMatches()) {
        break;
      }
      linked.add(block);
      next = block.header().parentHash();
    }
    if (linked.isEmpty()) {
      return 0;
    }
    long lowest = linked.getLast().header().number();
    long oldest = lowest <= 1 ? 0 : lowest;
    long joinedAt = joinedAt();
    database.writeDurably(batch -> {
      for (Block block : linked) {
        Header header = block.header();
        batch.put(RECORDS, DatabaseKeys.of(HEADER, header.hash()), header.encode());
        batch.put(
            RECORDS, DatabaseKeys.of(HASH_BY_NUMBER, header.number()), header.hash().toBytes());
        batch.put(BULK, DatabaseKeys.of(BODY, header.id()), block.body().encode());
      }
      batch.putNumber(OLDEST, oldest);
      batch.putNumber(FILLED_JOIN, joinedAt);
      batch.delete(RECORDS, DatabaseKeys.of(PROVED));
    });
    forgottenBelow = oldest;
    filledJoin = joinedAt;
    return linked.size();
  }

  /** How far {@link #prove} has come, from genesis up. */
  public Checkpoint proved() {
    Checkpoint noted = database.read(RECORDS, DatabaseKeys.of(PROVED), Checkpoint::read);
    return noted != null ? noted : Checkpoint.genesis(finalizedHeader(0));
  }

  /**
   * Keeps a filled block's justification, if one is given. No other is needed up to the checkpoint.
   */
  public void prove(@Nullable FinalHeader filled, Checkpoint reached) {
    database.write(batch -> {
      if (filled != null) {
        putFinal(batch, filled);
      }
      batch.put(RECORDS, DatabaseKeys.of(PROVED), reached.encode());
    });
  }

  /** For a block that must be here. */
  public Header finalizedHeader(long number) {
    if (finalizedHash(number) instanceof Hash hash && header(hash) instanceof Header header) {
      return header;
    }
    throw database.corrupt("the header of the finalized block #" + number + " is missing");
  }

  /** About how much disk a kept block takes, on average. */
  long bytesPerBlock() {
    long from = oldest();
    long until = finalized().number() + 1;
    long bodies =
        from < until
            ? database.bytesIn(BULK, DatabaseKeys.of(BODY, from), DatabaseKeys.of(BODY, until))
            : 0;
    return BYTES_BESIDE_BODY + bodies / Math.max(1, until - from);
  }

  long forgottenBelow() {
    return forgottenBelow;
  }

  public Optional<Unexecuted> unexecuted() {
    long last = joinedAt();
    return last == 0
        ? Optional.empty()
        : Optional.of(new Unexecuted(database.number(SKIPPED_FROM, 1), last));
  }

  public boolean isFinalized(BlockId block) {
    return block.hash().equals(finalizedHash(block.number()));
  }

  /** F1: the id of the current set. */
  public long setId() {
    return tip().setId;
  }

  /** The finalized change block that ended this set, by announcing the next. */
  public @Nullable Header endOfSet(long setId) {
    Hash hash =
        database.read(RECORDS, DatabaseKeys.of(CHANGE_BY_SET, setId + 1), ScaleReader::hash);
    return hash == null ? null : header(hash);
  }

  public FinalityProof finalityProof() {
    Header change = endOfSet(setId() - 1);
    return new FinalityProof(
        change == null ? null : justification(change.hash()), justification(finalized().hash()));
  }

  public Header finalized() {
    return tip().header;
  }

  public boolean isCreated() {
    return tip != null;
  }

  private Tip tip() {
    Tip current = tip;
    if (current == null) {
      throw new IllegalStateException("the chain has no genesis yet");
    }
    return current;
  }

  /** Whether the block is above F and its body is here. */
  public boolean isWhole(BlockId block) {
    return unwritten.containsKey(block.hash())
        ? block.number() > finalized().number()
        : isWritten(block);
  }

  private boolean isWritten(BlockId block) {
    return Boolean.TRUE.equals(mark(block));
  }

  private @Nullable Boolean mark(BlockId block) {
    return database.read(RECORDS, DatabaseKeys.of(UNFINALIZED, block), ScaleReader::bool);
  }

  /** In ascending order of number, then of hash. */
  public synchronized List<Header> unfinalized() {
    List<Header> headers = new ArrayList<>();
    for (BlockId block : unfinalizedUpTo(Long.MAX_VALUE - 1)) {
      Header header = header(block.hash());
      if (header == null) {
        throw database.corrupt("the header of " + block + " is missing");
      }
      headers.add(header);
    }
    return headers;
  }

  private List<BlockId> unfinalizedUpTo(long number) {
    long from = isCreated() ? finalized().number() + 1 : 0;
    return database
        .scan(DatabaseKeys.of(UNFINALIZED, from), DatabaseKeys.of(UNFINALIZED, number + 1))
        .stream()
        .map(KeyValue::key)
        .map(DatabaseKeys::blockOf)
        .toList();
  }

  /** The set announced by the last change block at or below this finalized one. */
  public ValidatorSet setAfterFinalized(long number) {
    return database
        .floor(DatabaseKeys.of(CHANGE_BY_NUMBER, number))
        .map(hash -> header(Hash.fromBytes(hash)))
        .map(Header::announcement)
        .orElseThrow(() -> database.corrupt("no change block is at or below block " + number));
  }

  /**
   * The listener hears of each new F once it is durable, and before {@link #finalized} gives it.
   */
  public void beforeShowingFinality(Consumer<Header> listener) {
    beforeShown = listener;
  }

  /** In one durable write, the last of these ascending blocks becomes F, and their rivals go. */
  public void finalizeAll(List<FinalHeader> chain) {
    moveTo(chain, false);
  }

  /** The same, for blocks that have others between them. */
  public void skipTo(List<FinalHeader> proven) {
    moveTo(proven, true);
  }

  private synchronized void moveTo(List<FinalHeader> chain, boolean skips) {
    for (FinalHeader each : chain) {
      if (unwritten.get(each.header().hash()) instanceof Block held) {
        put(held);
      }
    }
    FinalHeader last = chain.getLast();
    Set<Hash> kept = new HashSet<>();
    chain.forEach(block -> kept.add(block.header().hash()));
    List<BlockId> passed = unfinalizedUpTo(last.header().number());
    database.writeDurably(batch -> {
      for (BlockId block : passed) {
        if (kept.contains(block.hash())) {
          batch.delete(RECORDS, DatabaseKeys.of(UNFINALIZED, block));
        } else {
          delete(batch, block);
        }
      }
      chain.forEach(block -> putFinal(batch, block));
      byte[] record = new ScaleWriter().put(last.header()).u64(last.setId()).toBytes();
      batch.put(RECORDS, DatabaseKeys.of(FINALIZED), record);
      if (skips) {
        batch.putNumber(
            SKIPPED_FROM, unexecuted().map(Unexecuted::first).orElse(finalized().number() + 1));
        batch.put(
            RECORDS,
            DatabaseKeys.of(SKIPPED_TO),
            new ScaleWriter().u64(last.header().number()).toBytes());
      }
    });
    beforeShown.accept(last.header());
    tip = new Tip(last.header(), last.setId());
  }

  private void putFinal(Batch batch, FinalHeader block) {
    Header header = block.header();
    byte[] hash = header.hash().toBytes();
    batch.put(RECORDS, DatabaseKeys.of(HEADER, header.hash()), header.encode());
    batch.put(RECORDS, DatabaseKeys.of(HASH_BY_NUMBER, header.number()), hash);
    if (header.announcement() != null) {
      batch.put(RECORDS, DatabaseKeys.of(CHANGE_BY_NUMBER, header.number()), hash);
      batch.put(RECORDS, DatabaseKeys.of(CHANGE_BY_SET, block.setId()), hash);
    }
    Justification justification = block.justification();
    if (justification != null) {
      batch.put(RECORDS, DatabaseKeys.of(JUSTIFICATION, header.hash()), justification.encode());
    }
    if (header.number() > historyBlocks && header.number() > blocksIn(historyBlocks)) {
      pruneJustification(batch, header.number() - blocksIn(historyBlocks) - 1);
    }
  }

  private void pruneJustification(Batch batch, long number) {
    Hash hash = finalizedHash(number);
    if (hash != null
        && !isChange(number)
        && LongStream.range(number - number % JUSTIFIED_SPAN, number).anyMatch(this::isJustified)) {
      batch.delete(RECORDS, DatabaseKeys.of(JUSTIFICATION, hash));
    }
  }

  private boolean isChange(long number) {
    return database.get(RECORDS, DatabaseKeys.of(CHANGE_BY_NUMBER, number)) != null;
  }

  /** N11: durably forgets the blocks below this one, but for what proves the change blocks. */
  void forgetBelow(long number) {
    List<KeyValue> hashes =
        database.scan(
            DatabaseKeys.of(HASH_BY_NUMBER, forgottenBelow),
            DatabaseKeys.of(HASH_BY_NUMBER, number));
    forgottenBelow = number;
    database.writeDurably(batch -> {
      for (KeyValue record : hashes) {
        BlockId block =
            new BlockId(Hash.fromBytes(record.value()), DatabaseKeys.numberIn(record.key()));
        if (block.number() > 0 && !isChange(block.number())) {
          forget(batch, block);
        }
      }
      batch.putNumber(OLDEST, number);
    });
    // Bodies go a file at a time. A deletion among the new ones would have all rewritten, and
    // often.
    database.reclaim(BULK, DatabaseKeys.of(BODY, 0), DatabaseKeys.of(BODY, number));
  }

  /**
   * F11: forgets each change block whose set can no longer be punished, and authored none of the
   * blocks that are kept. Genesis stays.
   */
  void forgetUnlockedSets(StakeRules rules) {
    List<KeyValue> changes =
        database.scan(DatabaseKeys.of(CHANGE_BY_SET), DatabaseKeys.after(CHANGE_BY_SET));
    for (int i = 0; i + 1 < changes.size(); i++) {
      KeyValue change = changes.get(i);
      Header end = changeBlock(changes.get(i + 1));
      if (end.number() >= forgottenBelow || rules.lockEnd(end.slot()) >= finalized().slot()) {
        return;
      }
      BlockId start = changeBlock(change).id();
      if (start.number() > 0) {
        database.write(batch -> {
          forget(batch, start);
          batch.delete(RECORDS, DatabaseKeys.of(CHANGE_BY_NUMBER, start.number()));
          batch.delete(RECORDS, change.key());
        });
      }
    }
  }

  private Header changeBlock(KeyValue record) {
    Header header = header(Hash.fromBytes(record.value()));
    if (header == null) {
      throw database.corrupt("the header of a change block is missing");
    }
    return header;
  }

  private static void forget(Batch batch, BlockId block) {
    batch.delete(RECORDS, DatabaseKeys.of(HASH_BY_NUMBER, block.number()));
    batch.delete(RECORDS, DatabaseKeys.of(HEADER, block.hash()));
    batch.delete(RECORDS, DatabaseKeys.of(JUSTIFICATION, block.hash()));
  }

  private boolean isJustified(long number) {
    Hash hash = finalizedHash(number);
    return hash != null && database.get(RECORDS, DatabaseKeys.of(JUSTIFICATION, hash)) != null;
  }

  private static void delete(Batch batch, BlockId block) {
    batch.delete(RECORDS, DatabaseKeys.of(UNFINALIZED, block));
    batch.delete(RECORDS, DatabaseKeys.of(HEADER, block.hash()));
    batch.delete(BULK, DatabaseKeys.of(BODY, block));
  }
}
