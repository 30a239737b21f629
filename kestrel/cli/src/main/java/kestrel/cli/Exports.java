package kestrel.cli;

import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;

final class Exports {
  private Exports() {}

  /** A pipe may be the standard output, where a word to the operator would spoil the export. */
  static PrintStream reportOn(Path file) {
    return Files.isRegularFile(file) ? System.out : System.err;
  }
}
