package lab.bench;

import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import kestrel.codec.Header;
import kestrel.codec.Writer;
import kestrel.node.compare.Json;
import kestrel.store.GenesisFile;
import kestrel.store.Store;
import kestrel.store.StoreOptions;
import kestrel.trie.Cursor;

/**
 * A benchmark's folder. The state and the blocks in it serve again for a run that wants the same.
 */
record Workspace(Path path) {
  record MadeState(Workload workload, int rowBytes, long stateBytes) {}

  record MadeBlocks(Workload workload, int count, int wrongRoots) {}

  Path base() {
    return path.resolve("base");
  }

  Path node() {
    return path.resolve("node");
  }

  Path blocks() {
    return path.resolve("blocks.bin");
  }

  Path aftermath() {
    return path.resolve("aftermath.bin");
  }

  Path file(String name) {
    return path.resolve(name);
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
    deleteTree(base());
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
    Path note = path.resolve("blocks.json");
    if (Files.exists(note)) {
      MadeBlocks made = Json.read(note, MadeBlocks.class);
      if (made.workload.equals(workload) && made.count >= count) {
        return made;
      }
      Files.delete(note);
    }
    copyBaseToNode();
    try (Store store = openExisting(node(), options.unsynced())) {
      int wrongRoots = BlockMaker.writeChain(blocks(), store, workload, count);
      MadeBlocks made = new MadeBlocks(workload, count, wrongRoots);
      Json.write(note, made);
      return made;
    }
  }

  void copyBaseToNode() throws IOException {
    copyStore(base(), node());
  }

  /** Gives up the state, so that the files that the node rewrites do not take room twice. */
  void dropBase() throws IOException {
    Files.delete(path.resolve("state.json"));
    deleteTree(base());
  }

  /** A file of tables or rows never changes, so a copy shares it until one of them rewrites it. */
  static void copyStore(Path source, Path target) throws IOException {
    deleteTree(target);
    for (Path from : tree(source)) {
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
      Cursor pairs = new Cursor(store.state(store.genesis().hash()), new byte[0], null);
      while (pairs.advance()) {
        out.write(new Writer().bytes(pairs.key()).bytes(pairs.value()).toBytes());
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

  static void deleteTree(Path folder) throws IOException {
    if (Files.exists(folder)) {
      for (Path entry : tree(folder).reversed()) {
        Files.delete(entry);
      }
    }
  }

  private static List<Path> tree(Path folder) throws IOException {
    try (Stream<Path> walk = Files.walk(folder)) {
      return walk.sorted(Comparator.naturalOrder()).toList();
    }
  }
}
