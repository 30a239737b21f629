package kestrel.conformance.ops;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.chain.BlockImporter;
import kestrel.conformance.TempFolder;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.SigningKey;
import kestrel.execution.BlockExecutor;
import kestrel.files.LosableFiles;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Header;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import org.jspecify.annotations.Nullable;

/** The chain that {@code init} made: a real store, and the seeds that may seal its blocks (C4). */
final class TargetChain implements AutoCloseable {
  private final BlockExecutor executor;
  private final StoreOptions options;
  private final Map<Key, SigningKey> keys = new HashMap<>();
  private final TempFolder scratch = new TempFolder("kestrel-conform");
  private final Path genesisFile;
  private final Path dir;
  private @Nullable Store store;
  private @Nullable BlockImporter importer;

  /** Opens nothing yet, so that whatever fails later can be cleaned up by closing. */
  TargetChain(OpRequest init, BlockExecutor executor, StoreOptions options) {
    this.options = options;
    this.executor = executor.with(init.substitutes());
    for (byte[] seed : init.get("seeds").byteStrings()) {
      SigningKey key = SigningKey.fromSeed(seed);
      keys.put(key.key(), key);
    }
    byte[] genesis = init.has("genesis") ? init.get("genesis").bytes() : null;
    Path givenFile = genesis == null ? Path.of(init.get("genesis_file").text()) : null;
    Path givenDir = init.has("dir") ? Path.of(init.get("dir").text()) : null;
    try {

      genesisFile =
          givenFile != null
              ? givenFile
              : written(scratch.folder().resolve("genesis"), requireNonNull(genesis));
      dir = givenDir != null ? givenDir : scratch.folder().resolve("chain");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void reopen() {
    closeStore();
    store = Store.open(dir, genesisFile, options);
    importer = new BlockImporter(store, executor);
  }

  Store store() {
    return requireNonNull(store, "the database is not open");
  }

  BlockImporter importer() {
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

  Key author(Header parent, long slot, long rank) {
    List<Key> authors =
        AuthorSchedule.authors(
            store().genesis(), store().authorsAfter(parent.hash()), parent, slot);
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

  private static Path written(Path file, byte[] bytes) throws IOException {
    LosableFiles.write(file, bytes);
    return file;
  }
}
