package lab.run;

import java.io.IOException;
import java.util.List;
import lab.network.Build;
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

    /** The same turn, for both nodes of each pair that it has a node of. */
    public Turn withPartners() {
      List<LiveNode> both =
          host.signersOf(nodes).stream().flatMap(signer -> signer.nodes().stream()).toList();
      return new Turn(host, step, number, members, both);
    }

    /** Adds a value to the report's {@code steps.STEP.FIGURE}. */
    public void measure(String figure, double value) {
      host.record()
          .write(
              Recorder.line("figure")
                  .put("step", step.name())
                  .put("name", figure)
                  .put("value", value));
    }

    /** Says that a node did not do what the step demands of it, which fails the run. */
    public void miss(LiveNode node, String what) {
      String text = "step %s: %s %s".formatted(step.name(), node.name(), what);
      host.say("Missed: " + text);
      host.record().writeNow(Recorder.line("miss").put("text", text));
    }

    /** Excuses this host's targets from deadlines, from then until now. */
    public void recordFault(long sinceMillis) {
      recordFault(sinceMillis, false, List.of());
    }

    /** A node whose disk is at fault may also answer with any error. */
    public void recordDiskFault(long sinceMillis) {
      recordFault(sinceMillis, true, List.of());
    }

    /** The targets' signers came back with these parts of their disks old or empty. */
    public void recordSignerFault(long sinceMillis, List<String> lost) {
      recordFault(sinceMillis, false, lost);
    }

    private void recordFault(long sinceMillis, boolean disk, List<String> lost) {
      ObjectNode line =
          Recorder.line("fault")
              .put("name", step.name())
              .put("action", step.action())
              .put("disk", disk)
              .put("t", sinceMillis)
              .put("until", System.currentTimeMillis());
      nodes.stream().map(LiveNode::name).forEach(line.putArray("nodes")::add);
      lost.forEach(line.putArray("lost")::add);
      host.record().write(line);
    }
  }

  /** Those that it starts, which must be built before the run. */
  default List<Build> builds() {
    return List.of();
  }

  /** For each node that a turn will concern, before its first start. */
  default void prepare(LiveNode node) throws IOException {}

  void begin(Turn turn) throws IOException, InterruptedException;

  /** Undoes it, if the step has {@code for} or {@code until}. */
  default void end(Turn turn) throws IOException, InterruptedException {}
}
