package lab.run;

import java.io.IOException;
import java.util.List;
import lab.record.Recorder;
import lab.scenario.Member;
import lab.scenario.Step;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a step does. Every host is given every turn, and acts on its own nodes. An action that
 * cannot do its work throws, which voids the run.
 */
public interface Action {
  /**
   * @param members the whole target
   * @param nodes those of them that are on this host
   */
  record Turn(Host host, Step step, int number, List<Member> members, List<LiveNode> nodes) {
    public void onEachNode(Activities.Each<LiveNode> each)
        throws IOException, InterruptedException {
      Activities.onAll(nodes, each);
    }

    /** Excuses this host's targets from deadlines, from then until now. */
    public void recordFault(long sinceMillis) {
      ObjectNode line =
          Recorder.line("fault")
              .put("name", step.name())
              .put("t", sinceMillis)
              .put("until", System.currentTimeMillis());
      nodes.stream().map(LiveNode::name).forEach(line.putArray("nodes")::add);
      host.record().write(line);
    }
  }

  void begin(Turn turn) throws IOException, InterruptedException;

  /** Undoes it, if the step has {@code for} or {@code until}. */
  default void end(Turn turn) throws IOException, InterruptedException {}
}
