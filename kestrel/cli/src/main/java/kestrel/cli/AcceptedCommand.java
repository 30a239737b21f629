package kestrel.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import kestrel.node.config.Config;
import kestrel.node.service.JournalFile;
import kestrel.signer.FileDisk;
import kestrel.store.disk.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Hands over what a node has promised its clients to keep (R5.2). */
@Command(
    name = "accepted",
    description = "Moves the transactions that a stopped node has accepted from its clients.")
final class AcceptedCommand {
  @Command(name = "export", description = "Writes them, one on each line. The node keeps them too.")
  void export(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException {
    System.out.printf("Wrote %d transactions to %s.%n", exportTo(file, config.read()), file);
  }

  @Command(name = "import", description = "Takes over those that another node exported.")
  void takeOver(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException {
    System.out.printf("This node keeps those %d transactions.%n", importFrom(file, config.read()));
  }

  static int exportTo(Path file, Config config) throws IOException {
    try (JournalFile journal = journalOf(config)) {
      Iterator<String> lines = journal.lines().iterator();
      AtomicInteger count = new AtomicInteger();
      DurableFiles.write(
          file,
          out -> {
            while (lines.hasNext()) {
              out.write((lines.next() + "\n").getBytes(US_ASCII));
              count.incrementAndGet();
            }
          });
      return count.get();
    }
  }

  static int importFrom(Path file, Config config) throws IOException {
    try (JournalFile journal = journalOf(config);
        Stream<String> lines = Files.lines(file)) {
      return journal.takeOver(lines.filter(line -> !line.isBlank()), file.toString());
    }
  }

  private static JournalFile journalOf(Config config) throws IOException {
    return JournalFile.lock(new FileDisk(config.transactionsFolder()));
  }
}
