package kestrel.node.stake;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reports of offences that the program has not yet dealt with, each in a file named after its
 * offender, so that they are made again after a restart. A fault of the disk costs only that.
 */
public final class SavedReports {
  private static final Logger log = LoggerFactory.getLogger(SavedReports.class);
  private static final String SUFFIX = ".report";

  private final Path folder;

  public SavedReports(Path data) {
    this.folder = data.resolve("evidence");
  }

  Map<Key, Transaction> load() {
    Map<Key, Transaction> reports = new HashMap<>();
    if (!Files.isDirectory(folder)) {
      return reports;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
      for (Path file : files) {
        try {
          Key offender = Key.fromHex(file.getFileName().toString().replace(SUFFIX, ""));
          reports.put(offender, Transaction.decode(Files.readAllBytes(file)));
        } catch (IOException | DecodeException | IllegalArgumentException e) {
          log.warn(
              "The report in {} cannot be read, and is not made again: {}", file, e.toString());
        }
      }
    } catch (IOException e) {
      log.warn("The reports in {} cannot be listed: {}", folder, e.toString());
    }
    return reports;
  }

  /** An offender can sign twice without end, and must not have the disk written each time. */
  void save(Key offender, Transaction report) {
    if (Files.exists(fileOf(offender))) {
      return;
    }
    try {
      DurableFiles.write(fileOf(offender), out -> out.write(report.encode()));
    } catch (IOException e) {
      log.warn(
          "{} cannot be written, so a restart would lose the report: {}",
          fileOf(offender),
          e.toString());
    }
  }

  void delete(Key offender) {
    try {
      DurableFiles.delete(fileOf(offender));
    } catch (IOException e) {
      log.warn("{} is no longer needed, but cannot be deleted: {}", fileOf(offender), e.toString());
    }
  }

  private Path fileOf(Key offender) {
    return folder.resolve(offender + SUFFIX);
  }
}
