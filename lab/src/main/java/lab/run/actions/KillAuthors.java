package lab.run.actions;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import kestrel.crypto.Key;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Step;

/** An {@link Outage} of those in the target who are the first authors of the next few slots. */
final class KillAuthors implements Action {
  private final int slots;
  private final Outage outage;
  private List<LiveNode> victims = List.of();

  KillAuthors(Step step) {
    slots = step.options().count("slots", 1);
    outage = new Outage(LiveNode::kill, step);
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    List<Key> authors = turn.host().nextAuthors(slots);
    victims =
        turn.nodes().stream()
            .filter(node -> !Collections.disjoint(node.member().keys(), authors))
            .toList();
    turn.measure("killed", victims.size());
    outage.begin(ofVictims(turn));
  }

  @Override
  public void end(Turn turn) throws IOException, InterruptedException {
    outage.end(ofVictims(turn));
  }

  private Turn ofVictims(Turn turn) {
    return new Turn(turn.host(), turn.step(), turn.number(), turn.members(), victims);
  }
}
