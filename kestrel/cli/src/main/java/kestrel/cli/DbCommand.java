package kestrel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.chain.Blockchain;
import kestrel.chain.HighestFinalized;
import kestrel.crypto.Hash;
import kestrel.files.LosableFiles;
import kestrel.node.config.Config;
import kestrel.node.divergence.Divergence;
import kestrel.node.monitor.DiskSpeed;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.store.Store;
import kestrel.trie.RootBuilder;
import kestrel.trie.TrieCursor;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel db}. */
@Command(
    name = "db",
    description = "Inspects, verifies, exports and imports a stopped node's chain.")
public final class DbCommand {
  @Command(name = "inspect", description = "Says what the database holds.")
  void inspect(@Mixin ConfigOptions options) throws IOException {
    Config config = options.read();
    try (Store store = openExisting(config)) {
      Header finalized = store.finalized();
      row("Genesis", store.genesis().hash());
      row("Finalized", "#" + finalized.number() + " " + finalized.hash());
      row("State root", finalized.stateRoot());
      row("Set", store.blocks().setId() + ", of " + store.authorsAfter(finalized.hash()).size());
      row("Blocks from", "#" + store.blocks().oldest());
      store.blocks().unexecuted().ifPresent(blocks -> row("Not executed", blocks));
      row("States from", "#" + store.oldestStateNumber());
      row("Unfinalized", store.unfinalized().size() + " blocks");
      row("Diverged", store.divergence() == null ? "no" : "YES");
      new HighestFinalized(config.data(), store).loss().ifPresent(loss -> row("DATA LOST", loss));
    }
    try (Stream<Path> files = Files.walk(config.chainFolder())) {
      long bytes = files.filter(Files::isRegularFile).mapToLong(f -> f.toFile().length()).sum();
      row("On disk", "%,d MiB".formatted(bytes >> 20));
    }
  }

  @Command(
      name = "verify",
      description =
          "Checks every file against its checksums, and the finalized state and blocks against their hashes.")
  void verify(@Mixin ConfigOptions options) {
    Config config = options.read();
    try (Store store = openExisting(config)) {
      Optional<String> loss = new HighestFinalized(config.data(), store).loss();
      if (loss.isPresent()) {
        throw new OperatorError(
            loss.get() + ". Check the disk. See \"Restoring\" in docs/recovery.md.");
      }
      store.verifyFiles();
      if (Divergence.savedIn(store) instanceof Divergence found) {
        System.out.println("This node has diverged on " + found.rejected() + ".");
      }
      Header finalized = store.finalized();
      System.out.printf("%,d keys give the root of %s.%n", verifyState(store), finalized);
      System.out.printf("%,d blocks lead to it, each with its own body.%n", verifyBlocks(store));
      store
          .blocks()
          .unexecuted()
          .ifPresent(blocks -> System.out.println("Not executed: " + blocks));
    }
  }

  @Command(name = "measure", description = "Says whether the data folder's disk is fast enough.")
  void measure(@Mixin ConfigOptions options) throws IOException {
    DiskSpeed speed = DiskSpeed.measure(options.read().data());
    System.out.println(speed + " " + speed.complaint().orElse("That is enough."));
  }

  @Command(name = "export", description = "Writes finalized blocks, with their justifications.")
  void export(
      @Mixin ConfigOptions options,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file,
      @Option(names = "--from", paramLabel = "NUMBER", defaultValue = "1") long from,
      @Option(names = "--to", paramLabel = "NUMBER", description = "By default the last finalized.")
          @Nullable Long to)
      throws IOException {
    try (Store store = openExisting(options.read())) {
      long first = Math.max(1, store.blocks().oldest());
      long last = store.finalized().number();
      long until = to == null ? last : to;
      if (from < first || until > last || from > until) {
        throw new OperatorError("this node can export only blocks " + first + " to " + last);
      }
      ProgressLine progress = new ProgressLine("blocks");
      Stream<BlockFile.Item> items =
          LongStream.rangeClosed(from, until).mapToObj(number -> item(store, number, progress));
      BlockFile.write(file, store.genesis().hash(), items.iterator());
      Exports.reportOn(file).printf("Wrote blocks %d to %d to %s.%n", from, until, file);
      sayWhatItLacks(store, from, until);
    }
  }

  private static void sayWhatItLacks(Store store, long from, long until) {
    long justified = from - 1;
    for (long number = from; number <= until; number++) {
      Header header = store.blocks().finalizedHeader(number);
      if (store.blocks().justification(header.hash()) != null) {
        justified = number;
      } else if (header.announcement() != null) {
        throw new OperatorError(
            ("the file cannot be imported past block %s, which changes the set, since this node lacks"
                    + " its justification. A running archive fetches that from one that has it.")
                .formatted(header));
      }
    }
    if (justified < until) {
      System.err.printf(
          "No justification is kept for blocks %d to %d, so an import of this file alone leaves them unfinalized.%n",
          justified + 1, until);
    }
  }

  @Command(
      name = "import",
      description = "Executes and finalizes exported blocks. It may be repeated.")
  void importBlocks(
      @Mixin ConfigOptions options,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file,
      // Lets an old backup be restored with no checkpoint; there is no gain to measure. Off, since
      // validators that have left could forge a file. Turn it on only for one that a node of your
      // own wrote. See journal/bugs/fixed/import-trusts-old-keys.md.
      @Option(
              names = "--allow-expired",
              description = "Trust the file, though its validators may have withdrawn their stake.")
          boolean allowExpired)
      throws IOException {
    Config config = options.read();
    try (Blockchain chain = config.openChain()) {
      if (chain.store().divergence() != null) {
        throw new OperatorError("this node has diverged, and imports nothing (docs/recovery.md)");
      }
      if (allowExpired
          || Files.isRegularFile(file)
          || new BlockFileTrust(chain, file, config.checkpoint()).sought() == null) {
        importFrom(file, chain, config, allowExpired);
        return;
      }
      // It must be read twice, which a pipe cannot be.
      Path copy = config.data().resolve("piped-blocks");
      try (InputStream in = Files.newInputStream(file)) {
        LosableFiles.write(copy, in);
        importFrom(copy, chain, config, false);
      } finally {
        Files.deleteIfExists(copy);
      }
    }
  }

  private static void importFrom(Path file, Blockchain chain, Config config, boolean allowExpired)
      throws IOException {
    ProgressLine progress = new ProgressLine("blocks");
    BlockFileTrust trust = new BlockFileTrust(chain, file, config.checkpoint());
    BlockFileImport blocks =
        new BlockFileImport(chain, place -> allowExpired || trust.allows(place));
    Map<BlockFileImport.Outcome, Long> counts = new EnumMap<>(BlockFileImport.Outcome.class);
    BlockFile.read(
        file,
        chain.store().genesis().hash(),
        item -> {
          counts.merge(blocks.take(item, progress.count()), 1L, Long::sum);
          progress.step();
        });
    long added = counts.getOrDefault(BlockFileImport.Outcome.ADDED, 0L);
    System.out.printf(
        "Read %,d blocks, and added %,d. %s is finalized.%n",
        progress.count(), added, chain.store().finalized());
    if (counts.get(BlockFileImport.Outcome.TOO_OLD) instanceof Long tooOld) {
      String leftOut =
          ("%,d blocks were left out, since this node's history begins at block %,d."
                  + " A running archive fetches older ones from its peers. To have their states too, import the file into an empty chain folder")
              .formatted(tooOld, chain.store().blocks().oldest());
      if (added == 0 || config.storage().archive()) {
        throw new OperatorError(leftOut);
      }
      System.out.println(leftOut + ".");
    }
  }

  /** Checks each stored node against its parent's reference, and the root against the pairs. */
  private static long verifyState(Store store) {
    Header finalized = store.finalized();
    ProgressLine progress = new ProgressLine("keys");
    RootBuilder root = new RootBuilder();
    TrieCursor cursor = new TrieCursor(store.state(finalized.hash()).checked(), new byte[0], null);
    while (cursor.advance()) {
      root.add(cursor.key(), cursor.value());
      progress.step();
    }
    if (!root.finish().equals(finalized.stateRoot())) {
      throw damaged("the state does not give the root of " + finalized);
    }
    return progress.count();
  }

  private static long verifyBlocks(Store store) {
    ProgressLine progress = new ProgressLine("blocks");
    Hash expected = store.finalized().hash();
    long first = Math.max(1, store.blocks().oldest());
    for (long number = store.finalized().number(); number >= first; number--) {
      Block block = item(store, number, progress).block();
      if (!block.hash().equals(expected) || !block.bodyMatches()) {
        throw damaged("block " + number + " is not the one that was finalized");
      }
      expected = block.header().parentHash();
    }
    return progress.count();
  }

  private static BlockFile.Item item(Store store, long number, ProgressLine progress) {
    Block block = finalizedBlock(store, number);
    if (block == null) {
      throw damaged("block " + number + " is missing");
    }
    progress.step();
    return new BlockFile.Item(block, store.blocks().justification(block.hash()));
  }

  private static @Nullable Block finalizedBlock(Store store, long number) {
    Hash hash = store.blocks().finalizedHash(number);
    return hash == null ? null : store.blocks().block(hash);
  }

  static Store openExisting(Config config) {
    Store store = Store.openToLook(config.chainFolder(), config.genesis());
    store.warnings().forEach(System.err::println);
    return store;
  }

  private static OperatorError damaged(String problem) {
    return new OperatorError(
        "the database is damaged: " + problem + ". " + PlainErrors.IF_THE_CHAIN_IS_DAMAGED);
  }

  private static void row(String name, Object value) {
    System.out.printf("%-15s %s%n", name, value);
  }
}
