package kestrel.rpc;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import kestrel.chain.ChainHead;
import kestrel.crypto.Hash;
import kestrel.protocol.block.ChainName;
import kestrel.protocol.block.Header;
import kestrel.rpc.json.RpcError.Wait;
import kestrel.store.Store;
import kestrel.store.api.PrunedState;
import kestrel.store.api.StateGone;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/** The chain as clients may see it. The node publishes; any thread reads. */
public final class ChainView {
  private static final int REMEMBERED_BLOCKS = 1024;

  private static final int UNITS_BEHIND = 4;

  private record Final(Header header, State state) {}

  private final Store store;
  private final RecentBlocks recent;

  /** Finalized blocks that were read lately, since finding one's state takes five disk lookups. */
  private final AtomicReferenceArray<@Nullable Final> remembered =
      new AtomicReferenceArray<>(REMEMBERED_BLOCKS);

  private volatile ChainHead standing;
  private volatile @Nullable ChainName name;

  public ChainView(Store store, RecentBlocks recent, ChainHead first) {
    this.store = store;
    this.recent = recent;
    this.standing = first;
  }

  /** The finalized block must be durable already (F11). */
  public void publish(ChainHead next) {
    standing = next;
  }

  public ChainHead standing() {
    return standing;
  }

  /** X9.1. It is read once, when first asked for. */
  ChainName name() {
    ChainName known = name;
    if (known == null) {
      known = ChainName.of(store.state(store.finalized().hash()).get(ChainName.KEY));
      name = known;
    }
    return known;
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

  /** Only a node that is keeping up can say that something has not happened yet (R3.3). */
  void requireKeepingUp(long presentSlot) {
    long slotsBehind = presentSlot - standing.finalized().slot();
    if (slotsBehind >= store.genesis().params().slotsIn(UNITS_BEHIND)) {
      throw Errors.mayLackBlocks();
    }
  }

  /** A block that was lately on the head's chain, and that finality may have deleted since. */
  RecentBlocks.@Nullable Kept recent(@Nullable Hash at) {
    return standing.caughtUp() ? recent.find(at) : null;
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
  Header header(@Nullable Hash at) {
    Header header = at == null ? caughtUp().head() : find(at);
    if (header == null) {
      // It may have lost, or be on its way, and null would deny it (R3.3).
      throw Errors.notHeld();
    }
    return header;
  }

  private @Nullable Header find(Hash at) {
    if (recall(at) instanceof Final known) {
      return known.header;
    }
    ChainHead now = standing;
    Header header = store.blocks().header(at);
    if (header != null && header.number() <= now.finalized().number() && isFinal(header)) {
      return header;
    }
    if (!now.caughtUp()) {
      throw Errors.catchingUp();
    }
    long oldest = store.blocks().oldest();
    if (header == null ? oldest > 0 : header.number() < oldest) {
      // It may be a finalized block that this node skipped or forgot.
      throw Errors.pruned().after(header == null ? Wait.BRIEF : Wait.NONE);
    }
    // Finality may have leapt so far that the state is gone before clients have heard of the block.
    return header != null && (store.hasState(at) || isFinal(header)) ? header : null;
  }

  private boolean isFinal(Header block) {
    return block.hash().equals(store.blocks().finalizedHash(block.number()));
  }

  /** Asks something of one block, and turns the loss of its state into R3's errors. */
  <T extends @Nullable Object> T at(@Nullable Hash at, Function<Header, T> question) {
    if (at == null) {
      return atHead(question);
    }
    Header header = find(at);
    if (header == null) {
      throw Errors.unknownBlock(at);
    }
    try {
      return question.apply(header);
    } catch (StateGone lost) {
      throw lost instanceof PrunedState ? Errors.pruned() : Errors.unknownBlock(at);
    }
  }

  /**
   * Finality discards a fork in the store before the head is seen to leave it. Until then, the
   * store's finalized block stands in for the head, since the next head will descend from it.
   */
  private <T extends @Nullable Object> T atHead(Function<Header, T> question) {
    Header header = caughtUp().head();
    while (true) {
      try {
        return question.apply(header);
      } catch (StateGone lost) {
        Header head = standing.head();
        Header newer = store.hasState(head.hash()) ? head : store.finalized();
        if (newer.equals(header)) {
          throw lost;
        }
        header = newer;
      }
    }
  }

  State state(Header block) {
    if (recall(block.hash()) instanceof Final known) {
      return known.state;
    }
    State state = store.state(block.hash());
    // No rival of a finalized block still has a state.
    if (block.number() <= standing.finalized().number() && store.hasState(block.hash())) {
      remembered.set(placeOf(block.hash()), new Final(block, state));
    }
    return state;
  }

  private @Nullable Final recall(Hash block) {
    Final known = remembered.get(placeOf(block));
    return known != null
            && known.header.hash().equals(block)
            && known.header.number() >= store.oldestStateNumber()
        ? known
        : null;
  }

  private static int placeOf(Hash block) {
    return Math.floorMod(block.hashCode(), REMEMBERED_BLOCKS);
  }
}
