package lab.run;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.protocol.OperatorError;
import lab.record.Recorder;
import lab.scenario.Condition;
import lab.scenario.Member;
import lab.scenario.Plan;
import lab.scenario.Step;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Takes each step at its time. */
final class Steps {
  private static final long POLL_MILLIS = 25;

  private final Host host;
  private final Earlier earlier;

  /** When each step ended, by the timetable, which is the same on every host. */
  private final Map<String, CompletableFuture<Long>> ends = new ConcurrentHashMap<>();

  private final List<CompletableFuture<Boolean>> running = new ArrayList<>();

  Steps(Host host, Earlier earlier) {
    this.host = host;
    this.earlier = earlier;
  }

  void start(Activities activities, Map<String, Action> actions) {
    for (Step step : host.site().scenario().steps()) {
      CompletableFuture<Long> end = new CompletableFuture<>();
      ends.put(step.name(), end);
      Action action = requireNonNull(actions.get(step.name()));
      running.add(
          activities
              .start("step " + step.name(), () -> end.complete(take(step, action)))
              .whenComplete((_, _) ->
                  end.completeExceptionally(new OperatorError(step.name() + " did not end"))));
    }
  }

  boolean areOver() {
    return running.stream().allMatch(CompletableFuture::isDone);
  }

  private long take(Step step, Action action) throws IOException, InterruptedException {
    Plan plan = host.site().plan();
    Random random = plan.random("times of " + step.name());
    long millis = host.site().genesisMillis();
    for (String before : step.after()) {
      millis = Math.max(millis, requireNonNull(ends.get(before)).join());
    }
    for (int number = 0; number < step.times(); number++) {
      List<Member> members = plan.targetOf(step, number);
      Action.Turn turn = new Action.Turn(host, step, number, members, host.nodesAmong(members));
      millis += (number == 0 ? step.at() : step.gap()).draw(random);
      millis = perform(turn, "begin", millis, step.when(), () -> action.begin(turn));
      if (step.lasts()) {
        millis =
            perform(
                turn,
                "end",
                millis + step.length().draw(random),
                step.until(),
                () -> action.end(turn));
      }
    }
    return millis;
  }

  /** Returns when it was done: by the timetable if there are other hosts, and otherwise truly. */
  private long perform(
      Action.Turn turn,
      String phase,
      long dueMillis,
      @Nullable Condition condition,
      Activities.Activity work)
      throws IOException, InterruptedException {
    Step step = turn.step();
    if (earlier.did(step, turn.number(), phase)) {
      return dueMillis;
    }
    Activities.sleepUntil(dueMillis);
    if (condition != null && !host.nodes().isEmpty()) {
      await(condition);
    }
    ObjectNode line =
        Recorder.line("step")
            .put("name", step.name())
            .put("turn", turn.number())
            .put("phase", phase)
            .put("host", host.site().host());
    host.say("%s: %s %s".formatted(step.name(), step.action(), phase + "s"));
    work.run();
    host.record().writeNow(line);
    return host.site().isTimed() && condition == null ? dueMillis : System.currentTimeMillis();
  }

  private void await(Condition condition) throws InterruptedException {
    long finalizedAtFirst = host.progress().finalized();
    while (!host.progress().meets(condition, finalizedAtFirst)) {
      Thread.sleep(POLL_MILLIS);
    }
  }
}
