package kestrel.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.files.DurableFiles;
import kestrel.files.FreeSpace;
import kestrel.protocol.LocalFault;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.rpc.json.Methods;
import kestrel.store.SnapshotFile;
import kestrel.store.Store;
import kestrel.store.api.StateGone;
import org.jspecify.annotations.Nullable;

/**
 * Writes F's state to a file while the node runs, one at a time. A failure does not stop the node.
 */
public final class SnapshotService implements AutoCloseable {
  private static final int KEYS_BETWEEN_LOOKS = 4096;

  /** A snapshot must not take the room that the next blocks and votes need. */
  private static final long SPARED_BYTES = 1L << 30;

  /** It is still being written while it has neither a file nor a failure. */
  public record Progress(long block, long keys, @Nullable String file, @Nullable String failure) {}

  private final Store store;
  private final Path folder;
  private final Executor thread;
  private final AtomicLong keys = new AtomicLong();
  private volatile boolean isClosed;
  private volatile Progress last =
      new Progress(0, 0, null, "none has been asked for since the node started");

  public SnapshotService(Store store, Path data, Executor thread) {
    this.store = store;
    this.folder = data.resolve("snapshots");
    this.thread = thread;
  }

  /** For the operator's listener. */
  public void addTo(Methods methods) {
    methods.add("tessera_snapshot", _ -> begin());
    methods.add("tessera_snapshotProgress", _ -> progress());
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private synchronized Progress begin() {
    if (last.file != null || last.failure != null) {
      Header block = store.finalized();
      keys.set(0);
      last = new Progress(block.number(), 0, null, null);
      thread.execute(() -> last = write(block));
    }
    return progress();
  }

  private Progress progress() {
    Progress now = last;
    return new Progress(now.block, keys.get(), now.file, now.failure);
  }

  private Progress write(Header block) {
    Path file = folder.resolve(block.number() + ".snapshot");
    String failure;
    try {
      if (Files.isDirectory(folder)) {
        DurableFiles.deleteUnfinished(folder);
      }
      SnapshotFile.write(
          file, store.genesis().hash(), block, store.state(block.hash()), this::count);
      return new Progress(block.number(), 0, file.toString(), null);
    } catch (StateGone _) {
      failure = "its state was pruned meanwhile. Raise storage.kept_blocks";
    } catch (IOException | LocalFault | OperatorError e) {
      failure = String.valueOf(e.getMessage());
    }
    return new Progress(block.number(), 0, null, failure);
  }

  private void count() {
    if (keys.getAndIncrement() % KEYS_BETWEEN_LOOKS != 0) {
      return;
    }
    if (isClosed) {
      throw new OperatorError("the node is stopping");
    }
    try {
      if (new FreeSpace(folder).bytes() < SPARED_BYTES) {
        throw new OperatorError("it would leave less than 1 GiB free in " + folder);
      }
    } catch (IOException e) {
      throw new OperatorError("cannot tell how much is free in " + folder + ": " + e, e);
    }
  }
}
