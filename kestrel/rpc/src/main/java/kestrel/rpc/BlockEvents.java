package kestrel.rpc;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.metadata.EventRecords;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Encoded;
import org.jspecify.annotations.Nullable;

/** A block's events, ready for thousands of receipts and feeds. Any thread may use it. */
final class BlockEvents {
  /** A receipt is shared once it takes more than the wait for it does. */
  private static final int SHARED_FROM_BYTES = 2048;

  final Header header;

  /** As JSON. */
  final String name;

  /** Null if the program does not describe them, or not truly. */
  final @Nullable EventRecords records;

  /** {@link AccountSet#fingerprint} of each account that they name. */
  final int[] fingerprints;

  private final Supplier<Block> body;
  private @Nullable List<Hash> hashes;
  private final Map<Hash, Integer> indexes = new HashMap<>();
  private final Map<Hash, WeakReference<Encoded>> shared = new ConcurrentHashMap<>();

  /** The body is read only if a hash is needed, which a feed that finds nothing does not. */
  BlockEvents(Header header, @Nullable EventRecords records, Supplier<Block> body) {
    this.header = header;
    this.name = Encoded.of(new BlockName(header)).toString();
    this.records = records;
    this.body = body;
    this.fingerprints =
        records == null
            ? new int[0]
            : Arrays.stream(records.accountStarts())
                .map(start -> AccountSet.fingerprint(records.bytes(), start))
                .toArray();
  }

  /** Those of the transactions, without the inherent. */
  synchronized List<Hash> hashes() {
    if (hashes == null) {
      hashes = body.get().body().transactions().stream().map(Transaction::hash).toList();
    }
    return hashes;
  }

  /** For one that the block holds. */
  private synchronized int indexOf(Hash transaction) {
    if (indexes.isEmpty()) {
      List<Hash> all = hashes();
      for (int index = 0; index < all.size(); index++) {
        indexes.putIfAbsent(all.get(index), index);
      }
    }
    Integer index = indexes.get(transaction);
    if (index == null) {
      throw new IllegalArgumentException(header + " does not hold " + transaction);
    }
    return index;
  }

  TransactionReceipt receipt(int index) {
    return TransactionReceipt.of(hashes().get(index), this, index);
  }

  /** Anybody may wait many times over for one long receipt, and then all hold the same bytes. */
  Encoded receipt(Hash transaction) {
    if (shared.get(transaction) instanceof WeakReference<Encoded> held
        && held.get() instanceof Encoded receipt) {
      return receipt;
    }
    Encoded receipt = TransactionReceipt.of(transaction, this, indexOf(transaction)).encoded();
    if (receipt.length() >= SHARED_FROM_BYTES) {
      shared.put(transaction, new WeakReference<>(receipt));
    }
    return receipt;
  }

  /** About what it takes in memory, once the hashes are read. */
  long heldBytes() {
    return 1024 + (records == null ? 1 << 20 : records.bytes().length + 64L * records.size());
  }
}
