package lab.diff;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import kestrel.conformance.compare.Answers;
import kestrel.conformance.compare.ClientAnswer;
import kestrel.conformance.compare.FirstDifference;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.ValidatorSet;
import lab.Shrinker;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns a mismatch into something to act on: where it starts, and a small case that shows it. */
final class Diagnosis {
  private final Targets targets;
  private final Consumer<String> findings;
  private JsonNode request;

  /** Tells each finding as it is made, since shrinking can take a while. */
  Diagnosis(Targets targets, Mismatch mismatch, Consumer<String> findings) {
    this.targets = targets;
    this.findings = findings;
    this.request = mismatch.request;
    findings.accept(mismatch.getMessage());
    describe(mismatch.first, mismatch.second);
    switch (mismatch.subject) {
      case Subject.Whole _ -> {}
      case Subject.Parts<?> parts -> shrink(parts);
      case Subject.Candidates(Turn turn, List<Transaction> transactions) ->
          examine(turn, transactions, null);
      case Subject.Imported(Turn turn, Block block) ->
          examine(turn, block.body().transactions(), block.header().announcement());
    }
  }

  /** In C7's form. It expects the first target's answer, and notes the other's for the reader. */
  ObjectNode vector(String name) {
    ObjectNode vector = Json.object().put("name", name).set("request", request);
    vector.set("expect", Answers.essence(targets.first().ask(request)));
    return vector.set("disputed", Answers.essence(targets.second().ask(request)));
  }

  private <T> void shrink(Subject.Parts<T> subject) {
    List<T> kept =
        Shrinker.shrink(subject.parts(), parts -> targets.differ(subject.request().apply(parts)));
    findings.accept("Shrunk from %d parts to %d.".formatted(subject.parts().size(), kept.size()));
    request = subject.request().apply(kept);
  }

  /** A forged block has a new hash and no builder's choices, so each attempt is executed afresh. */
  private void examine(
      Turn turn, List<Transaction> transactions, @Nullable ValidatorSet announcement) {
    findings.accept(
        "In block %d, on parent %s.".formatted(turn.parent().number() + 1, turn.parent().hash()));
    Function<List<Transaction>, Block> forging = body -> turn.forge(body, Hash.ZERO, announcement);
    Function<List<Transaction>, JsonNode> importing =
        body -> Requests.importing(forging.apply(body).encode()).put("trace", true);
    List<Transaction> suspects =
        targets.differ(importing.apply(transactions))
            ? transactions
            : mostIncluded(turn, transactions);
    if (!targets.differ(importing.apply(suspects))) {
      findings.accept(
          "They agree when they import these transactions afresh, so suspect a builder, a header check or a cache.");
      return;
    }
    locate(importing.apply(suspects), suspects);
    List<Transaction> kept =
        Shrinker.shrink(suspects, body -> targets.differ(importing.apply(body)));
    findings.accept(
        "Shrunk from %d transactions to those at %s."
            .formatted(suspects.size(), kept.stream().map(suspects::indexOf).toList()));
    compareWrites(turn, forging.apply(kept));
    request = importing.apply(kept);
    detach(forging.apply(kept));
  }

  /** What the more lenient builder includes: the other then rejects the first that it left out. */
  private List<Transaction> mostIncluded(Turn turn, List<Transaction> candidates) {
    List<Transaction> longest = List.of();
    for (TargetProcess target : targets.both()) {
      JsonNode built = target.ask(turn.build(candidates)).path("block");
      List<Transaction> body =
          built.isString() ? Block.decode(Json.bytes(built)).body().transactions() : List.of();
      longest = body.size() > longest.size() ? body : longest;
    }
    return longest;
  }

  private void locate(JsonNode traced, List<Transaction> transactions) {
    ClientAnswer first = new ClientAnswer(targets.first().name(), targets.first().ask(traced));
    ClientAnswer second = new ClientAnswer(targets.second().name(), targets.second().ask(traced));
    FirstDifference.of(first, second)
        .ifPresent(parting -> findings.accept(parting.place(transactions)));
    describe(first, second);
  }

  /** Each accepts the block with its own root, and is then asked for every key written. */
  private void compareWrites(Turn turn, Block block) {
    List<JsonNode> results = askBoth(Requests.importing(block.encode()).put("trace", true));
    if (!results.stream().allMatch(result -> result.has("root"))) {
      return;
    }
    List<byte[]> keys = writtenKeys(results.getFirst());
    List<JsonNode> values = new ArrayList<>();
    for (TargetProcess target : targets.both()) {
      Hash root = Hash.fromHex(results.get(values.size()).path("root").asString());
      Block own = turn.forge(block.body().transactions(), root, block.header().announcement());
      target.ask(Requests.importing(own.encode()));
      JsonNode answer = target.ask(Requests.read(own.header(), keys));
      if (answer.has("error")) {
        findings.accept(
            "%s cannot read back what it wrote: %s".formatted(target.name(), answer.get("error")));
        return;
      }
      values.add(answer.path("values"));
    }
    IntStream.range(0, keys.size())
        .filter(i -> !values.getFirst().path(i).equals(values.getLast().path(i)))
        .findFirst()
        .ifPresentOrElse(
            i ->
                findings.accept(
                    "The first key left with different values is " + Hex.encode(keys.get(i))),
            () ->
                findings.accept(
                    "All %d keys written are left with the same values, so suspect the trie."
                        .formatted(keys.size())));
  }

  private static List<byte[]> writtenKeys(JsonNode traced) {
    return traced
        .path("calls")
        .valueStream()
        .flatMap(call -> call.path("host").valueStream())
        .filter(host -> host.path("name").asString().matches("ext_storage_(set|clear)_.*"))
        .map(host -> host.path("args").path(0))
        .distinct()
        .map(Json::bytes)
        .toList();
  }

  private List<JsonNode> askBoth(JsonNode question) {
    return targets.both().stream().map(target -> target.ask(question)).toList();
  }

  /** Replaces the request by a witness, which needs no chain, if the mismatch survives that. */
  private void detach(Block block) {
    for (TargetProcess writer : targets.both()) {
      JsonNode witness = writer.ask(Requests.witness(block.encode())).path("witness");
      if (witness.isString()) {
        ObjectNode executing = Requests.executeWitness(witness.asString()).put("trace", true);
        if (targets.differ(executing)) {
          request = executing;
          return;
        }
      }
    }
    findings.accept(
        "They agree on its witness, so the case needs the chain's history: suspect a cache or the database.");
  }

  private void describe(ClientAnswer first, ClientAnswer second) {
    FirstDifference.of(first, second)
        .ifPresent(parting -> parting.details(request).forEach(findings));
  }
}
