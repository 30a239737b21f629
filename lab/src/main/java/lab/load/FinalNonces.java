package lab.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;

/**
 * Follows the finalized chain, to tell a transaction that is lost from one that a rival has beaten,
 * that has expired, or that waits behind another.
 */
public final class FinalNonces {
  private final Map<Key, Long> next = new ConcurrentHashMap<>();
  private final Map<Hash, Long> lastBlocks = new ConcurrentHashMap<>();
  private volatile long height;

  public void expires(Transaction transaction, long lastBlock) {
    lastBlocks.put(transaction.hash(), lastBlock);
  }

  public void add(FinalizedBlocks.Found block) {
    height = block.number();
    for (Transaction transaction : block.transactions()) {
      lastBlocks.remove(transaction.hash());
      Spend.of(transaction).ifPresent(spend -> next.put(spend.sender(), spend.nonce() + 1));
    }
  }

  /** Whether its nonce and its era would let it into the next block. */
  public boolean isNextInLine(Transaction transaction) {
    return height < lastBlocks.getOrDefault(transaction.hash(), Long.MAX_VALUE)
        && Spend.of(transaction)
            .filter(spend -> spend.nonce() == next.getOrDefault(spend.sender(), 0L))
            .isPresent();
  }
}
