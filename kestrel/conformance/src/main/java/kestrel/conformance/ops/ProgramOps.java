package kestrel.conformance.ops;

import static kestrel.conformance.Json.object;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionTrace;
import kestrel.execution.host.CallTrace;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.protocol.block.Witness;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.WasmModule;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import tools.jackson.databind.node.ObjectNode;

/** The ops that check or run a program with no chain. */
record ProgramOps(BlockExecutor executor) {
  static ObjectNode checkCode(OpRequest request) {
    try {
      WasmModule.parse(request.get("code").bytes());
      return object().put("valid", true);
    } catch (InvalidProgramException e) {
      return object().put("valid", false).put("reason", e.getMessage());
    }
  }

  ObjectNode call(OpRequest request) {
    List<KeyValue> pairs = request.has("pairs") ? request.get("pairs").pairs() : List.of();
    if (!pairs.stream().allMatch(BlockExecutor::isStorable)) {
      throw new IllegalArgumentException("a key or value is larger than H2 allows");
    }
    boolean traced = request.flag("trace");
    CallTrace call =
        executor.call(
            request.get("code").bytes(),
            request.get("entry").text(),
            request.get("input").bytes(),
            request.get("fuel").number(),
            State.of(pairs),
            traced);
    return Results.call(call);
  }

  ObjectNode executeWitness(OpRequest request) {
    Witness witness = Witness.decode(request.get("witness").bytes());
    boolean traced = request.flag("trace");
    ExecutionTrace report =
        executor
            .with(request.substitutes())
            .execute(witness, traced ? Detail.HOST_CALLS : Detail.NOTHING);
    Hash hash = witness.block().hash();
    return traced ? Results.traced(hash, report) : Results.result(hash, report.verdict());
  }
}
