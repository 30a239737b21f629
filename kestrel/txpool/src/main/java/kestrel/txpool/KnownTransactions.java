package kestrel.txpool;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;

/**
 * The one table of transactions by hash: those that are pooled, kept, or in one of the last blocks
 * of the head's chain. A client who submits one of the last kind again is told where it is, rather
 * than that its nonce is stale. The pool's lock guards it.
 */
public final class KnownTransactions {
  private static final int MAX_BLOCKS = 256;
  private static final KnownTransaction UNKNOWN = new KnownTransaction(Hash.ZERO);

  private final int maxInBlocks;
  private final Map<Hash, KnownTransaction> byHash = new HashMap<>();
  private final Deque<List<KnownTransaction>> blocks = new ArrayDeque<>();
  private int inBlocks;

  KnownTransactions(PoolLimits limits) {
    this.maxInBlocks = limits.transactions() / 2;
  }

  /** One that is unknown is neither pooled, nor kept, nor in a block. */
  public KnownTransaction get(Hash hash) {
    return byHash.getOrDefault(hash, UNKNOWN);
  }

  /** It stays known until {@link #release}. */
  public KnownTransaction keep(Hash hash, KnownTransaction.Kept kept) {
    KnownTransaction known = open(hash);
    known.kept = kept;
    return known;
  }

  public void release(KnownTransaction known) {
    known.kept = null;
    closeIfUnused(known);
  }

  KnownTransaction open(Hash hash) {
    return byHash.computeIfAbsent(hash, KnownTransaction::new);
  }

  void closeIfUnused(KnownTransaction known) {
    if (known.kept == null && !known.isPooledOrInBlock()) {
      byHash.remove(known.hash, known);
    }
  }

  /** Gives the block's transactions, in its order. */
  List<KnownTransaction> push(Block block) {
    while (blocks.size() >= MAX_BLOCKS || inBlocks > maxInBlocks) {
      forget(blocks.removeFirst());
    }
    List<KnownTransaction> held = new ArrayList<>(block.body().size());
    for (Transaction transaction : block.body().transactions()) {
      KnownTransaction known = open(transaction.hash());
      known.holder = block.header();
      held.add(known);
    }
    blocks.addLast(held);
    inBlocks += held.size();
    return held;
  }

  /** Takes back the newest block. */
  void pop() {
    if (!blocks.isEmpty()) {
      forget(blocks.removeLast());
    }
  }

  private void forget(List<KnownTransaction> block) {
    inBlocks -= block.size();
    for (KnownTransaction known : block) {
      known.holder = null;
      closeIfUnused(known);
    }
  }
}
