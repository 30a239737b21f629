package lab.run.actions;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.SigningKey;
import kestrel.protocol.OperatorError;
import lab.run.Action;
import lab.run.hostile.Assault;
import lab.run.hostile.Kind;
import lab.scenario.Plan;
import lab.scenario.Section;
import lab.scenario.Step;
import lab.scenario.Target;
import org.jspecify.annotations.Nullable;

/** Sets hostile peers and clients on the target. It excuses the target from nothing. */
final class Attack implements Action {
  private final List<Kind> kinds;
  private final @Nullable Target traitors;
  private final List<Assault> assaults = new ArrayList<>();

  Attack(Step step) {
    Section in = step.options();
    List<String> names = in.texts("kinds");
    List<Kind> all = List.of(Kind.values());
    if (!all.stream().map(Kind::toString).toList().containsAll(names)) {
      throw in.wrong("kinds", "must be some of " + all);
    }
    kinds =
        all.stream().filter(kind -> names.isEmpty() || names.contains(kind.toString())).toList();
    traitors = in.has("keys") ? Target.read(in.section("keys")) : null;
    if (!step.lasts()) {
      throw in.wrong("for", "or until must say when the attack ends");
    }
  }

  @Override
  public void begin(Turn turn) throws IOException {
    Plan plan = turn.host().site().plan();
    List<SigningKey> keys =
        traitors == null
            ? List.of()
            : plan.pick(traitors, plan.members(), "keys of " + turn.step().name()).stream()
                .flatMap(member -> member.signers().stream())
                .toList();
    for (Kind kind : kinds) {
      turn.nodes().forEach(node -> assaults.add(new Assault(kind, turn.host(), node, keys)));
    }
  }

  @Override
  public void end(Turn turn) throws InterruptedException {
    assaults.forEach(Assault::callOff);
    for (Assault assault : assaults) {
      long blows = assault.blows();
      if (blows == 0) {
        throw new OperatorError("the " + assault + " never began");
      }
      turn.measure("blows", (double) blows);
    }
    assaults.clear();
  }
}
