package kestrel.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Scratch files and notes, which are never synced. A power cut may leave any part of them. */
public final class LosableFiles {
  private LosableFiles() {}

  public static void write(Path file, byte[] bytes) throws IOException {
    Files.write(file, bytes);
  }

  public static void write(Path file, InputStream from) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      from.transferTo(out);
    }
  }

  /** A reader never finds the file empty meanwhile. */
  public static void overwriteStart(Path file, byte[] bytes) throws IOException {
    Files.write(file, bytes, CREATE, WRITE);
  }

  public static void append(Path file, String text) throws IOException {
    Files.writeString(file, text, UTF_8, CREATE, APPEND);
  }

  /** Replaces any file of the new name, atomically. */
  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
  }
}
