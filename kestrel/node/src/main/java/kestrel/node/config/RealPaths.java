package kestrel.node.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a path leads once symbolic links are followed, even if its end has yet to be made. */
public final class RealPaths {
  private RealPaths() {}

  public static Path of(Path path) {
    try {
      return follow(path.toAbsolutePath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path follow(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent == null || Files.exists(path)) {
      return path.toRealPath();
    }
    // A loop of links neither exists nor is known not to, and fails where it is used.
    return Files.isSymbolicLink(path) && Files.notExists(path)
        ? follow(parent.resolve(Files.readSymbolicLink(path)))
        : follow(parent).resolve(path.getFileName()).normalize();
  }
}
