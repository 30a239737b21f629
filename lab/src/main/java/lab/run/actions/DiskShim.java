package lab.run.actions;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import kestrel.protocol.OperatorError;
import lab.run.LiveNode;

/** The library in {@code failing-disk.c}, which stands between one node and its disk. */
record DiskShim(LiveNode node) {
  /** Call before the node's first start. */
  void install() throws IOException {
    Path library = node.home().folder().resolve("failing-disk.so").toAbsolutePath();
    if (!Files.exists(library)) {
      compile(library);
    }
    node.home()
        .addEnvironment(
            Map.of("LD_PRELOAD", library.toString(), "FAILING_DISK", control().toString()));
  }

  /** The library's own comment lists the faults. */
  void turnOn(String fault, Path folder) throws IOException {
    Files.createSymbolicLink(control(), Path.of(fault + folder.toRealPath()));
  }

  void turnOff() throws IOException {
    Files.delete(control());
    Files.deleteIfExists(hit());
  }

  /** A fault that no call met did not happen, which voids the run. */
  void requireHit() throws IOException {
    if (!Files.deleteIfExists(hit())) {
      throw new OperatorError("no write or sync of " + node.name() + " met the fault");
    }
  }

  private Path control() {
    return node.home().folder().resolve("disk-fault").toAbsolutePath();
  }

  private Path hit() {
    return Path.of(control() + ".hit");
  }

  private static void compile(Path library) throws IOException {
    Files.createDirectories(requireNonNull(library.getParent()));
    Process compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-O2", "-xc", "-o", library.toString(), "-")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (InputStream source = requireNonNull(DiskShim.class.getResourceAsStream("failing-disk.c"));
        OutputStream in = compiler.getOutputStream()) {
      source.transferTo(in);
    }
    if (compiler.onExit().join().exitValue() != 0) {
      throw new OperatorError("the actions fail-disk and slow-disk need Linux and a working cc");
    }
  }
}
