package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import kestrel.protocol.Lineup;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/** The transactions that are pooled or have lately been seen, by short id, and who has each. */
public final class RecentTransactions {
  public static final class Entry {
    public final Transaction transaction;

    /** By {@link kestrel.engine.peers.Peer#seat}. */
    public final BitSet holders = new BitSet();

    public long sinceMillis;
    @Nullable PeerId source;

    /** Null unless it is pooled. */
    @Nullable Standing standing;

    /** The seats that it has been offered to. */
    final BitSet offered = new BitSet();

    /**
     * Whether it goes to every peer that wants its priority, and not only to those that want
     * offers.
     */
    boolean isForAll;

    /** Whether it has entered the trees at this node, and so goes up and across whole (N17.3). */
    boolean isRising;

    /** Whether the node had to ask for it, of a peer that is no first parent or child. */
    boolean isFromMesh;

    int repeats;

    /** Whether it has left the pool, or has come in a block. */
    boolean hasLeft;

    /** Whether it came by gossip, from a peer that does not rely on this node to pass it on. */
    boolean isAbroad;

    // Its places in the lists that hold it.
    Lineup.@Nullable Place<Standing> inStock;
    Lineup.@Nullable Place<Entry> inFresh;
    private Lineup.@Nullable Place<Entry> inAgeOrder;

    Entry(Transaction transaction) {
      this.transaction = transaction;
    }

    long priority() {
      return standing == null ? 0 : standing.priority();
    }

    long ahead() {
      return standing == null ? 0 : standing.ahead();
    }

    boolean isReady() {
      return standing != null && standing.isReady();
    }
  }

  /** Entries in order of age, the oldest forgotten when there are too many bytes. */
  private final class ByAge {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    final Lineup<Entry> entries = new Lineup<>();
    private final long maxBytes;
    private long bytes;

    ByAge(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    void add(Entry entry, long nowMillis) {
      entry.sinceMillis = nowMillis;
      entry.inAgeOrder = entries.add(entry);
      bytes += entry.transaction.encodedLength() + ENTRY_OVERHEAD_BYTES;
      while (bytes > maxBytes) {
        forget(requireNonNull(entries.oldest()));
      }
    }

    void remove(Entry entry) {
      entries.remove(requireNonNull(entry.inAgeOrder));
      bytes -= entry.transaction.encodedLength() + ENTRY_OVERHEAD_BYTES;
    }
  }

  final Stock stock = new Stock();
  final Leftovers leftovers = new Leftovers();

  private final Map<Long, Entry> byShortId = new HashMap<>();

  /** The pool holds the same objects, so these cost little of their own. */
  private final ByAge pooled = new ByAge(128 << 20);

  /** On the way to the pool, refused by it or gone from it: kept so as not to be fetched again. */
  private final ByAge others = new ByAge(8 << 20);

  public @Nullable Entry find(long shortId) {
    return byShortId.get(shortId);
  }

  /** Notes a transaction whose short id is not yet known. */
  Entry arrive(Transaction transaction, long nowMillis) {
    Entry entry = open(transaction);
    others.add(entry, nowMillis);
    return entry;
  }

  public Entry pool(RankedTransaction ranked, long nowMillis) {
    Entry entry = find(ranked.transaction().shortId());
    if (entry != null && !entry.transaction.equals(ranked.transaction())) {
      forget(entry);
      entry = null;
    }
    if (entry != null && entry.standing != null) {
      // It is to be offered after the lower nonces that it has waited for (N9).
      leftovers.change(entry, same -> stock.rank(same, ranked));
      return entry;
    }
    if (entry == null) {
      entry = open(ranked.transaction());
    } else {
      others.remove(entry);
    }
    entry.offered.clear();
    if (entry.hasLeft) {
      // It may be back from a block that lost, and those who had it may have let it go (N9).
      entry.holders.clear();
    }
    stock.rank(entry, ranked);
    leftovers.add(entry);
    pooled.add(entry, nowMillis);
    return entry;
  }

  /** One that came in a block is noted too, or the offers of slower peers would fetch it again. */
  public Entry unpool(Transaction transaction, long nowMillis) {
    Entry entry = find(transaction.shortId());
    if (entry == null) {
      entry = arrive(transaction, nowMillis);
    } else if (entry.standing != null) {
      unlist(entry);
      others.add(entry, nowMillis);
    }
    entry.hasLeft = true;
    return entry;
  }

  /** What the pool refused may pass later, so it must be forgotten before it is offered again. */
  void forgetUnpooledBefore(long millis) {
    while (others.entries.oldest() instanceof Entry oldest && oldest.sinceMillis < millis) {
      forget(oldest);
    }
  }

  public void vacate(int seat) {
    for (Entry entry : byShortId.values()) {
      entry.holders.clear(seat);
      entry.offered.clear(seat);
    }
  }

  private Entry open(Transaction transaction) {
    Entry entry = new Entry(transaction);
    byShortId.put(transaction.shortId(), entry);
    return entry;
  }

  private void forget(Entry entry) {
    unlist(entry);
    byShortId.remove(entry.transaction.shortId());
  }

  private void unlist(Entry entry) {
    if (entry.standing == null) {
      others.remove(entry);
    } else {
      pooled.remove(entry);
      leftovers.remove(entry);
      stock.remove(entry);
    }
  }
}
