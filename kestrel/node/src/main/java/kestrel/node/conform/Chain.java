package kestrel.node.conform;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.codec.Header;
import kestrel.codec.Schedule;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.execution.BlockExecutor;
import kestrel.execution.Importer;
import kestrel.node.Scratch;
import kestrel.store.Store;
import kestrel.store.StoreOptions;
import org.jspecify.annotations.Nullable;

/** The chain that {@code init} made: a real store, and the seeds that may seal its blocks (C4). */
final class Chain implements AutoCloseable {
  private final BlockExecutor executor;
  private final StoreOptions options;
  private final Map<Key, SigningKey> keys = new HashMap<>();
  private final Scratch scratch = new Scratch("kestrel-conform");
  private final Path genesisFile;
  private final Path dir;
  private @Nullable Store store;
  private @Nullable Importer importer;

  /** Opens nothing yet, so that whatever fails later can be cleaned up by closing. */
  Chain(Request init, BlockExecutor executor, StoreOptions options) {
    this.options = options;
    this.executor = executor;
    for (byte[] seed : init.get("seeds").byteStrings()) {
      SigningKey key = SigningKey.fromSeed(seed);
      keys.put(key.key(), key);
    }
    byte[] genesis = init.has("genesis") ? init.get("genesis").bytes() : null;
    Path givenFile = genesis == null ? Path.of(init.get("genesis_file").text()) : null;
    Path givenDir = init.has("dir") ? Path.of(init.get("dir").text()) : null;
    try {

      genesisFile =
          givenFile != null ? givenFile : Files.write(scratch.folder().resolve("genesis"), genesis);
      dir = givenDir != null ? givenDir : scratch.folder().resolve("chain");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void reopen() {
    closeStore();
    store = Store.open(dir, genesisFile, options);
    importer = new Importer(store, executor);
  }

  Store store() {
    return requireNonNull(store, "the database is not open");
  }

  Importer importer() {
    return requireNonNull(importer, "the database is not open");
  }

  /** Null unless the block is known. */
  @Nullable Header known(Hash hash) {
    return store().hasState(hash) ? store().blocks().header(hash) : null;
  }

  /** Null unless the block is known, and not below the last finalized. */
  @Nullable Header extensible(Hash hash) {
    Header header = known(hash);
    return header == null || header.number() < store().finalized().number() ? null : header;
  }

  /** B3. */
  boolean passes(Header parent, Header header) {
    return Schedule.passes(store().genesis(), store().authorsAfter(parent.hash()), parent, header);
  }

  Key author(Header parent, long slot, long rank) {
    List<Key> authors =
        Schedule.authors(store().genesis(), store().authorsAfter(parent.hash()), slot);
    if (rank >= authors.size()) {
      throw new IllegalArgumentException("there is no rank " + rank);
    }
    return authors.get((int) rank);
  }

  SigningKey secretOf(Key author) {
    SigningKey key = keys.get(author);
    if (key == null) {
      throw new IllegalArgumentException("init gave no seed for the author, " + author);
    }
    return key;
  }

  @Override
  public void close() {
    closeStore();
    scratch.close();
  }

  private void closeStore() {
    if (store != null) {
      store.close();
    }
    store = null;
    importer = null;
  }
}
