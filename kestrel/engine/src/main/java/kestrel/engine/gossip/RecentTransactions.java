package kestrel.engine.gossip;

import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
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
    @Nullable RankedTransaction rank;

    /** The seats that it has been offered to. */
    final BitSet offered = new BitSet();

    /**
     * Whether it goes to every peer that wants its priority, and not only to those that want
     * offers.
     */
    boolean isForAll;

    int repeats;

    /** Whether it has left the pool, or has come in a block. */
    boolean hasLeft;

    /** Whether it came by gossip, from a peer that does not rely on this node to pass it on. */
    boolean isAbroad;

    Entry(Transaction transaction) {
      this.transaction = transaction;
    }

    long priority() {
      return rank == null ? 0 : rank.priority();
    }

    long ahead() {
      return rank == null ? 0 : rank.ahead();
    }

    void forget(int seat) {
      holders.clear(seat);
      offered.clear(seat);
    }
  }

  /** Entries in order of age, the oldest dropped when there are too many bytes. */
  private static final class ByAge {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    final SequencedMap<Long, Entry> entries = new LinkedHashMap<>();
    private final long maxBytes;
    private long bytes;

    ByAge(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    void add(Entry entry, long nowMillis) {
      entry.sinceMillis = nowMillis;
      entries.put(entry.transaction.shortId(), entry);
      bytes += entry.transaction.encodedLength() + ENTRY_OVERHEAD_BYTES;
      while (bytes > maxBytes) {
        remove(entries.firstEntry().getKey());
      }
    }

    @Nullable Entry remove(long shortId) {
      Entry entry = entries.remove(shortId);
      if (entry != null) {
        bytes -= entry.transaction.encodedLength() + ENTRY_OVERHEAD_BYTES;
      }
      return entry;
    }
  }

  /** A pass takes under a microsecond for each, so this keeps it to a twentieth of the time. */
  private static final int PASSED_EACH_MILLI = 66;

  /** The pool holds the same objects, so these cost little of their own. */
  private final ByAge pooled = new ByAge(128 << 20);

  /** On the way to the pool, refused by it or gone from it: kept so as not to be fetched again. */
  private final ByAge others = new ByAge(8 << 20);

  Collection<Entry> allPooled() {
    return pooled.entries.values();
  }

  /** The least time between two passes over all that is pooled, while votes wait for each. */
  long restMillis() {
    return pooled.entries.size() / PASSED_EACH_MILLI;
  }

  public @Nullable Entry find(long shortId) {
    Entry entry = pooled.entries.get(shortId);
    return entry == null ? others.entries.get(shortId) : entry;
  }

  /** Notes a transaction whose short id is not yet known. */
  Entry arrive(Transaction transaction, long nowMillis) {
    Entry entry = new Entry(transaction);
    others.add(entry, nowMillis);
    return entry;
  }

  public Entry pool(RankedTransaction ranked, long nowMillis) {
    Transaction transaction = ranked.transaction();
    Entry entry = find(transaction.shortId());
    if (entry == null || entry.rank == null || !entry.transaction.equals(transaction)) {
      pooled.remove(transaction.shortId());
      others.remove(transaction.shortId());
      if (entry == null || !entry.transaction.equals(transaction)) {
        entry = new Entry(transaction);
      }
      entry.offered.clear();
      if (entry.hasLeft) {
        // It may be back from a block that lost, and those who had it may have let it go (N9).
        entry.holders.clear();
      }
      pooled.add(entry, nowMillis);
    } else if (ranked.isReady() && !entry.rank.isReady()) {
      // It is to be offered after the lower nonces that it has waited for (N9).
      pooled.entries.putLast(transaction.shortId(), entry);
    }
    entry.rank = ranked;
    return entry;
  }

  /** One that came in a block is noted too, or the offers of slower peers would fetch it again. */
  public void unpool(Transaction transaction, long nowMillis) {
    Entry entry = pooled.remove(transaction.shortId());
    if (entry != null) {
      entry.rank = null;
      others.add(entry, nowMillis);
    } else {
      entry =
          find(transaction.shortId()) instanceof Entry known
              ? known
              : arrive(transaction, nowMillis);
    }
    entry.hasLeft = true;
  }

  /** What the pool refused may pass later, so it must be forgotten before it is offered again. */
  void forgetUnpooledBefore(long millis) {
    while (!others.entries.isEmpty()
        && others.entries.firstEntry().getValue().sinceMillis < millis) {
      others.remove(others.entries.firstEntry().getKey());
    }
  }

  public void vacate(int seat) {
    pooled.entries.values().forEach(entry -> entry.forget(seat));
    others.entries.values().forEach(entry -> entry.forget(seat));
  }
}
