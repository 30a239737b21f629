package lab;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders, which the JDK handles only a file at a time. */
public final class Folders {
  private Folders() {}

  /** The folder and all that is under it, each folder before its contents. */
  public static List<Path> tree(Path folder) throws IOException {
    try (Stream<Path> walk = Files.walk(folder)) {
      return walk.sorted().toList();
    }
  }

  /** Does nothing if there is no such folder. */
  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      for (Path entry : tree(folder).reversed()) {
        Files.delete(entry);
      }
    }
  }

  /** Replaces {@code to}, with nothing if there is no {@code from}. */
  public static void copy(Path from, Path to) throws IOException {
    delete(to);
    if (Files.exists(from)) {
      Files.createDirectories(requireNonNull(to.toAbsolutePath().getParent()));
      for (Path entry : tree(from)) {
        Files.copy(entry, to.resolve(from.relativize(entry)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
