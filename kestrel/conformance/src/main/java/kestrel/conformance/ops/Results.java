package kestrel.conformance.ops;

import static kestrel.conformance.Json.array;
import static kestrel.conformance.Json.object;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.execution.ExecutionTrace;
import kestrel.execution.Receipt;
import kestrel.execution.Verdict;
import kestrel.execution.host.CallTrace;
import kestrel.trie.Changes;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The shapes of C2 and C3. */
public final class Results {
  private Results() {}

  static @Nullable String hex(byte @Nullable [] bytes) {
    return bytes == null ? null : Hex.encode(bytes);
  }

  static ArrayNode hexes(List<byte[]> items) {
    ArrayNode array = array();
    items.forEach(item -> array.add(hex(item)));
    return array;
  }

  static ObjectNode rejected(String rule, String reason) {
    return object().put("verdict", "rejected").put("rule", rule).put("reason", reason);
  }

  static ObjectNode result(Hash block, Verdict verdict) {
    return switch (verdict) {
      case Verdict.Valid valid -> valid(block, valid);
      case Verdict.Rejected rejected -> rejected(rejected);
    };
  }

  public static ObjectNode traced(Hash block, ExecutionTrace report) {
    return result(block, report.verdict()).set("calls", calls(report.calls()));
  }

  static ObjectNode rejected(Verdict.Rejected rejected) {
    ObjectNode answer = rejected(rejected.rule().toString(), rejected.detail());
    Hash root = rejected.root();
    return root == null ? answer : answer.put("root", root.toString());
  }

  static ArrayNode calls(List<CallTrace> calls) {
    ArrayNode array = array();
    for (CallTrace call : calls) {
      array.add(call(call));
    }
    return array;
  }

  /** One shape serves C2 and C3, since an answer may have more fields than they ask for. */
  public static ObjectNode call(CallTrace call) {
    ObjectNode answer = object().put("entry", call.entry()).put("transaction", call.transaction());
    answer.put("aborted", call.result().aborted());
    answer.put("fuel", call.result().fuelUsed()).put("output", hex(call.result().output()));
    ArrayNode writes = answer.putArray("writes");
    for (Changes.Change write : call.writes().list()) {
      writes.addArray().add(hex(write.key())).add(hex(write.value()));
    }
    return call.host() == null ? answer : answer.set("host", host(call.host()));
  }

  private static ArrayNode host(List<CallTrace.HostCall> calls) {
    ArrayNode array = array();
    for (CallTrace.HostCall made : calls) {
      ObjectNode entry = array.addObject().put("name", made.function().importName());
      entry.put("fuel", made.fuel()).set("args", hexes(made.arguments()));
    }
    return array;
  }

  private static ObjectNode valid(Hash block, Verdict.Valid valid) {
    ObjectNode answer = object().put("verdict", "valid");
    answer.put("hash", block.toString()).put("root", valid.root().toString());
    answer.put("begin_fuel", valid.beginFuel()).put("end_fuel", valid.endFuel());
    ArrayNode receipts = answer.putArray("receipts");
    for (Receipt receipt : valid.receipts()) {
      ObjectNode entry = receipts.addObject().put("outcome", receipt.outcome().ordinal());
      entry.put("admit_fuel", receipt.admitFuel()).put("dispatch_fuel", receipt.dispatchFuel());
      entry.put("output", hex(receipt.output()));
    }
    return answer;
  }
}
