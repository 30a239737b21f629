package lab.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.OperatorError;
import lab.Repository;

/**
 * The software that a process runs.
 *
 * @param commit of this repository's history, or empty for this checkout
 */
public record Build(String commit) {
  public static final Build CURRENT = new Build("");

  /** Builds a commit, unless that was done before. */
  public void ensure() throws IOException {
    if (!equals(CURRENT)) {
      CURRENT.run("build-commit", commit);
    }
  }

  /** A file of its checkout. */
  public Path path(String name) {
    return equals(CURRENT)
        ? Repository.path(name)
        : Repository.path("target/commits", commit, name);
  }

  public Path script(String name) {
    return path("bin/" + name);
  }

  /** Runs one of its scripts, which must succeed, with the lab's own output. */
  public void run(String script, String... arguments) throws IOException {
    List<String> line = new ArrayList<>(List.of(arguments));
    line.addFirst(script(script).toString());
    if (Repository.command(line).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new OperatorError(String.join(" ", line) + " failed");
    }
  }

  @Override
  public String toString() {
    return equals(CURRENT) ? "this checkout" : commit;
  }
}
