package lab.run.actions;

import java.io.IOException;
import kestrel.protocol.OperatorError;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Step;

/** Freezes nodes. Their connections stay open. */
final class Pause implements Action {
  private long sinceMillis;

  Pause(Step step) {
    if (!step.lasts()) {
      throw step.options().wrong("for", "or until must say when the pause ends");
    }
  }

  static void signal(LiveNode node, String name) {
    if (!node.process().signal(name)) {
      throw new OperatorError(node.name() + " could not be sent SIG" + name);
    }
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {

    sinceMillis = System.currentTimeMillis();
    turn.onEachNode(node -> signal(node, "STOP"));
  }

  @Override
  public void end(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(node -> signal(node, "CONT"));
    turn.recordFault(sinceMillis);
  }
}
