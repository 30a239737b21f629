package kestrel.rpc;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import kestrel.chain.RecentBlockCache;
import kestrel.crypto.Hash;
import kestrel.execution.host.Substitutes;
import kestrel.execution.host.Substitutes.Substitute;
import kestrel.metadata.EventRecords;
import kestrel.metadata.Metadata;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.wire.BoundedMap;
import kestrel.rpc.json.Encoded;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.WasmModule;
import kestrel.store.Store;
import kestrel.store.api.FailedRead;
import kestrel.store.api.StoredEvents;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads each block's events once, by the program that ran it, and holds those used lately. */
final class EventReader {
  private static final Logger log = LoggerFactory.getLogger(EventReader.class);
  private static final long HELD_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 32 << 20);
  private static final int LATEST_BLOCKS = 8;
  private static final int HELD_PROGRAMS = 16;
  private static final int METADATA_FORMAT = 14;

  /** A thousand feeds ask for a new block at once, and all but one wait for that one. */
  private static final class Entry {
    @Nullable BlockEvents events;
    long countedBytes;
  }

  private final Store store;
  private final RecentBlockCache blocks;
  private final Substitutes substitutes;
  private final Map<Hash, Optional<Metadata>> programs = new BoundedMap<>(HELD_PROGRAMS);
  private final LinkedHashMap<Hash, Entry> held = new LinkedHashMap<>(64, 0.75f, true);

  /** The last few finalized blocks, by number. No reader of history pushes these out. */
  private final AtomicReferenceArray<@Nullable BlockEvents> latest =
      new AtomicReferenceArray<>(LATEST_BLOCKS);

  private long heldBytes;
  private volatile String lastDamage = "";

  EventReader(Store store, RecentBlockCache blocks, Substitutes substitutes) {
    this.store = store;
    this.blocks = blocks;
    this.substitutes = substitutes;
  }

  /** For a finalized block. */
  TransactionReceipt receipt(Header block, int index) {
    if (of(block) instanceof BlockEvents events) {
      return events.receipt(index);
    }
    throw Errors.noReceipt(block.number());
  }

  /** For a block that holds the transaction. It may have lost, or been forgotten, since. */
  Encoded receipt(Hash block, Hash transaction) {
    BlockEvents events = ifHeld(block);
    if (events == null) {
      Header header = blocks.header(block);
      if (header == null) {
        throw Errors.pruned();
      }
      events = of(header);
      if (events == null) {
        throw Errors.noReceipt(header.number());
      }
    }
    return events.receipt(transaction);
  }

  private @Nullable BlockEvents ifHeld(Hash block) {
    Entry entry;
    synchronized (this) {
      entry = held.get(block);
    }
    if (entry == null) {
      return null;
    }
    synchronized (entry) {
      return entry.events;
    }
  }

  /** For a block at or below F. Null if this node does not have them. */
  @Nullable BlockEvents ofFinalized(long number) {
    int place = (int) (number % LATEST_BLOCKS);
    if (latest.get(place) instanceof BlockEvents known && known.header.number() == number) {
      return known;
    }
    BlockEvents events = blocks.finalizedAt(number) instanceof Header header ? of(header) : null;
    if (number > store.finalized().number() - LATEST_BLOCKS) {
      latest.set(place, events);
    }
    return events;
  }

  /** Null if this node does not have them. */
  @Nullable BlockEvents of(Header block) {
    Entry entry = entryOf(block.hash());
    synchronized (entry) {
      if (entry.events == null) {
        try {
          entry.events = read(block);
        } finally {
          count(block.hash(), entry);
        }
      }
      return entry.events;
    }
  }

  private synchronized Entry entryOf(Hash block) {
    return held.computeIfAbsent(block, _ -> new Entry());
  }

  private synchronized void count(Hash block, Entry entry) {
    if (held.remove(block, entry) && entry.events != null) {
      entry.countedBytes = entry.events.heldBytes();
      heldBytes += entry.countedBytes;
      while (heldBytes > HELD_BYTES && !held.isEmpty()) {
        heldBytes -= held.pollFirstEntry().getValue().countedBytes;
      }
      held.put(block, entry);
    }
  }

  private @Nullable BlockEvents read(Header block) {
    try {
      while (true) {
        StoredEvents stored = store.events(block);
        try {
          return new BlockEvents(block, recordsOf(block, stored), () -> bodyOf(block));
        } catch (FailedRead.Gone _) {
          // The program was to come from a state that has just gone. The store will look elsewhere.
        }
      }
    } catch (FailedRead failed) {
      switch (failed) {
        case FailedRead.Gone _ -> {}
        case FailedRead.TryAgain _ -> throw failed.asFault();
        case FailedRead.Damaged _ -> report(block, failed);
      }
      return null;
    }
  }

  private void report(Header block, FailedRead damage) {
    store.report(damage);
    if (!lastDamage.equals(damage.toString())) {
      lastDamage = damage.toString();
      log.warn("Cannot read the events of {}: {}", block, damage.getMessage());
    }
  }

  private Block bodyOf(Header header) {
    if (blocks.block(header.hash()) instanceof Block block) {
      return block;
    }
    throw Errors.noEvents(header.number());
  }

  private @Nullable EventRecords recordsOf(Header block, StoredEvents stored) throws FailedRead {
    Optional<Metadata> metadata = metadataOf(block, stored);
    try {
      return metadata.map(each -> new EventRecords(each, stored.pages())).orElse(null);
    } catch (DecodeException _) {
      return null;
    }
  }

  private Optional<Metadata> metadataOf(Header block, StoredEvents stored) throws FailedRead {
    Substitute other = substitutes.at(block.number() - 1, stored.programHash());
    Hash program = other == null ? stored.programHash() : other.hash();
    synchronized (programs) {
      if (!programs.containsKey(program)) {
        programs.put(program, metadataIn(other == null ? stored.program().get() : other.code()));
      }
      return requireNonNull(programs.get(program));
    }
  }

  private static Optional<Metadata> metadataIn(byte[] code) {
    try {
      return Optional.ofNullable(WasmModule.parse(code).customSection("tessera_metadata"))
          .map(section -> Metadata.decode(section, METADATA_FORMAT));
    } catch (DecodeException | InvalidProgramException _) {
      return Optional.empty();
    }
  }
}
