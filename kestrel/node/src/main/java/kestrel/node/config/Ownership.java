package kestrel.node.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.protocol.OperatorError;
import org.jspecify.annotations.Nullable;

/** A node's files are private, so a service cannot open those that root has written. */
public final class Ownership {
  private static final String ROOT = "root";

  private Ownership() {}

  /** Call before writing to this file or folder. */
  public static void refuseRootIfAnothers(@Nullable Path path) {
    if (path == null || !System.getProperty("user.name").equals(ROOT) || !Files.exists(path)) {
      return;
    }
    try {
      String owner = Files.getOwner(path).getName();
      if (!owner.equals(ROOT)) {
        throw new OperatorError(
            "%s belongs to %s, who could not use the files that root would leave there. Run this after: runuser -u %2$s --"
                .formatted(path, owner));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
