package kestrel.conformance.explain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import kestrel.conformance.Json;
import kestrel.conformance.compare.ClientAnswer;
import kestrel.conformance.compare.FirstDifference;
import kestrel.conformance.ops.Results;
import kestrel.crypto.Hex;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.ExecutionTrace;
import kestrel.execution.Verdict;
import kestrel.execution.host.CallTrace;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.Witness;
import kestrel.sandbox.HostFunction;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** This build's execution of a witness, to be set beside others'. Findings are lines of text. */
public final class Replay {
  private static final String OURS = "Kestrel";
  private static final String THEIRS = "the other";

  private final BlockExecutor executor;
  private final Substitutes substitutes;
  private final Witness witness;
  private final List<Transaction> transactions;
  private final ExecutionTrace report;

  public Replay(Witness witness, Substitutes substitutes) {
    this(witness, new BlockExecutor(new ExecutionOptions(1, true), substitutes));
  }

  /** With that executor's substitutes, and the programs that it has compiled. */
  public Replay(Witness witness, BlockExecutor executor) {
    this.executor = executor;
    this.substitutes = executor.substitutes();
    this.witness = witness;
    this.transactions = witness.block().body().transactions();
    this.report = executor.execute(witness, Detail.HOST_CALLS);
  }

  public List<String> summary() {
    Block block = witness.block();
    return List.of(
        "Block %d, %s, has %d transactions."
            .formatted(block.header().number(), block.hash(), transactions.size()),
        switch (report.verdict()) {
          case Verdict.Valid valid -> "Kestrel finds it valid, with root " + valid.root() + ".";
          case Verdict.Rejected rejected ->
              "Kestrel rejects it by rule %s: %s.".formatted(rejected.rule(), rejected.detail());
        });
  }

  /** Compares with the result that a node wrote down, which has no host calls. */
  public List<String> againstRecord(JsonNode recorded) {
    JsonNode now = Results.traced(witness.block().hash(), executor.execute(witness, Detail.CALLS));
    Optional<FirstDifference> difference =
        FirstDifference.of(claim("the report", recorded), claim("this build", now));
    if (difference.isEmpty()) {
      return List.of("That is what the node recorded, call for call.");
    }
    String advice =
        "The node recorded something else. If this build has a fix, start the node with it.";
    return findings(advice, difference.get());
  }

  public List<String> against(UnaryOperator<JsonNode> other) {
    List<String> differences = differencesFrom(other);
    return differences.isEmpty()
        ? List.of(
            "The other client agrees with Kestrel on this witness. If its nodes accepted the"
                + " block, suspect their caches or databases, or another version.")
        : differences;
  }

  /** Empty if the other client agrees. */
  public List<String> differencesFrom(UnaryOperator<JsonNode> other) {
    ObjectNode request = Json.request("execute_witness").put("trace", true);
    for (Substitutes.Substitute each : substitutes.all()) {
      ObjectNode entry = request.withArrayProperty("substitutes").addObject();
      entry.put("from", each.from()).put("replaces", each.replaces().toString());
      entry.put("code", Hex.encode(each.code()));
    }
    JsonNode theirs = other.apply(request.put("witness", Hex.encode(witness.encode())));
    if (theirs.has("error")) {
      List<String> lines = new ArrayList<>();
      lines.add("The other client cannot finish the block: " + theirs.get("error"));
      lines.add("It may go where Kestrel did not, beyond the witness. Trying each call alone.");
      lines.addAll(callByCall(other));
      return lines;
    }
    JsonNode ours = Results.traced(witness.block().hash(), report);
    return FirstDifference.of(claim(OURS, ours), claim(THEIRS, theirs))
        .map(difference -> findings(difference.place(transactions), difference))
        .orElse(List.of());
  }

  /** Gives both clients each call with the pairs that it found, so neither can lack anything. */
  private List<String> callByCall(UnaryOperator<JsonNode> other) {
    byte[] code = executor.codeOf(witness);
    String codeHex = Hex.encode(code);
    for (CallTrace call : report.calls()) {
      List<KeyValue> pairs = pairsFoundBy(call);
      ObjectNode request = Json.request("call").put("code", codeHex).put("entry", call.entry());
      request
          .put("input", Hex.encode(call.input()))
          .put("fuel", call.fuelLimit())
          .put("trace", true);
      ArrayNode given = request.putArray("pairs");
      pairs.forEach(pair -> given.add(Json.hexArray(List.of(pair.key(), pair.value()))));
      CallTrace ours =
          executor.call(code, call.entry(), call.input(), call.fuelLimit(), State.of(pairs), true);
      Optional<FirstDifference> difference =
          FirstDifference.of(claim(OURS, Results.call(ours)), claim(THEIRS, other.apply(request)));
      if (difference.isPresent()) {
        String name = FirstDifference.nameOf(Results.call(call), transactions);
        return findings("The first differing call is " + name + ".", difference.get());
      }
    }
    return List.of(
        "They agree on each call alone. Suspect what lies between calls: the checks of X3, the"
            + " undoing of writes, state kept from an earlier call, or the trie.");
  }

  /** A key that only {@code next_key} found has a value that cannot matter. */
  private static List<KeyValue> pairsFoundBy(CallTrace call) {
    Map<byte[], byte[]> values = new TreeMap<>(State.KEY_ORDER);
    List<byte[]> bareKeys = new ArrayList<>();
    for (CallTrace.HostCall made : requireNonNull(call.host())) {
      if (made.found() != null && made.function() == HostFunction.GET) {
        values.putIfAbsent(made.arguments().getFirst(), made.found());
      } else if (made.found() != null) {
        bareKeys.add(made.found());
      }
    }
    bareKeys.forEach(key -> values.putIfAbsent(key, new byte[0]));
    return values.entrySet().stream().map(e -> new KeyValue(e.getKey(), e.getValue())).toList();
  }

  private static List<String> findings(String headline, FirstDifference difference) {
    List<String> lines = new ArrayList<>(List.of(headline));
    lines.addAll(difference.details(Json.object()));
    return lines;
  }

  /** Through text, because Jackson holds the int 1 and the long 1 to be different. */
  private static ClientAnswer claim(String source, JsonNode answer) {
    return new ClientAnswer(source, Json.parse(answer.toString()));
  }
}
