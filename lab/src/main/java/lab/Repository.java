package lab;

import java.nio.file.Path;
import java.util.List;

/** The checkout that the lab runs from, which {@code bin/lab} and Maven name in a property. */
public final class Repository {
  private Repository() {}

  public static Path path(String first, String... more) {
    return Path.of(System.getProperty("repository.root", ".")).resolve(first, more);
  }

  /** For a command line that runs a script of {@code bin/}, which is to build nothing first. */
  public static ProcessBuilder command(List<String> line) {
    ProcessBuilder command = new ProcessBuilder(line).redirectErrorStream(true);
    command.environment().put("TESSERA_NO_BUILD", "1");
    return command;
  }
}
