package kestrel.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.OperatorError;

/** The setting {@code substitutes} (X2.2). Only what executes blocks reads the files. */
public record SubstituteFiles(List<Entry> entries) {
  public record Entry(long from, Hash replaces, Path code) {}

  // With one named, a chain that a bad program has halted goes on. None by default, since a node
  // with one that its network lacks stops following. Name one only when the operators of a quorum
  // have agreed on it. See journal/decisions/users/substitutes.md.
  static SubstituteFiles from(TomlTable root) {
    return new SubstituteFiles(
        root.tables("substitutes").stream()
            .map(each ->
                new Entry(each.blockNumber("from"), each.hash("replaces"), each.path("code")))
            .toList());
  }

  public Substitutes load() {
    try {
      return new Substitutes(entries.stream().map(SubstituteFiles::read).toList());
    } catch (IllegalArgumentException e) {
      throw new OperatorError("in the settings, " + e.getMessage(), e);
    }
  }

  private static Substitutes.Substitute read(Entry entry) {
    try {
      return new Substitutes.Substitute(entry.from, entry.replaces, Files.readAllBytes(entry.code));
    } catch (IOException e) {
      throw new OperatorError("cannot read the substitute program " + entry.code, e);
    }
  }
}
