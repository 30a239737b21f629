package kestrel.store.events;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.files.DamagedFile;
import kestrel.files.DurableFiles;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Header;
import kestrel.store.api.Damage;
import kestrel.store.api.FailedRead;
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
  private volatile Consumer<LocalFault> faults = _ -> {};
  private long failedAt = -1;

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
    } catch (IOException | DirectoryIteratorException e) {
      throw new LocalFault("cannot read " + folder + ": " + e, e);
    }
  }

  private void add(EventFile file) {
    files.put(file.first(), file);
    bytes.addAndGet(file.bytes());
  }

  public void tellFaultsTo(Consumer<LocalFault> listener) {
    faults = listener;
  }

  public void report(FailedRead failed) {
    if (!(failed instanceof FailedRead.Gone)) {
      faults.accept(failed.asFault());
    }
  }

  /**
   * @throws FailedRead.Gone for a block that this node did not execute, that has lost, or whose
   *     events have been let go
   */
  public StoredEvents read(Header block) throws FailedRead {
    try {
      return fromStates(block);
    } catch (FailedRead.Gone pruned) {
      if (!(fileOf(block.number()) instanceof EventFile file)
          || !FailedRead.catching(() -> blocks.isFinalized(block.id()))) {
        throw pruned;
      }
      try {
        return file.read(block.id());
      } catch (IOException e) {
        throw FailedRead.of(e);
      }
    }
  }

  private StoredEvents fromStates(Header block) throws FailedRead {
    return FailedRead.catching(
        () -> StateEvents.of(states.apply(block.parentHash()), states.apply(block.hash())));
  }

  private @Nullable EventFile fileOf(long number) {
    Map.Entry<Long, EventFile> entry = files.floorEntry(number);
    return entry != null && number <= entry.getValue().last() ? entry.getValue() : null;
  }

  /**
   * Call before the parent of this finalized block loses its state, from one thread. It makes the
   * block's events durable, and those of some blocks above.
   *
   * @return false if a read has failed. The state must then stay until a later call succeeds
   */
  public boolean keep(long number) {
    try {
      if (fileOf(number) == null) {
        add(save(number));
      }
      return true;
    } catch (FailedRead.Gone tooSoon) {
      throw tooSoon.asFault();
    } catch (FailedRead failed) {
      if (failedAt != number) {
        failedAt = number;
        log.warn(
            "Old states stay until the events of #{} can be read: {}", number, failed.getMessage());
      }
      report(failed);
      return false;
    } catch (IOException e) {
      throw new LocalFault("cannot write events in " + folder + ": " + e, e);
    }
  }

  private EventFile save(long number) throws FailedRead, IOException {
    try {
      return collect(number).writeIn(folder);
    } catch (FailedRead.Damaged _) {
      // The bytes may have been spoiled on their way from the disk.
    }
    try {
      return collect(number).writeIn(folder);
    } catch (FailedRead.Damaged damaged) {
      // Waiting would keep every later state for ever.
      log.error("The events of #{} are lost, since {}", number, damaged.getMessage());
      report(damaged);
      return EventFile.lost(folder, number);
    }
  }

  private EventFile.Builder collect(long number) throws FailedRead {
    Header first = finalizedHeader(number);
    EventFile.Builder file = new EventFile.Builder(first.id(), fromStates(first));
    long last = Math.min(blocks.finalized().number(), number + BlockStore.JUSTIFIED_SPAN - 1);
    try {
      for (long next = number + 1; next <= last && fileOf(next) == null; next++) {
        Header block = finalizedHeader(next);
        if (file.blockBytes() >= ENOUGH_FILE_BYTES || !file.add(block.id(), fromStates(block))) {
          break;
        }
      }
    } catch (FailedRead _) {
      // That block will begin the next file, and is read again then.
    }
    return file;
  }

  private Header finalizedHeader(long number) throws FailedRead {
    return FailedRead.catching(() -> blocks.finalizedHeader(number));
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
    } catch (DamagedFile e) {
      throw new Damage(
          e.getMessage() + ". Move that file away: only those blocks' receipts are lost with it.",
          e);
    } catch (IOException e) {
      throw new LocalFault("cannot read the events in " + folder + ", which may be sound: " + e, e);
    }
  }
}
