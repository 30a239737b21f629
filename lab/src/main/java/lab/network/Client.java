package lab.network;

import java.nio.file.Path;
import java.util.Locale;

/** Which program a node runs. */
public enum Client {
  KESTREL,
  ORDO;

  public Path command() {
    return Path.of(System.getProperty("repository.root"), "bin", toString());
  }

  /** A shell command that starts its conformance target. */
  public String conformCommand() {
    return "'" + command().toString().replace("'", "'\\''") + "' conform";
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
