package lab.run.actions;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import lab.run.Action;
import lab.run.LiveNode;
import lab.scenario.Scenario;
import lab.scenario.Step;

/** Every action, by its name in a scenario. */
public final class Actions {
  private static final Map<String, Function<Step, Action>> ALL =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("attack", Attack::new),
              Map.entry("await", Await::new),
              Map.entry("await-seat", Staking::await),
              Map.entry("bond", Staking::bond),
              Map.entry("choose", Choose::new),
              Map.entry("clock", SetClock::new),
              Map.entry("damage", Damage::new),
              Map.entry("explain", Explain::new),
              Map.entry("fail-disk", FailDisk::new),
              Map.entry("kill", step -> new Outage(LiveNode::kill, step)),
              Map.entry("kill-authors", KillAuthors::new),
              Map.entry("partition", Partition::new),
              Map.entry("pause", Pause::new),
              Map.entry("power-cut", _ -> Actions::nothing),
              Map.entry("rotate", Staking::rotate),
              Map.entry("slow-disk", SlowDisk::new),
              Map.entry("snapshot", _ -> new Snapshot()),
              Map.entry("start", Start::new),
              Map.entry("stop", step -> new Outage(LiveNode::stop, step)),
              Map.entry("swap", Swap::new),
              Map.entry("switch", Switch::new),
              Map.entry("unbond", Staking::unbond),
              Map.entry("upgrade", Upgrade::new),
              Map.entry("supervise", Supervise::new),
              Map.entry("kill-signer", step -> new SignerFault(SignerFault.Kind.KILL, step)),
              Map.entry("pause-signer", step -> new SignerFault(SignerFault.Kind.PAUSE, step)),
              Map.entry("cut-signer", step -> new SignerFault(SignerFault.Kind.CUT, step)),
              Map.entry(
                  "snapshot-signer", step -> new SignerFault(SignerFault.Kind.SNAPSHOT, step)),
              Map.entry("wait", _ -> Actions::nothing),
              Map.entry("withdraw", Staking::withdraw)));

  private static final Set<String> MAY_BE_EXTERNAL = Set.of("partition", "power-cut");

  private Actions() {}

  /** The action of each step, by the step's name. Any key still unread is then refused. */
  public static Map<String, Action> of(Scenario scenario) {
    Map<String, Action> actions = new HashMap<>();
    for (Step step : scenario.steps()) {
      Function<Step, Action> maker = ALL.get(step.action());
      if (maker == null) {
        throw step.options().wrong("action", "must be one of: " + String.join(", ", ALL.keySet()));
      }
      if (step.external() && !MAY_BE_EXTERNAL.contains(step.action())) {
        throw step.options().wrong("external", "is only for a partition or a power-cut");
      }
      actions.put(step.name(), maker.apply(step));
    }
    scenario.root().refuseUnknown();
    return actions;
  }

  private static void nothing(Action.Turn turn) {}
}
