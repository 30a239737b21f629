package lab.diff;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import kestrel.conformance.Json;
import kestrel.conformance.compare.Answers;
import kestrel.conformance.compare.ClientAnswer;
import kestrel.conformance.compare.TargetProcess;
import lab.wasm.Assembly;
import tools.jackson.databind.JsonNode;

/**
 * The two targets. One may run ahead while the other works through a queue, so that the slower is
 * never idle. Comparisons are made in order, so the mismatch that is thrown is always the first.
 */
record Targets(TargetProcess first, TargetProcess second, Queue<Runnable> comparisons)
    implements AutoCloseable {
  private static final int MAX_AHEAD = 8;

  Targets(TargetProcess first, TargetProcess second) {
    this(first, second, new ArrayDeque<>());
  }

  List<TargetProcess> both() {
    return List.of(first, second);
  }

  TargetProcess other(TargetProcess target) {
    return target.equals(first) ? second : first;
  }

  /** Asks both, and returns what they agree on, which may be an error. */
  JsonNode agree(JsonNode request, Subject subject) {
    TargetProcess.Reply ofFirst = first.send(request);
    TargetProcess.Reply ofSecond = second.send(request);
    settle();
    JsonNode answer = ofFirst.get();
    Mismatch.check(
        request,
        subject,
        new ClientAnswer(first.name(), answer),
        new ClientAnswer(second.name(), ofSecond.get()));
    return answer;
  }

  /** Asks both about a program, whose statements can be taken out to shrink a mismatch. */
  JsonNode agree(Assembly program, Function<byte[], JsonNode> request) {
    Subject subject =
        new Subject.Parts<>(program.statements(), kept -> request.apply(program.encode(kept)));
    return agree(request.apply(program.encode()), subject);
  }

  /** Asks both for something that cannot fail. */
  JsonNode agree(JsonNode request) {
    return required(
        "both targets", request, new Subject.Whole(), agree(request, new Subject.Whole()));
  }

  /** Asks one for something that cannot fail. */
  JsonNode ask(TargetProcess target, JsonNode request, Subject subject) {
    return required(target.name(), request, subject, target.ask(request));
  }

  /** Sends a request, to be compared later with an answer that is already known. */
  void expect(TargetProcess target, JsonNode request, Subject subject, ClientAnswer known) {
    TargetProcess.Reply reply = target.send(request);
    comparisons.add(() ->
        Mismatch.check(request, subject, known, new ClientAnswer(target.name(), reply.get())));
    if (comparisons.size() > MAX_AHEAD) {
      comparisons.remove().run();
    }
  }

  /** Waits for every answer still owed, and compares it. */
  void settle() {
    while (!comparisons.isEmpty()) {
      comparisons.remove().run();
    }
  }

  /** Whether they differ, outside the order of comparisons. */
  boolean differ(JsonNode request) {
    TargetProcess.Reply ofFirst = first.send(request);
    return Answers.firstDifference(second.ask(request), ofFirst.get()).isPresent();
  }

  @Override
  public void close() {
    first.close();
    second.close();
  }

  private JsonNode required(String source, JsonNode request, Subject subject, JsonNode answer) {
    if (answer.has("error")) {
      // An earlier mismatch may be the cause.
      settle();
      throw new Mismatch(
          request,
          subject,
          new ClientAnswer("the spec", Json.object()),
          new ClientAnswer(source, answer));
    }
    return answer;
  }
}
