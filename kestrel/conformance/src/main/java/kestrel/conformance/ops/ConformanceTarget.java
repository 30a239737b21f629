package kestrel.conformance.ops;

import kestrel.conformance.Json;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.store.api.StoreOptions;
import tools.jackson.databind.node.ObjectNode;

/** Answers requests, one at a time (C1). */
public final class ConformanceTarget implements AutoCloseable {
  /** Several targets share a machine, and a small cache gets its eviction tested too. */
  private static final long CACHE_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 4, 256 << 20);

  private final ProgramOps programs;
  private final ChainOps chains;

  public ConformanceTarget(ExecutionOptions options) {
    BlockExecutor executor = new BlockExecutor(options);
    programs = new ProgramOps(executor);
    StoreOptions store = StoreOptions.defaults().unsynced().withThreads(options.threads());
    chains = new ChainOps(executor, store.withCacheBytes(options.caches() ? CACHE_BYTES : 0));
  }

  /** The answer's line, without its end. Whatever goes wrong is an answer too. */
  public byte[] answer(String line) {
    ObjectNode answer;
    try {
      answer = perform(new OpRequest("the request", Json.parse(line)));
    } catch (RuntimeException | VirtualMachineError e) {
      answer = Json.object().put("error", e.toString());
    }
    return Json.toBytes(answer);
  }

  @Override
  public void close() {
    chains.close();
  }

  private ObjectNode perform(OpRequest request) {
    String op = request.get("op").text();
    return switch (op) {
      case "trie_root" -> ByteOps.trieRoot(request);
      case "verify" -> ByteOps.verify(request);
      case "decode" -> ByteOps.decode(request);
      case "read_proof" -> ByteOps.readProof(request);
      case "check_code" -> ProgramOps.checkCode(request);
      case "call" -> programs.call(request);
      case "execute_witness" -> programs.executeWitness(request);
      case "init" -> chains.init(request);
      case "reopen" -> chains.reopen();
      case "finalize" -> chains.finalizeBlock(request);
      case "read" -> chains.read(request);
      case "keys" -> chains.keys(request);
      case "prove" -> chains.prove(request);
      case "build" -> new BlockOps(chains.chain(), request).build();
      case "import" -> new BlockOps(chains.chain(), request).importBlock();
      case "witness" -> new BlockOps(chains.chain(), request).witness();
      case "script" -> Script.run(request.json());
      default -> throw new IllegalArgumentException("there is no op named " + op);
    };
  }
}
