package lab.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import kestrel.chain.BlockImporter;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.host.CallTrace;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.sandbox.HostFunction;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.trie.Changes;
import kestrel.trie.State;
import kestrel.wallet.StorageItem;
import lab.Folders;
import lab.Repository;
import me.tongfei.progressbar.ProgressBar;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Times smoldot on the same blocks. It is no Tessera node, so it only runs the program's calls,
 * with their signatures and hashes, on the pairs that they read, which are in memory. It counts no
 * fuel, and so takes the receipts for {@code end} from Kestrel. It undoes no failed call, but this
 * traffic has none. The lab, untimed, checks that its writes give each block's root.
 */
final class MeasuredSmoldot {
  private MeasuredSmoldot() {}

  static ObjectNode measure(Workspace workspace, Workload workload, int count, Cores cores)
      throws IOException, InterruptedException {
    Path script = Repository.path("checks/dist/clients/smoldot-host.js");
    Timings unseen = new Timings("unseen");
    try (Store store = workspace.openCopy(workspace.base(), StoreOptions.defaults());
        BlockFile blocks = new BlockFile(workspace.blocks(), count);
        Pinned smoldot = Pinned.start("smoldot", "node '" + script + "'", cores);
        ProgressBar bar = Progress.of("Executing", count)) {
      Committee committee = new Committee(workload, store.genesis());
      BlockImporter importer = new BlockImporter(store, ExecutionOptions.defaults());
      for (Header header : blocks.headers()) {
        Block block = blocks.block(header.hash());
        Key author = committee.author(header.slot());
        State parent = store.state(header.parentHash());
        List<CallTrace> calls = importer.trace(block, author, CallTrace.Detail.HOST_CALLS).calls();
        JsonNode answer = smoldot.target().ask(request(calls, parent));
        if (!parent.apply(writesOf(answer)).root().equals(header.stateRoot())) {
          throw new IllegalStateException("smoldot's writes do not give the root of " + header);
        }
        unseen.add(answer.get("millis").doubleValue());
        importer.importBlock(block);
        store.finalize(header.hash(), null);
        bar.step();
      }
      ObjectNode report = Json.object().putNull("pooled_p99_ms");
      report.put("catch_up_blocks_per_s", 1000 / unseen.meanMillis());
      report.put("peak_rss_bytes", smoldot.proc().peakResidentBytes());
      unseen.summarize(report);
      unseen.list(report);
      return report;
    } finally {
      Folders.delete(workspace.scratch());
    }
  }

  private static ObjectNode request(List<CallTrace> calls, State parent) {
    ObjectNode request =
        Json.object().put("code", Hex.encode(requireNonNull(parent.get(StorageItem.CODE.key()))));
    ArrayNode inputs = request.putArray("calls");
    calls.forEach(call -> inputs.addArray().add(call.entry()).add(Hex.encode(call.input())));
    ArrayNode pairs = request.putArray("pairs");
    for (byte[] key : keysRead(calls)) {
      byte[] value = parent.get(key);
      if (value != null) {
        pairs.add(Json.hexArray(List.of(key, value)));
      }
    }
    return request;
  }

  private static Set<byte[]> keysRead(List<CallTrace> calls) {
    Set<byte[]> keys = new TreeSet<>(State.KEY_ORDER);
    for (CallTrace call : calls) {
      for (CallTrace.HostCall host : requireNonNull(call.host())) {
        if (host.function() == HostFunction.GET) {
          keys.add(host.arguments().getFirst());
        } else if (host.function() == HostFunction.NEXT_KEY && host.found() != null) {
          keys.add(host.found());
        }
      }
    }
    return keys;
  }

  private static Changes writesOf(JsonNode answer) {
    Changes.Builder changes = Changes.builder();
    for (JsonNode write : answer.get("writes")) {
      changes.put(
          Json.bytes(write.get(0)), write.get(1).isNull() ? null : Json.bytes(write.get(1)));
    }
    return changes.build();
  }
}
