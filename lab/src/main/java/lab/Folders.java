package lab;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Whole folders. One that is not there counts as empty. */
public final class Folders {
  private Folders() {}

  public static void delete(Path folder) throws IOException {
    for (Path path : tree(folder).reversed()) {
      Files.delete(path);
    }
  }

  /** Replaces {@code to}. */
  public static void copy(Path from, Path to) throws IOException {
    delete(to);
    Files.createDirectories(requireNonNull(to.toAbsolutePath().getParent()));
    for (Path path : tree(from)) {
      Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  private static List<Path> tree(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> tree = Files.walk(folder)) {
      return tree.toList();
    }
  }
}
