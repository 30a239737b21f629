package lab.run.actions;

import java.io.IOException;
import lab.Folders;
import lab.run.Action;
import lab.run.Home;
import lab.run.LiveNode;

/** Copies nodes' disks as they are at one moment, for a later start to roll back to. */
final class Snapshot implements Action {
  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    long sinceMillis = System.currentTimeMillis();
    turn.onEachNode(Snapshot::take);
    turn.recordFault(sinceMillis);
  }

  private static void take(LiveNode node) throws IOException {
    boolean running = node.isRunning();
    if (running) {
      Pause.signal(node, "STOP");
    }
    try {
      for (String part : Home.parts()) {
        Folders.copy(node.home().part(part), node.home().saved(part));
      }
    } finally {
      if (running) {
        Pause.signal(node, "CONT");
      }
    }
  }
}
