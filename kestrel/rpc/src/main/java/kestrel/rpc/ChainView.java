package kestrel.rpc;

import java.util.function.Function;
import kestrel.chain.ChainHead;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.store.Store;
import kestrel.store.api.PrunedState;
import kestrel.store.api.StateGone;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/** The chain as clients may see it. The node publishes; any thread reads. */
public final class ChainView {
  private final Store store;
  private volatile ChainHead standing;

  public ChainView(Store store, ChainHead first) {
    this.store = store;
    this.standing = first;
  }

  /** The finalized block must be durable already (F11). */
  public void publish(ChainHead next) {
    standing = next;
  }

  public ChainHead standing() {
    return standing;
  }

  Store store() {
    return store;
  }

  ChainHead caughtUp() {
    ChainHead now = standing;
    if (!now.caughtUp()) {
      throw Errors.catchingUp();
    }
    return now;
  }

  /** The hash at this height of the head's chain. */
  @Nullable Hash hashAt(long number) {
    if (number <= standing.finalized().number()) {
      return finalizedHeader(number).hash();
    }
    Header header = caughtUp().head();
    while (header != null && header.number() > number) {
      header = store.blocks().header(header.parentHash());
    }
    if (header == null) {
      // Finality has just discarded the fork that was being walked.
      return store.blocks().finalizedHash(number);
    }
    return header.number() == number ? header.hash() : null;
  }

  Header finalizedHeader(long number) {
    Hash hash = store.blocks().finalizedHash(number);
    Header header = hash == null ? null : store.blocks().header(hash);
    if (header == null) {
      throw Errors.pruned();
    }
    return header;
  }

  /** The finalized or valid block that a request names, by default the head. */
  @Nullable Header header(@Nullable Hash at) {
    if (at == null) {
      return caughtUp().head();
    }
    ChainHead now = standing;
    Header header = store.blocks().header(at);
    if (header != null
        && header.number() <= now.finalized().number()
        && at.equals(store.blocks().finalizedHash(header.number()))) {
      return header;
    }
    if (!now.caughtUp()) {
      throw Errors.catchingUp();
    }
    if (header == null && store.blocks().joinedAt() > 0) {
      // It may be a finalized block that this node skipped, and null would deny it.
      throw Errors.pruned();
    }
    return store.hasState(at) ? header : null;
  }

  /** Asks something of one block, and turns the loss of its state into R3's errors. */
  <T extends @Nullable Object> T at(@Nullable Hash at, Function<Header, T> question) {
    while (true) {
      Header header = header(at);
      if (header == null) {
        throw Errors.unknownBlock(at == null ? Hash.ZERO : at);
      }
      try {
        return question.apply(header);
      } catch (StateGone lost) {
        boolean headMoved = at == null && !standing.head().equals(header);
        if (!headMoved) {
          throw lost instanceof PrunedState ? Errors.pruned() : Errors.unknownBlock(header.hash());
        }
      }
    }
  }

  State state(Header block) {
    return store.state(block.hash());
  }
}
