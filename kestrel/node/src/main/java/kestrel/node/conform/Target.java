package kestrel.node.conform;

import kestrel.execution.BlockExecutor;
import kestrel.execution.Importer;
import kestrel.store.StoreOptions;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Answers requests, one at a time (C1). */
final class Target implements AutoCloseable {
  /** A genesis file may come as one string, far longer than Jackson expects. */
  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  /** Several targets share a machine, and a small cache gets its eviction tested too. */
  private static final long CACHE_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 4, 256 << 20);

  private final ProgramOps programs;
  private final ChainOps chains;

  Target(Importer.Options options) {
    BlockExecutor executor = new BlockExecutor(options);
    programs = new ProgramOps(executor);
    StoreOptions store = StoreOptions.defaults().unsynced().withThreads(options.threads());
    chains = new ChainOps(executor, store.withCacheBytes(options.caches() ? CACHE_BYTES : 0));
  }

  /** The answer's line, without its end. Whatever goes wrong is an answer too. */
  byte[] answer(String line) {
    ObjectNode answer;
    try {
      answer = perform(new Request("the request", JSON.readTree(line)));
    } catch (RuntimeException | VirtualMachineError e) {
      answer = Answers.object().put("error", e.toString());
    }
    return JSON.writeValueAsBytes(answer);
  }

  @Override
  public void close() {
    chains.close();
  }

  private ObjectNode perform(Request request) {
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
