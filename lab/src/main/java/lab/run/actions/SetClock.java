package lab.run.actions;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Step;

/** Makes nodes' wall clocks wrong, whether they are running or not, and then right again. */
final class SetClock implements Action {
  private final long offsetMillis;
  private long sinceMillis;

  SetClock(Step step) {
    offsetMillis = step.options().millis("ahead", "0 s") - step.options().millis("behind", "0 s");
    if (offsetMillis == 0) {
      throw step.options().wrong("ahead", "or behind must say how wrong the clocks are");
    }
    if (!step.lasts()) {
      throw step.options().wrong("for", "or until must say when the clocks are right again");
    }
  }

  @Override
  public void prepare(LiveNode node) {
    node.home()
        .configure(node.home().client(), Map.of("test.clock_offset_file", file(node).toString()));
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    sinceMillis = System.currentTimeMillis();
    turn.onEachNode(node -> set(node, offsetMillis));
  }

  @Override
  public void end(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> set(node, 0));
    turn.recordFault(sinceMillis);
  }

  /** By renaming, so that a node never reads half a number. */
  private static void set(LiveNode node, long millis) throws IOException {
    Path draft = Files.writeString(file(node).resolveSibling("clock-offset.new"), millis + "\n");
    Files.move(draft, file(node), StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path file(LiveNode node) {
    return node.home().folder().resolve("clock-offset").toAbsolutePath();
  }
}
