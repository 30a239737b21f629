package lab.run.actions;

import java.util.ArrayList;
import java.util.List;
import lab.record.Recorder;
import lab.run.Action;
import lab.run.Host;
import lab.scenario.Member;
import lab.scenario.Step;
import lab.scenario.Target;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Cuts the network into sides. Each side is picked from the nodes that earlier sides left. */
final class Partition implements Action {
  private final List<Target> sides;
  private final boolean oneWay;

  Partition(Step step) {
    sides = step.options().sections("sides").stream().map(Target::read).toList();
    oneWay = step.options().flag("one_way", false);
    if (sides.size() < 2) {
      throw step.options().wrong("sides", "must list two or more targets; {} is all the rest");
    }
  }

  @Override
  public void begin(Turn turn) {
    List<Member> left = new ArrayList<>(turn.members());
    List<List<Member>> picked = new ArrayList<>();
    for (Target side : sides) {
      String purpose =
          "steps.%s turn %d side %d".formatted(turn.step().name(), turn.number(), picked.size());
      picked.add(turn.host().site().plan().pick(side, left, purpose));
      left.removeAll(picked.getLast());
    }
    apply(turn, picked);
  }

  @Override
  public void end(Turn turn) {
    apply(turn, List.of());
  }

  private void apply(Turn turn, List<List<Member>> picked) {
    Host host = turn.host();
    if (!turn.step().external()) {
      host.relay().partition(picked, oneWay);
    }
    if (host.site().host() == 0) {
      ObjectNode line =
          Recorder.line("partition").put("name", turn.step().name()).put("one_way", oneWay);
      ArrayNode names = line.putArray("sides");
      picked.forEach(side -> side.stream().map(Member::name).forEach(names.addArray()::add));
      host.record().writeNow(line);
    }
  }
}
