package lab.run.actions;

import java.io.IOException;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Step;

/** Makes a node's syncs take longer, one at a time. It excuses the node from no deadline. */
final class SlowDisk implements Action {
  private final long syncMillis;

  SlowDisk(Step step) {
    syncMillis = step.options().millis("sync", "60 ms");
    if (!step.lasts()) {
      throw step.options().wrong("for", "or until must say when the disk is fast again");
    }
  }

  @Override
  public void prepare(LiveNode node) throws IOException {
    new DiskShim(node).install();
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> new DiskShim(node).turnOn("d" + syncMillis, node.home().folder()));
  }

  @Override
  public void end(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> {
      DiskShim shim = new DiskShim(node);
      shim.requireHit();
      shim.turnOff();
    });
  }
}
