package kestrel.chain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.TransactionName;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.StateGone;
import kestrel.store.api.TransactionSearch;
import kestrel.store.blocks.BlockStore;
import org.jspecify.annotations.Nullable;

/** Which finalized transaction used a sender's nonce (R1.2). Any thread may ask. */
public final class NonceIndex {
  public sealed interface Use {}

  public record By(Hash transaction, Header block, int index) implements Use {}

  /** The index has yet to reach a block that may hold it. */
  public record NotYetRead() implements Use {}

  /** Its block is not kept, or the program that ran it is not known. */
  public record Forgotten() implements Use {}

  private final Blockchain chain;
  private final Substitutes substitutes;

  // Blocks that are known to have no upgrade mark. The store indexes one block at a time.
  private long unmarkedFrom = 1;
  private long unmarkedTo;

  /** From now on the store indexes each finalized block, on its own thread. */
  public NonceIndex(Blockchain chain, Substitutes substitutes) {
    this.substitutes = substitutes;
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

  /** None if the program that ran the block is not known, since another may name differently. */
  private List<@Nullable Hash> keysOf(Block block) {
    List<Transaction> transactions = block.body().transactions();
    while (!transactions.isEmpty()) {
      long oldestState = chain.store().oldestStateNumber();
      long parent = block.header().number() - 1;
      if (parent < oldestState && !hasProgramOf(block, oldestState)) {
        break;
      }
      try {
        Header at = finalizedHeader(Math.max(parent, oldestState));
        List<@Nullable Hash> keys = new ArrayList<>(transactions.size());
        for (TransactionName name : chain.importer().names(at, transactions)) {
          keys.add(name == null ? null : keyOf(name.sender(), name.nonce()));
        }
        return keys;
      } catch (StateGone gone) {
        if (oldestState == chain.store().oldestStateNumber()) {
          throw gone;
        }
      }
    }
    return List.of();
  }

  /** Whether a later finalized block still has the program that ran this one. */
  private boolean hasProgramOf(Block block, long later) {
    long first = block.header().number();
    // A program that returns no inherent can be replaced with no mark (X2).
    if (block.header().inherent() == null
        || substitutes.all().stream()
            .anyMatch(each -> first <= each.from() && each.from() <= later)) {
      return false;
    }
    long number = later;
    while (number >= first && !finalizedHeader(number).upgrades()) {
      number = (unmarkedFrom <= number && number <= unmarkedTo ? unmarkedFrom : number) - 1;
    }
    unmarkedFrom = number + 1;
    unmarkedTo = later;
    return number < first;
  }

  private Header finalizedHeader(long number) {
    BlockStore blocks = chain.store().blocks();
    return requireNonNull(blocks.header(requireNonNull(blocks.finalizedHash(number))));
  }

  private static Hash keyOf(Key sender, long nonce) {
    return Hash.of(new ScaleWriter(Key.BYTES + Long.BYTES).key(sender).u64(nonce).toBytes());
  }
}
