package kestrel.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.function.Predicate.not;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.files.Existence;
import kestrel.files.FileDisk;
import kestrel.node.config.Config;
import kestrel.node.pool.AcceptedFile;
import kestrel.node.pool.ExportedNames;
import kestrel.node.pool.KeeperList;
import kestrel.node.pool.ListOwner;
import kestrel.protocol.OperatorError;
import kestrel.store.GenesisFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Hands over what a node has promised its clients to keep (R5.2). */
@Command(
    name = "accepted",
    description = "Moves the transactions that a stopped node has accepted from its clients.")
final class AcceptedCommand {
  @Command(
      name = "export",
      description =
          "Writes them to FILE, and whose copies they are to FILE.names. The node keeps them too.")
  void export(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException {
    var count = exportTo(file, config.read());
    Exports.reportOn(file).printf("Wrote %d transactions to %s.%n", count, file);
  }

  @Command(name = "import", description = "Takes over those that another node exported.")
  void takeOver(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException {
    System.out.printf("This node keeps those %d transactions.%n", importFrom(file, config.read()));
  }

  /** Where an export says for which peers each is kept. A link may be {@code /dev/stdout}. */
  static Path namesBeside(Path file) throws IOException {
    return Path.of((Files.isRegularFile(file) ? file.toRealPath() : file) + ".names");
  }

  static int exportTo(Path file, Config config) throws IOException {
    if (!AcceptedFile.isIn(config.transactionsFolder()) && !hasOwnChain(config)) {
      throw new OperatorError(
          "nothing was written, since no Kestrel has run on "
              + config.data()
              + ". Is it the right folder, for this client, and is its disk mounted?");
    }
    try (AcceptedFile acceptedFile = acceptedFileOf(config)) {
      AcceptedFile.Contents contents = acceptedFile.read();
      Hash genesis = GenesisFile.header(config.genesis()).hash();
      boolean hasIdentity = Existence.isThere(config.identityFile());
      Key identity = hasIdentity ? config.identity().key() : Key.fromBytes(Hash.ZERO.toBytes());
      ListOwner owner = new ListOwner(genesis, config.data(), identity);
      if (KeeperList.showsOld(new FileDisk(config.keepersFolder()), owner, contents.stamps())) {
        throw new OperatorError(
            "nothing was written, since "
                + config.data()
                + " is older than its list of keepers."
                + " Run the node until they have given back what it had accepted.");
      }
      List<Key> keepers = new ArrayList<>(acceptedFile.heirOf());
      if (hasIdentity) {
        keepers.add(identity);
      }
      Path names = namesBeside(file);
      boolean isPipe = Files.exists(file) && !Files.isRegularFile(file);
      write(file, contents.lines());
      if (!isPipe) {
        write(names, ExportedNames.of(keepers, contents.kept()).lines());
      }
      return contents.kept().size();
    }
  }

  static int importFrom(Path file, Config config) throws IOException {
    if (Files.exists(config.operatorAddressFile())
        && Files.exists(config.chainFolder())
        && !hasOwnChain(config)
        && !AcceptedFile.isIn(config.transactionsFolder())) {
      throw new OperatorError(
          "nothing was taken, since another client has run on " + config.data());
    }
    ExportedNames names = ExportedNames.NONE;
    if (Existence.isThere(namesBeside(file))) {
      try (Stream<String> lines = Files.lines(namesBeside(file))) {
        names =
            ExportedNames.parse(lines.filter(not(String::isBlank)), namesBeside(file).toString());
      }
    }
    try (AcceptedFile acceptedFile = acceptedFileOf(config);
        Stream<String> lines = Files.lines(file)) {
      return acceptedFile.takeOver(lines.filter(not(String::isBlank)), file.toString(), names);
    }
  }

  private static boolean hasOwnChain(Config config) {
    return Files.exists(config.chainFolder().resolve("FORMAT"));
  }

  private static void write(Path file, Stream<String> all) throws IOException {
    Iterator<String> lines = all.iterator();
    DurableFiles.write(
        file,
        out -> {
          while (lines.hasNext()) {
            out.write((lines.next() + "\n").getBytes(US_ASCII));
          }
        });
  }

  private static AcceptedFile acceptedFileOf(Config config) throws IOException {
    return AcceptedFile.lock(new FileDisk(config.transactionsFolder()));
  }
}
