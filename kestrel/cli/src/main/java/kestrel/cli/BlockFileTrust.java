package kestrel.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import kestrel.chain.Blockchain;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.store.Store;
import org.jspecify.annotations.Nullable;

/** F12 and F13 for a file of blocks, which keys whose stake is free could have forged. */
final class BlockFileTrust {
  private final Blockchain chain;
  private final Path file;
  private final @Nullable OperatorCheckpoint checkpoint;
  private boolean isCovered;
  private @Nullable Way way;

  BlockFileTrust(Blockchain chain, Path file, @Nullable OperatorCheckpoint checkpoint) {
    this.chain = chain;
    this.file = file;
    this.checkpoint = checkpoint;
  }

  /** Whether the current set's word counts for the block at this place in the file. */
  boolean allows(long place) {
    Store store = chain.store();
    Header finalized = store.finalized();
    if (checkpoint != null && store.blocks().header(checkpoint.block()) instanceof Header held) {
      isCovered |= store.blocks().isFinalized(held.id());
    }
    long slot = store.genesis().params().slotAt(System.currentTimeMillis());
    if (chain.stakeRules(finalized).stream()
        .allMatch(rules -> slot < rules.lockEnd(finalized.slot()))) {
      return true;
    }
    if (checkpoint == null || slot >= checkpoint.endSlot()) {
      return false;
    }
    return isCovered || wayTo(checkpoint.block()).holds(place);
  }

  private Way wayTo(Hash block) {
    if (way == null) {
      way = new Way(block);
      try {
        BlockFile.read(file, chain.store().genesis().hash(), way::follow);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return way;
  }

  /** The places of the unbroken run of parents and children that ends in one block. */
  private static final class Way {
    private final Hash end;
    private @Nullable Hash last;
    private long firstPlace;
    private long nextPlace;

    Way(Hash end) {
      this.end = end;
    }

    void follow(BlockFile.Item item) {
      if (end.equals(last)) {
        return;
      }
      Header header = item.block().header();
      if (!header.parentHash().equals(last)) {
        firstPlace = nextPlace;
      }
      last = header.hash();
      nextPlace++;
    }

    boolean holds(long place) {
      return end.equals(last) && firstPlace <= place && place < nextPlace;
    }
  }
}
