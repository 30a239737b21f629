package kestrel.node.peers;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import kestrel.engine.Engine;
import kestrel.files.DurableFiles;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.wire.Lane;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Peers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the best of the address book across restarts, so that a node can come back while its boot
 * nodes are down. The file is one Peers message (N2), and is believed no more than a peer's. It can
 * be learned again, so failing to read or write it stops nothing.
 */
public final class SavedAddresses {
  private static final Logger log = LoggerFactory.getLogger(SavedAddresses.class);
  private static final long FIRST_PERIOD_MILLIS = 5_000;
  private static final long MAX_PERIOD_MILLIS = 60_000;

  private final Path file;
  private final Executor writer;
  private Set<Peers.Entry> saved = Set.of();
  private long periodMillis = FIRST_PERIOD_MILLIS;
  private long nextMillis;

  public SavedAddresses(Path data, Executor writer) {
    this.file = data.resolve("addresses");
    this.writer = writer;
  }

  public Peers read() {
    try (InputStream in = Files.newInputStream(file)) {
      if (Message.decode(in.readNBytes(Lane.URGENT.maxMessageBytes())) instanceof Peers peers) {
        return peers;
      }
      throw new DecodeException("it is no list of addresses");
    } catch (NoSuchFileException _) {
      log.debug("No addresses were saved in {}", file);
    } catch (IOException | DecodeException e) {
      log.warn(
          "Starting from the boot nodes alone, since {} is unreadable: {}", file, e.getMessage());
    }
    return new Peers(List.of());
  }

  /** Call on the consensus thread. */
  public void saveIfDue(Engine engine, long nowMillis) {
    if (nowMillis < nextMillis) {
      return;
    }
    nextMillis = nowMillis + periodMillis;
    Peers best = engine.addresses();
    Set<Peers.Entry> entries = Set.copyOf(best.entries());
    if (!entries.equals(saved)) {
      saved = entries;
      periodMillis = Math.min(2 * periodMillis, MAX_PERIOD_MILLIS);
      writer.execute(() -> write(best));
    }
  }

  /** Call on the consensus thread, as it ends. */
  public void saveNow(Engine engine) {
    write(engine.addresses());
  }

  private synchronized void write(Peers addresses) {
    try {
      DurableFiles.write(file, out -> out.write(addresses.encode()));
    } catch (IOException e) {
      log.warn("Could not save peers' addresses in {}: {}", file, e.toString());
    }
  }
}
