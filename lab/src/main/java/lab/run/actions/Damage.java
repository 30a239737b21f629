package lab.run.actions;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import kestrel.protocol.OperatorError;
import lab.Folders;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Section;
import lab.scenario.Step;

/**
 * Kills nodes, flips bits in their files, and starts them. One that then stops has the damaged part
 * deleted, as its operator would do, and is started again.
 */
final class Damage implements Action {
  private static final Pattern CAUSE = Pattern.compile("(?i)damaged|corrupt|checksum|unreadable");

  /** How long a node that carries on is left to come upon the damage. */
  private static final int WATCHED_UNITS = 5;

  private final String part;
  private final Pattern files;
  private final int bits;
  private final boolean restartFirst;

  Damage(Step step) {
    Section in = step.options();
    part = in.choice("part", "chain", "log", "mirror");
    files = Pattern.compile(in.text("files", ".*"));
    bits = in.count("bits", 3);
    restartFirst = in.flag("restart_first", false);
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    long sinceMillis = System.currentTimeMillis();
    turn.onEachNode(node -> damage(turn, node));
    turn.recordDiskFault(sinceMillis);
  }

  private void damage(Turn turn, LiveNode node) throws IOException, InterruptedException {
    if (restartFirst) {
      node.stop();
      new Trouble(turn, node).tryToStart(List.of());
    }
    node.kill();
    flipBits(turn, node);

    Trouble trouble = new Trouble(turn, node);
    trouble.tryToStart(List.of(part));
    Thread.sleep(node.isRunning() ? WATCHED_UNITS * turn.host().site().unitMillis() : 0);
    trouble.expectMessage(CAUSE);
    turn.measure("stopped", node.isRunning() ? 0 : 1);
    if (!node.isRunning()) {
      Folders.delete(node.home().part(part));
      node.start(List.of(part));
    }
    trouble.expectRecovery();
  }

  private void flipBits(Turn turn, LiveNode node) throws IOException {
    Path folder = node.home().part(part);
    List<Path> chosen =
        Folders.tree(folder).stream()
            .filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
            .filter(file -> files.matcher(folder.relativize(file).toString()).matches())
            .toList();
    if (chosen.isEmpty()) {
      throw new OperatorError(folder + " has no file that matches " + files);
    }
    Random random =
        turn.host().site().plan().random(turn.step().name() + turn.number() + node.name());
    for (Path file : chosen) {
      byte[] bytes = Files.readAllBytes(file);
      for (int i = 0; i < bits; i++) {
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      Files.write(file, bytes);
    }
  }
}
