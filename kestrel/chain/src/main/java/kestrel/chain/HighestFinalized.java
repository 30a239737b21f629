package kestrel.chain;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.files.DurableFiles;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest block that this node has ever finalized, noted outside the chain folder, because a
 * database that has lost its latest writes looks just like an older one.
 *
 * <p>The note is synced after the block is durable, and before anybody hears of it. So it is never
 * behind an answer, and if it is ahead of the database that always means a loss. The file has two
 * copies, which are overwritten in turn, so that a write which is cut short leaves the one before.
 */
public final class HighestFinalized {
  private static final Logger log = LoggerFactory.getLogger(HighestFinalized.class);

  /** Each copy has a page of its own. */
  private static final int COPY_BYTES = 4096;

  private final Path file;
  private final Store store;

  /** What the note said at opening. */
  private final BlockId noted;

  private volatile boolean regained;
  private boolean hasComplained;
  private long writes;

  public HighestFinalized(Path data, Store store) {
    this.file = data.resolve("highest-finalized");
    this.store = store;
    this.noted = read().orElse(store.genesis().id());
    this.regained = holdsNoted(store.finalized());
  }

  /** Whether answers that take this block as F are no older than any that the node has given. */
  public boolean isReachedBy(Header finalized) {
    return regained && finalized.number() >= noted.number();
  }

  /** What the chain folder has lost, in words for the operator. */
  public Optional<String> loss() {
    if (regained) {
      return Optional.empty();
    }
    Header finalized = store.finalized();
    return Optional.of(
        finalized.number() < noted.number()
            ? "the chain folder has gone back: this node had finalized %s, but it now ends at %s"
                .formatted(noted, finalized)
            : otherBlock());
  }

  /** Notes F, now and whenever it moves. A note that cannot be written is a {@link LocalFault}. */
  public void follow() {
    note(store.finalized());
    store.blocks().beforeShowingFinality(this::note);
  }

  /** S12: the operator gives up the blocks above F, which this node will thus never regain. */
  public void giveUp() {
    write(store.finalized().id());
  }

  private void note(Header finalized) {
    if (regained || holdsNoted(finalized)) {
      write(finalized.id());
      regained = true;
    } else if (finalized.number() >= noted.number() && !hasComplained) {
      hasComplained = true;
      log.error("Not answering, because {}", otherBlock());
    }
  }

  private String otherBlock() {
    return "the chain folder holds another block than %s, which this node had finalized (see %s)"
        .formatted(noted, file);
  }

  /** A join may have skipped the noted block. */
  private boolean holdsNoted(Header finalized) {
    Hash held = store.blocks().finalizedHash(noted.number());
    return held == null ? finalized.number() > noted.number() : held.equals(noted.hash());
  }

  /** All but the first are in place, which costs the disk no metadata. */
  private void write(BlockId block) {
    byte[] copy = Arrays.copyOf(encode(block), COPY_BYTES);
    try {
      if (writes == 0) {
        DurableFiles.write(file, out -> out.write(new ScaleWriter().raw(copy).raw(copy).toBytes()));
      } else {
        DurableFiles.overwrite(file, writes % 2 * COPY_BYTES, copy, store.isSynced());
      }
      writes++;
    } catch (IOException e) {
      throw new LocalFault("cannot write " + file + ": " + e, e);
    }
  }

  private Optional<BlockId> read() {
    try (InputStream in = Files.newInputStream(file)) {
      Optional<BlockId> highest =
          Stream.of(in.readNBytes(COPY_BYTES), in.readNBytes(COPY_BYTES))
              .flatMap(copy -> decode(copy).stream())
              .max(Comparator.comparingLong(BlockId::number));
      if (highest.isEmpty()) {
        log.warn("Ignoring {}, which is damaged or of another network", file);
      }
      return highest;
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new LocalFault("cannot read " + file + ": " + e, e);
    }
  }

  private Optional<BlockId> decode(byte[] copy) {
    byte[] bytes = Arrays.copyOf(copy, encode(store.genesis().id()).length);
    return Optional.of(BlockId.read(new ScaleReader(bytes)))
        .filter(block -> Arrays.equals(bytes, encode(block)));
  }

  /** The checksum covers the genesis hash too. */
  private byte[] encode(BlockId block) {
    Hash checksum = Hash.of(new ScaleWriter().put(block).hash(store.genesis().hash()).toBytes());
    return new ScaleWriter().put(block).hash(checksum).toBytes();
  }
}
