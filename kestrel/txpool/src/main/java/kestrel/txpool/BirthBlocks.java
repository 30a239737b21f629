package kestrel.txpool;

import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.execution.TransactionEra;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/** The blocks of the head's chain at which an era may have begun (X7). Not thread-safe. */
public final class BirthBlocks {
  private final NavigableMap<Long, BlockId> byNumber = new TreeMap<>();

  /** It takes the place of any block of its number that was retracted. */
  void enacted(Header block) {
    byNumber.put(block.number(), block.id());
  }

  void finalized(Header block) {
    byNumber.headMap(block.number() - TransactionEra.MAX_PERIOD).clear();
  }

  /**
   * For one that is valid at the block of this number. Null if it has no era, or that began at a
   * block which was final at the start.
   */
  public @Nullable BlockId of(Transaction transaction, long validAt) {
    return TransactionEra.of(transaction) instanceof TransactionEra era
        ? byNumber.get(era.birthFrom(validAt))
        : null;
  }

  public boolean hasLost(BlockId birth, Header finalized) {
    return birth.number() <= finalized.number()
        && !byNumber.getOrDefault(birth.number(), birth).equals(birth);
  }
}
