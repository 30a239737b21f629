package lab.network;

import java.nio.file.Path;
import java.util.Locale;

/** Which program a node runs. */
public enum Client {
  KESTREL,
  ORDO;

  Path command() {
    return Path.of(System.getProperty("repository.root"), "bin", toString());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
