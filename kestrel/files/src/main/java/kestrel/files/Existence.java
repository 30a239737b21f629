package kestrel.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Whether a path is there. {@link Files#exists} also says no when the disk fails to answer, and a
 * node would then replace what it takes for absent (S1).
 */
public final class Existence {
  private Existence() {}

  public static boolean isThere(Path path) throws IOException {
    return attributesOf(path) != null;
  }

  /** Null if there is no such path. */
  static @Nullable BasicFileAttributes attributesOf(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (NoSuchFileException absent) {
      return null;
    }
  }
}
