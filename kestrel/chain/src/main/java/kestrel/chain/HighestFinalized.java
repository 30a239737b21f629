package kestrel.chain;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import kestrel.crypto.Hash;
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
 * <p>The note is written after the block is durable and is not synced. So a power cut can leave it
 * behind the database, which is harmless, but never ahead: that always means a loss.
 */
public final class HighestFinalized {
  private static final Logger log = LoggerFactory.getLogger(HighestFinalized.class);

  private final Path file;
  private final Store store;

  /** What the note said at opening. */
  private final BlockId noted;

  private volatile boolean regained;
  private boolean hasComplained;

  public HighestFinalized(Path data, Store store) {
    this.file = data.resolve("highest-finalized");
    this.store = store;
    this.noted = read().orElse(store.genesis().id());
    this.regained = storeHoldsNoted();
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
            : "the chain folder holds another block than %s, which this node had finalized (see %s)"
                .formatted(noted, file));
  }

  /** Call on one thread, whenever F has moved and before anybody is told. */
  public void update() {
    regained = regained || storeHoldsNoted();
    if (regained) {
      write(store.finalized().id());
    } else if (store.finalized().number() >= noted.number()) {
      complainOnce("Not answering, because " + loss().orElseThrow());
    }
  }

  /** A join may have skipped the noted block. */
  private boolean storeHoldsNoted() {
    Hash held = store.blocks().finalizedHash(noted.number());
    return held == null ? store.finalized().number() > noted.number() : held.equals(noted.hash());
  }

  /** In place and within one sector, which costs the disk no metadata. */
  private void write(BlockId block) {
    try {
      Files.write(file, encode(block), CREATE, WRITE);
    } catch (IOException e) {
      complainOnce("Cannot write %s, so a loss of blocks could pass unseen: %s".formatted(file, e));
    }
  }

  private Optional<BlockId> read() {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), encode(store.genesis().id()).length);
      BlockId block = BlockId.read(new ScaleReader(bytes));
      if (Arrays.equals(bytes, encode(block))) {
        return Optional.of(block);
      }
      log.warn("Ignoring {}, which is damaged or of another network", file);
    } catch (IOException e) {
      log.warn("Ignoring {}, which cannot be read: {}", file, e.toString());
    }
    return Optional.empty();
  }

  /** The checksum covers the genesis hash too. */
  private byte[] encode(BlockId block) {
    Hash checksum = Hash.of(new ScaleWriter().put(block).hash(store.genesis().hash()).toBytes());
    return new ScaleWriter().put(block).hash(checksum).toBytes();
  }

  private void complainOnce(String complaint) {
    if (!hasComplained) {
      hasComplained = true;
      log.error(complaint);
    }
  }
}
