package kestrel.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import kestrel.chain.Blockchain;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.store.blocks.BlockStore;
import org.jspecify.annotations.Nullable;

/** F12 and F13 for a file of blocks, which keys whose stake is free could have forged. */
final class BlockFileTrust {
  private final Blockchain chain;
  private final Path file;
  private final @Nullable OperatorCheckpoint checkpoint;

  /** In which the import began. */
  private final long slot;

  private boolean isCovered;
  private @Nullable Way way;

  BlockFileTrust(Blockchain chain, Path file, @Nullable OperatorCheckpoint checkpoint) {
    this.chain = chain;
    this.file = file;
    this.checkpoint = checkpoint;
    this.slot = chain.store().genesis().params().slotAt(System.currentTimeMillis());
  }

  /** Whether the current set's word counts for the block at this place in the file. */
  boolean allows(long place) {
    return sought() instanceof Hash block
        ? wayTo(block).holds(place)
        : !hasExpired() || isInForce();
  }

  /** The block that the file must be searched for before anything is taken from it, if any. */
  @Nullable Hash sought() {
    if (checkpoint == null) {
      return null;
    }
    BlockStore blocks = chain.store().blocks();
    isCovered |=
        blocks.header(checkpoint.block()) instanceof Header held && blocks.isFinalized(held.id());
    return !isCovered && hasExpired() && isInForce() ? checkpoint.block() : null;
  }

  private boolean hasExpired() {
    Header finalized = chain.store().finalized();
    return chain.stakeRules(finalized).stream()
        .anyMatch(rules -> slot >= rules.lockEnd(finalized.slot()));
  }

  private boolean isInForce() {
    return checkpoint != null && slot < checkpoint.endSlot();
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
