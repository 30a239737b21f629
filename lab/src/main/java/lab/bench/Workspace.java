package lab.bench;

import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.GenesisFile;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.trie.TrieCursor;
import lab.Folders;

/**
 * A benchmark's folder. The state and the blocks in it serve again for a run that wants the same.
 */
record Workspace(Path path) {
  record MadeState(Workload workload, int rowBytes, long stateBytes) {}

  record MadeBlocks(Workload workload, int count, int wrongRoots) {}

  /** {@code parts} has one entry for each block. */
  record MadeAftermath(
      String tip, Aftermath.Shape shape, List<Aftermath.Part> parts, int wrongRoots) {}

  Path base() {
    return path.resolve("base");
  }

  /** The measured node's home: its configuration, log and data. */
  Path node() {
    return path.resolve("node");
  }

  /** The store of a Kestrel node whose home this is. */
  static Path storeIn(Path home) {
    return home.resolve("data/chain");
  }

  Path blocks() {
    return path.resolve("blocks.bin");
  }

  Path aftermath() {
    return path.resolve("aftermath.bin");
  }

  static Store openExisting(Path folder, StoreOptions options) {
    return Store.open(
        folder,
        options,
        _ -> {
          throw new IllegalStateException(folder + " holds no state");
        });
  }

  MadeState makeState(Workload workload, StoreOptions options) throws IOException {
    Path note = path.resolve("state.json");
    if (Files.exists(note)) {
      MadeState made = Json.read(note, MadeState.class);
      if (made.workload.equals(workload) && made.rowBytes == options.rowBytes()) {
        return made;
      }
      Files.delete(note);
    }
    Folders.delete(base());
    long stateBytes;
    try (Store store = Store.open(base(), options, workload::load)) {
      store.awaitIdle();
      System.err.println("Measuring the state...");
      stateBytes = TrieSize.of(store.state(store.genesis().hash()));
    }
    // Opening moves the log into tables, so that no copy has that to do while it is timed.
    openExisting(base(), options).close();
    MadeState made = new MadeState(workload, options.rowBytes(), stateBytes);
    Json.write(note, made);
    return made;
  }

  MadeBlocks makeBlocks(Workload workload, int count, StoreOptions options) throws IOException {
    Path note = path.resolve("chain.json");
    if (Files.exists(note)) {
      MadeBlocks made = Json.read(note, MadeBlocks.class);
      if (made.workload.equals(workload) && made.count >= count) {
        return made;
      }
      Files.delete(note);
    }
    try (Store store = openCopy(base(), options)) {
      int wrongRoots = BlockMaker.writeChain(blocks(), store, workload, count);
      MadeBlocks made = new MadeBlocks(workload, count, wrongRoots);
      Json.write(note, made);
      return made;
    } finally {
      Folders.delete(scratch());
    }
  }

  /** Works on a copy of the dead node's store, so that the node itself must recover. */
  MadeAftermath makeAftermath(
      Workload workload, BlockFile chain, Aftermath.Shape shape, StoreOptions options)
      throws IOException {
    Path note = path.resolve("aftermath.json");
    String tip = chain.headers().getLast().hash().toString();
    if (Files.exists(note)) {
      MadeAftermath made = Json.read(note, MadeAftermath.class);
      if (made.tip.equals(tip) && made.shape.equals(shape) && made.parts.size() == shape.blocks()) {
        return made;
      }
      Files.delete(note);
    }
    try (Store store = openCopy(storeIn(node()), options);
        BlockMaker maker = new BlockMaker(store, workload, aftermath(), shape.blocks())) {
      chain.headers().stream()
          .skip(store.finalized().number())
          .forEach(header -> maker.take(chain.block(header.hash())));
      Aftermath aftermath = new Aftermath(workload, maker, chain.headers().getLast());
      MadeAftermath made = new MadeAftermath(tip, shape, aftermath.make(shape), maker.wrongRoots());
      Json.write(note, made);
      return made;
    } finally {
      Folders.delete(scratch());
    }
  }

  /** One at a time. The caller deletes {@link #scratch}. */
  Store openCopy(Path source, StoreOptions options) throws IOException {
    copyStore(source, scratch());
    return openExisting(scratch(), options.unsynced());
  }

  Path scratch() {
    return path.resolve("copy");
  }

  /** Makes a folder the home of a new Kestrel node that has the state, and gives its genesis. */
  Header install(Path home) throws IOException {
    Folders.delete(home);
    Files.createDirectories(storeIn(home));
    copyStore(base(), storeIn(home));
    return writeGenesisHeader(home.resolve("genesis.bin"));
  }

  /** Gives up the state, so that the files that the node rewrites do not take room twice. */
  void dropBase() throws IOException {
    Files.delete(path.resolve("state.json"));
    Folders.delete(base());
  }

  /** A file of tables or rows never changes, so a copy shares it until one of them rewrites it. */
  static void copyStore(Path source, Path target) throws IOException {
    Folders.delete(target);
    for (Path from : Folders.tree(source)) {
      Path to = target.resolve(source.relativize(from));
      if (from.toString().matches(".*[.](sst|rows)")) {
        Files.createLink(to, from);
      } else {
        Files.copy(from, to);
      }
    }
  }

  /** The same state as a genesis file (X10), for another client. */
  Path writeGenesisFile() throws IOException {
    Path file = path.resolve("genesis.bin");
    try (Store store = openExisting(base(), StoreOptions.defaults());
        OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
      out.write(GenesisFile.opening(store.genesis()));
      TrieCursor pairs = new TrieCursor(store.state(store.genesis().hash()), new byte[0], null);
      while (pairs.advance()) {
        out.write(new ScaleWriter().bytes(pairs.key()).bytes(pairs.value()).toBytes());
      }
    }
    return file;
  }

  /** A genesis file with no pairs. It does for a node that joins, or has its database already. */
  Header writeGenesisHeader(Path file) throws IOException {
    try (Store store = openExisting(base(), StoreOptions.defaults())) {
      Files.write(file, GenesisFile.opening(store.genesis()));
      return store.genesis();
    }
  }

  /** Files may come and go meanwhile. */
  static long size(Path path) {
    File[] inside = path.toFile().listFiles();
    return inside == null
        ? path.toFile().length()
        : Stream.of(inside).mapToLong(file -> size(file.toPath())).sum();
  }
}
