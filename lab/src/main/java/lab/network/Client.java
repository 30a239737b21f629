package lab.network;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import lab.Repository;

/** Which program a node runs. */
public enum Client {
  KESTREL,
  ORDO;

  public Path command() {
    return Build.CURRENT.script(toString());
  }

  /** Starts one of its commands, whose output includes its errors. */
  public Process start(List<String> arguments) throws IOException {
    List<String> line = new ArrayList<>(arguments);
    line.addFirst(command().toString());
    return Repository.command(line).start();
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
