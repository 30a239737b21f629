package lab.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import kestrel.conformance.Json;
import lab.Folders;

/**
 * A seed cannot replay the nodes' timing, so the record of a failed run may be the only trace of a
 * bug. The next run in the same folder sets it aside.
 */
public final class FailedRuns {
  public static final String RECORD = "out";
  public static final String JUDGED = "judged";

  private FailedRuns() {}

  /**
   * Clears the folder's verdict. Unless that was a pass, it gives the new folder in it that has the
   * run's record, reports and logs.
   */
  public static Optional<Path> setAside(Path folder) throws IOException {
    Path report = folder.resolve(JUDGED).resolve("report.json");
    if (Files.exists(report) && Json.parse(Files.readString(report)).path("passed").asBoolean()) {
      Folders.delete(folder.resolve(JUDGED));
      return Optional.empty();
    }
    Path record = folder.resolve(RECORD);
    boolean hasRecord = Files.isDirectory(record) && !Lines.files(record).isEmpty();
    if (!hasRecord && !Files.exists(report)) {
      return Optional.empty();
    }
    int number = 1;
    while (Files.exists(folder.resolve("failed-" + number))) {
      number++;
    }
    Path kept = folder.resolve("failed-" + number);
    Path nodes = folder.resolve("nodes");
    for (Path path : Files.exists(nodes) ? Folders.tree(nodes) : List.<Path>of()) {
      if (path.endsWith("node.log") || path.endsWith("node.toml")) {
        move(path, folder, kept);
      }
    }
    move(record, folder, kept);
    move(folder.resolve(JUDGED), folder, kept);
    return Optional.of(kept);
  }

  private static void move(Path path, Path from, Path to) throws IOException {
    if (Files.exists(path)) {
      Path target = to.resolve(from.relativize(path));
      Files.createDirectories(target.getParent());
      Files.move(path, target);
    }
  }
}
