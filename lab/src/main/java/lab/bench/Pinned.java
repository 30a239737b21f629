package lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.conformance.compare.TargetProcess;

/** A process that answers lines of JSON, alone on the measured cores. */
record Pinned(TargetProcess target, Path pidFile) implements AutoCloseable {
  static Pinned start(String name, String command, Cores cores)
      throws IOException, InterruptedException {
    cores.confineLab();
    Path pidFile = Files.createTempFile(name, ".pid");
    String line =
        "echo $$ >'%s'; exec taskset -c %s %s".formatted(pidFile, cores.measured(), command);
    return new Pinned(TargetProcess.start(name, line), pidFile);
  }

  /** Call it once the process has answered. */
  Proc proc() throws IOException {
    return new Proc(Long.parseLong(Files.readString(pidFile).strip()));
  }

  @Override
  public void close() throws IOException {
    target.close();
    Files.delete(pidFile);
  }
}
