package kestrel.chain;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.TransactionName;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.StateGone;
import kestrel.store.api.TransactionSearch;
import org.jspecify.annotations.Nullable;

/** Which finalized transaction used a sender's nonce (R1.2). Any thread may ask. */
public final class NonceIndex {
  public sealed interface Use {}

  public record By(Hash transaction, Header block, int index) implements Use {}

  /** The index has yet to reach a block that may hold it. */
  public record NotYetRead() implements Use {}

  /** Its block is no longer kept, or never was. */
  public record Forgotten() implements Use {}

  private final Blockchain chain;

  /** From now on the store indexes each finalized block, on its own thread. */
  public NonceIndex(Blockchain chain) {
    this.chain = chain;
    chain.store().indexNoncesWith(this::keysOf);
  }

  /** For a nonce that is used at this finalized block. */
  public Use find(Key sender, long nonce, Header finalized) {
    TransactionSearch search = chain.store().findNonce(keyOf(sender, nonce));
    if (!(search.place() instanceof TransactionSearch.Place(long number, int index))) {
      boolean isUnread =
          search.last() < finalized.number() || chain.store().willIndexBelow(search.first());
      return isUnread ? new NotYetRead() : new Forgotten();
    }
    Hash hash = chain.store().blocks().finalizedHash(number);
    return hash != null && chain.blocks().block(hash) instanceof Block block
        ? new By(block.body().transactions().get(index).hash(), block.header(), index)
        : new Forgotten();
  }

  /** A name depends on no state, so F's program serves for an old block too (X7). */
  private List<@Nullable Hash> keysOf(List<Transaction> transactions) {
    while (true) {
      Header finalized = chain.store().finalized();
      try {
        List<@Nullable Hash> keys = new ArrayList<>(transactions.size());
        for (TransactionName name : chain.importer().names(finalized, transactions)) {
          keys.add(name == null ? null : keyOf(name.sender(), name.nonce()));
        }
        return keys;
      } catch (StateGone gone) {
        if (finalized.equals(chain.store().finalized())) {
          throw gone;
        }
      }
    }
  }

  private static Hash keyOf(Key sender, long nonce) {
    return Hash.of(new ScaleWriter(Key.BYTES + Long.BYTES).key(sender).u64(nonce).toBytes());
  }
}
