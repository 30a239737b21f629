package kestrel.txpool;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Which of the last blocks on the head's chain holds a transaction, so that a client who submits it
 * again is told where it is, rather than that its nonce is stale. Not thread-safe.
 */
final class IncludedTransactions {
  private static final int MAX_BLOCKS = 256;

  private final int maxTransactions;

  /** Each block is its transactions' hashes, since its body may be megabytes. */
  private final Deque<List<Hash>> blocks = new ArrayDeque<>();

  private final Map<Hash, Header> holders = new HashMap<>();

  IncludedTransactions(PoolLimits limits) {
    this.maxTransactions = limits.transactions() / 2;
  }

  @Nullable Header holderOf(Hash transaction) {
    return holders.get(transaction);
  }

  void push(Block block) {
    while (blocks.size() >= MAX_BLOCKS || holders.size() > maxTransactions) {
      blocks.removeFirst().forEach(holders::remove);
    }
    List<Hash> hashes = block.body().transactions().stream().map(Transaction::hash).toList();
    blocks.addLast(hashes);
    hashes.forEach(hash -> holders.put(hash, block.header()));
  }

  /** Takes back the newest block. */
  void pop() {
    if (!blocks.isEmpty()) {
      blocks.removeLast().forEach(holders::remove);
    }
  }
}
