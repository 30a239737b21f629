package lab.run.actions;

import java.io.IOException;
import lab.run.Action;
import lab.run.Activities;
import lab.run.LiveNode;
import lab.scenario.Step;

/** Ends nodes, and at the end of the turn starts them as {@link Start} would. */
final class Outage implements Action {
  private final Activities.Each<LiveNode> how;
  private final Start comeback;

  Outage(Activities.Each<LiveNode> how, Step step) {
    this.how = how;
    this.comeback = new Start(step);
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    turn.onEachNode(how);
  }

  @Override
  public void end(Turn turn) throws IOException, InterruptedException {
    comeback.begin(turn);
  }
}
