package kestrel.store.events;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.files.DurableFiles;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Header;
import kestrel.store.api.EventsUnreadable;
import kestrel.store.api.StateGone;
import kestrel.store.api.StoredEvents;
import kestrel.store.blocks.BlockStore;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a block's events in its state, or else in the files. Any thread may read. */
public final class EventStore {
  private static final Logger log = LoggerFactory.getLogger(EventStore.class);

  /** A vote's sync may have to wait for one file's. */
  private static final long ENOUGH_FILE_BYTES = 2 << 20;

  private final Path folder;
  private final BlockStore blocks;
  private final Function<Hash, State> states;
  private final NavigableMap<Long, EventFile> files = new ConcurrentSkipListMap<>();
  private final AtomicLong bytes = new AtomicLong();

  public EventStore(Path folder, BlockStore blocks, Function<Hash, State> states) {
    this.folder = folder;
    this.blocks = blocks;
    this.states = states;
    try (var paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        if (EventFile.at(path) instanceof EventFile file) {
          add(file);
        }
      }
    } catch (IOException e) {
      throw new LocalFault("cannot read " + folder + ": " + e, e);
    }
  }

  private void add(EventFile file) {
    files.put(file.first(), file);
    bytes.addAndGet(file.bytes());
  }

  /**
   * Null for a block that this node did not execute, that has lost, or whose events have gone.
   *
   * @throws EventsUnreadable if their file is damaged
   */
  public @Nullable StoredEvents read(Header block) {
    try {
      return fromStates(block);
    } catch (StateGone pruned) {
      try {
        return fileOf(block.number()) instanceof EventFile file && blocks.isFinalized(block.id())
            ? file.read(block.id())
            : null;
      } catch (IOException e) {
        throw new EventsUnreadable(e);
      }
    }
  }

  private StoredEvents fromStates(Header block) {
    return StateEvents.of(states.apply(block.parentHash()), states.apply(block.hash()));
  }

  private @Nullable EventFile fileOf(long number) {
    Map.Entry<Long, EventFile> entry = files.floorEntry(number);
    return entry != null && number <= entry.getValue().last() ? entry.getValue() : null;
  }

  /**
   * Call before the parent of this finalized block loses its state, from one thread. When it
   * returns, the block's events are durable, and so are those of some blocks above.
   */
  public void keep(long number) {
    if (fileOf(number) != null) {
      return;
    }
    EventFile.Builder file = null;
    long last = Math.min(blocks.finalized().number(), number + BlockStore.JUSTIFIED_SPAN - 1);
    for (long next = number; next <= last && fileOf(next) == null; next++) {
      Header block = blocks.finalizedHeader(next);
      try {
        if (file == null) {
          file = new EventFile.Builder(block.id(), fromStates(block));
        } else if (file.bytes() >= ENOUGH_FILE_BYTES || !file.add(block.id(), fromStates(block))) {
          break;
        }
      } catch (LocalFault damage) {
        // A node that stopped here would stop at every start, for a state that it is about to drop.
        if (file == null) {
          log.warn("The events of {} are lost, since {}", block, damage.getMessage());
        }
        break;
      }
    }
    if (file == null) {
      return;
    }
    try {
      add(file.writeIn(folder));
    } catch (IOException e) {
      throw new LocalFault("cannot write events in " + folder + ": " + e, e);
    }
  }

  /** About how much disk a block's events take, on average. */
  public long bytesPerBlock() {
    Map.Entry<Long, EventFile> first = files.firstEntry();
    Map.Entry<Long, EventFile> last = files.lastEntry();
    return first == null || last == null
        ? 0
        : bytes.get() / Math.max(1, last.getValue().last() + 1 - first.getKey());
  }

  /** Deletes the files that hold only blocks below this one. A crash may bring some back. */
  public void forgetBelow(long number) {
    for (EventFile file : files.headMap(number).values()) {
      if (file.last() < number && files.remove(file.first(), file)) {
        bytes.addAndGet(-file.bytes());
        try {
          Files.deleteIfExists(file.path());
        } catch (IOException e) {
          throw new LocalFault("cannot delete " + file.path() + ": " + e, e);
        }
      }
    }
  }

  /** Only the process that holds the store may call it, before anything is pruned. */
  public void deleteUnfinished() {
    try {
      DurableFiles.deleteUnfinished(folder);
    } catch (IOException e) {
      throw new LocalFault("cannot tidy " + folder + ": " + e, e);
    }
  }

  public void verify() {
    try {
      for (EventFile file : files.values()) {
        file.verify();
      }
    } catch (IOException e) {
      throw new LocalFault(
          e.getMessage() + ". Delete that file: only those blocks' receipts are lost with it.", e);
    }
  }
}
