package lab.run.actions;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import kestrel.protocol.OperatorError;
import lab.run.Action;
import lab.run.Home;
import lab.run.LiveNode;
import lab.scenario.Step;

/**
 * Makes a running node's writes or syncs fail, through the library in {@code failing-disk.c}. At
 * the end the node is restarted on the bad disk, as a supervisor would, and then on a good one.
 */
final class FailDisk implements Action {
  private static final Pattern CAUSE =
      Pattern.compile("(?i)no space left|input/output error|i/o error");

  private final String fault;
  private final String part;
  private final Map<LiveNode, Trouble> troubles = new ConcurrentHashMap<>();
  private long sinceMillis;

  FailDisk(Step step) {
    fault = step.options().choice("fault", "full", "writes", "syncs");
    part = step.options().choice("part", "all", "chain", "log", "mirror");
    if (!step.lasts()) {
      throw step.options().wrong("for", "or until must say when the disk is mended");
    }
  }

  @Override
  public void prepare(LiveNode node) throws IOException {
    Path library = node.home().folder().resolve("failing-disk.so").toAbsolutePath();
    if (!Files.exists(library)) {
      compile(library);
    }
    node.home()
        .addEnvironment(
            Map.of("LD_PRELOAD", library.toString(), "FAILING_DISK", control(node).toString()));
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    sinceMillis = System.currentTimeMillis();
    turn.onEachNode(node -> {
      Home home = node.home();
      Path folder = part.equals("all") ? home.folder() : home.part(part);
      troubles.put(node, new Trouble(turn, node));
      Files.createSymbolicLink(control(node), Path.of(fault.charAt(0) + "" + folder.toRealPath()));
    });
  }

  @Override
  public void end(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> mend(turn, node));
    turn.recordFault(sinceMillis);
  }

  private void mend(Turn turn, LiveNode node) throws IOException, InterruptedException {
    Trouble trouble = requireNonNull(troubles.remove(node));
    if (!Files.deleteIfExists(Path.of(control(node) + ".hit"))) {
      throw new OperatorError("no write or sync of " + node.name() + " failed");
    }
    trouble.expectMessage(CAUSE);
    turn.measure("stopped", node.isRunning() ? 0 : 1);
    node.stopIfRunning();

    Trouble again = new Trouble(turn, node);
    again.tryToStart(List.of());
    if (!node.isRunning()) {
      again.expectMessage(CAUSE);
    }
    node.stopIfRunning();

    Files.delete(control(node));
    Files.deleteIfExists(Path.of(control(node) + ".hit"));
    node.start(List.of());
    trouble.expectRecovery();
  }

  private static Path control(LiveNode node) {
    return node.home().folder().resolve("disk-fault").toAbsolutePath();
  }

  private static void compile(Path library) throws IOException {
    Files.createDirectories(requireNonNull(library.getParent()));
    Process compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-O2", "-xc", "-o", library.toString(), "-")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (InputStream source = requireNonNull(FailDisk.class.getResourceAsStream("failing-disk.c"));
        OutputStream in = compiler.getOutputStream()) {
      source.transferTo(in);
    }
    if (compiler.onExit().join().exitValue() != 0) {
      throw new OperatorError("the action fail-disk needs Linux and a working cc");
    }
  }
}
