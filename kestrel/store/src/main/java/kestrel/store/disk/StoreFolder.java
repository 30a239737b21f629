package kestrel.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import kestrel.files.DurableFiles;
import kestrel.files.Existence;
import kestrel.protocol.LocalFault;
import kestrel.store.api.StoreRefused;

/** A store's folder, which a file marks as ours before anything else is put there. */
public record StoreFolder(Path path) {
  /**
   * It stands for the whole data folder. Raise it with each stored format that an earlier release
   * would misread, or leave half updated.
   */
  private static final String FORMAT = "kestrel store, format 4";

  /** Releases 0.2.0 and 0.3.0 both wrote the second. */
  private static final List<String> EARLIER_FORMATS =
      List.of("kestrel store, format 2", "kestrel store, format 3");

  public Path chain() {
    return path.resolve("chain");
  }

  public Path state() {
    return path.resolve("state");
  }

  public Path rows() {
    return path.resolve("rows");
  }

  public Path events() {
    return path.resolve("events");
  }

  public Path divergence() {
    return path.resolve("divergence");
  }

  private Path marker() {
    return path.resolve("FORMAT");
  }

  /** Makes the folder a store's if it is new or empty, and refuses anyone else's. */
  public void markAsStore() {
    try {
      Files.createDirectories(path);
      if (Existence.isThere(marker()) && Files.size(marker()) > 0) {
        checkFormat();
        checkParts();
      } else {
        checkEmpty();
        DurableFiles.overwrite(marker(), 0, (FORMAT + "\n").getBytes(UTF_8), true);
      }
      Files.createDirectories(chain());
      Files.createDirectories(state());
      Files.createDirectories(rows());
      Files.createDirectories(events());
      DurableFiles.syncFoldersAbove(marker());
    } catch (IOException e) {
      throw new StoreRefused("cannot use " + path + " for the database: " + e, e);
    }
  }

  /** From now on an earlier release refuses the folder. Call it before anything new is written. */
  public void raiseFormat() {
    try {
      if (!Files.readString(marker()).strip().equals(FORMAT)) {
        DurableFiles.write(marker(), FORMAT + "\n");
      }
    } catch (IOException e) {
      throw new LocalFault("cannot write " + marker() + ": " + e, e);
    }
  }

  private void checkFormat() throws IOException {
    String found = Files.readString(marker()).strip();
    if (!found.equals(FORMAT) && !EARLIER_FORMATS.contains(found)) {
      throw new StoreRefused(
          "%s holds \"%s\", and this version reads \"%s\". Run the release that wrote it, or sync into an empty folder."
              .formatted(path, found, FORMAT));
    }
  }

  /** The chain's database is made first, and a new one would have the states deleted. */
  private void checkParts() {
    if (RocksDatabase.exists(state()) && !RocksDatabase.exists(chain())) {
      throw new StoreRefused(
          "%s is missing or empty. Put it back, or move all of %s aside to start anew."
              .formatted(chain(), path));
    }
  }

  /** A file system of its own comes with one folder. */
  private void checkEmpty() throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      if (entries.anyMatch(entry -> !entry.equals(marker()) && !entry.endsWith("lost+found"))) {
        throw new StoreRefused(
            path + " is not empty and is not a Kestrel database. Choose another folder.");
      }
    }
  }

  public void delete() {
    deleteTree(chain());
    deleteTree(state());
    deleteTree(rows());
    deleteTree(events());
    deleteTree(divergence());
    deleteTree(marker());
  }

  public static void deleteTree(Path root) {
    try (Stream<Path> walk = Existence.isThere(root) ? Files.walk(root) : Stream.empty()) {
      List<Path> deepestFirst = walk.sorted(Comparator.reverseOrder()).toList();
      for (Path entry : deepestFirst) {
        Files.delete(entry);
      }
    } catch (IOException e) {
      throw new LocalFault("cannot delete " + root + ": " + e, e);
    }
  }
}
