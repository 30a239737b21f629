package lab.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.ScaleWriter;
import lab.network.RpcBlocks;
import lab.network.RpcClient;
import lab.network.RpcFailure;
import lab.record.Recorder;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Asks one node and records its answers. Each future ends normally, answered or not. */
public record Questions(String node, RpcClient rpc, Recorder record) {
  private static final int KEYS_PER_PAGE = 8;

  public CompletableFuture<?> read(Hash at, byte[] key) {
    long sent = System.currentTimeMillis();
    return rpc.call("state_getStorage", Hex.encode(key), at.toString())
        .handle((value, thrown) -> {
          ObjectNode line =
              Recorder.answer("read", node, sent)
                  .put("at", at.toString())
                  .put("key", Hex.encode(key));
          if (thrown == null) {
            record.write(line.set("value", value));
          } else if (RpcFailure.of(thrown).code() != RpcFailure.NO_ANSWER) {
            record.write(line.put("error", RpcFailure.of(thrown).code()));
          } else {
            recordError(sent, "state_getStorage", List.of(), thrown);
          }
          return line;
        });
  }

  public CompletableFuture<?> readAtHead(byte[] key) {
    return ask(
        "read",
        (line, answer) ->
            line.put("key", Hex.encode(key))
                .put("head", true)
                .set("at", answer.at("/0/block"))
                .set("value", answer.at("/0/changes/0/1")),
        "state_queryStorageAt",
        List.of(Hex.encode(key)));
  }

  public CompletableFuture<?> keys(Hash at, byte[] prefix) {
    return ask(
        "keys",
        (line, keys) ->
            line.put("at", at.toString())
                .put("prefix", Hex.encode(prefix))
                .put("count", KEYS_PER_PAGE)
                .set("keys", keys),
        "state_getKeysPaged",
        Hex.encode(prefix),
        KEYS_PER_PAGE,
        null,
        at.toString());
  }

  public CompletableFuture<?> blockHash(long number) {
    return ask(
        "block_hash",
        (line, hash) -> line.put("number", number).set("hash", hash),
        "chain_getBlockHash",
        number);
  }

  public CompletableFuture<?> version(Hash at) {
    return ask(
        "version",
        (line, version) ->
            line.put("at", at.toString()).set("spec_version", version.get("specVersion")),
        "state_getRuntimeVersion",
        at.toString());
  }

  CompletableFuture<?> proof(Hash at, byte[] key) {
    return ask(
        "proof",
        (line, answer) ->
            line.put("at", at.toString())
                .put("key", Hex.encode(key))
                .set("proof", answer.get("proof")),
        "state_getReadProof",
        List.of(Hex.encode(key)),
        at.toString());
  }

  /** Records only what the header and the transactions hash to. */
  CompletableFuture<?> body(Hash at) {
    return ask(
        "body",
        (line, answer) -> {
          line.put("at", at.toString());
          if (answer.isNull()) {
            return line;
          }
          ScaleWriter hashes = new ScaleWriter();
          answer.at("/block/extrinsics").forEach(each -> hashes.hash(Hash.of(Json.bytes(each))));
          return line.put("hash", RpcBlocks.header(answer.at("/block/header")).hash().toString())
              .put("body_root", Hash.of(hashes.toBytes()).toString());
        },
        "chain_getBlock",
        at.toString());
  }

  CompletableFuture<?> nonce(Key account) {
    return ask(
        "nonce",
        (line, next) -> line.put("account", account.toString()).set("next", next),
        "system_accountNextIndex",
        account.toString());
  }

  /** Asks in turn, until the node fails to answer. It may be down, so that is not recorded. */
  void nonces(Collection<Key> accounts) {
    for (Key account : accounts) {
      long sent = System.currentTimeMillis();
      try {
        JsonNode next = rpc.call("system_accountNextIndex", account.toString()).join();
        ObjectNode line = Recorder.answer("nonce", node, sent).put("account", account.toString());
        record.write(line.set("next", next));
      } catch (CompletionException e) {
        if (RpcFailure.of(e).code() == RpcFailure.NO_ANSWER) {
          return;
        }
        recordError(sent, "system_accountNextIndex", List.of(account.toString()), e);
      }
    }
  }

  /** Asks for the justification of each block, and records which of them the node still has. */
  void keptJustifications(List<BlockId> blocks) {
    long sent = System.currentTimeMillis();
    List<Long> kept = new ArrayList<>();
    try {
      for (BlockId block : blocks) {
        if (hasJustification(block)) {
          kept.add(block.number());
        }
      }
      ObjectNode line = Recorder.answer("kept", node, sent).put("up_to", blocks.size());
      kept.forEach(line.putArray("numbers")::add);
      record.write(line);
    } catch (CompletionException e) {
      recordError(sent, "tessera_justification", List.of(), e);
    }
  }

  private boolean hasJustification(BlockId block) {
    try {
      return !rpc.call("tessera_justification", block.hash().toString()).join().isNull();
    } catch (CompletionException e) {
      if (RpcFailure.of(e).code() == RpcFailure.PRUNED) {
        return false;
      }
      throw e;
    }
  }

  public CompletableFuture<?> signingHistory() {
    return ask(
        "signing_history",
        (line, history) -> line.set("history", history),
        "tessera_signingHistory");
  }

  CompletableFuture<?> blockTimes(Hash block) {
    return ask(
        "times",
        (line, times) -> line.put("hash", block.toString()).set("times", times),
        "tessera_blockTimes",
        block.toString());
  }

  private CompletableFuture<?> ask(
      String type,
      BiFunction<ObjectNode, JsonNode, ObjectNode> fill,
      String method,
      @Nullable Object... params) {
    long sent = System.currentTimeMillis();
    return rpc.call(method, params)
        .thenAccept(answer -> record.write(fill.apply(Recorder.answer(type, node, sent), answer)))
        .exceptionally(thrown -> {
          recordError(sent, method, Arrays.asList(params), thrown);
          return null;
        });
  }

  private void recordError(long sent, String method, List<?> params, Throwable thrown) {
    record.write(
        Recorder.answer("error", node, sent)
            .put("method", method)
            .put("code", RpcFailure.of(thrown).code())
            .putPOJO("params", params));
  }
}
