package lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Transaction;
import lab.network.RpcBlocks;
import tools.jackson.databind.JsonNode;

/** Reads the finalized chain in order, from whichever node answers. One thread polls it. */
public final class FinalizedBlocks {
  public record Found(String node, Hash hash, long number, List<Transaction> transactions) {}

  private final List<Endpoint> endpoints;
  private int turn;
  private long next = 1;

  public FinalizedBlocks(List<Endpoint> endpoints) {
    this.endpoints = List.copyOf(endpoints);
  }

  /** The blocks finalized since the last call. */
  public List<Found> poll() {
    Endpoint node = endpoints.get(turn % endpoints.size());
    List<Found> found = new ArrayList<>();
    try {
      String top = node.rpc().call("chain_getFinalizedHead").join().asString();
      long last =
          Long.decode(node.rpc().call("chain_getHeader", top).join().get("number").asString());
      for (; next <= last; next++) {
        found.add(fetch(node, next));
      }
    } catch (CompletionException downOrCatchingUp) {
      // The next node is asked, as it is when this one has nothing new: it may be cut off.
    }
    turn += found.isEmpty() ? 1 : 0;
    return found;
  }

  private static Found fetch(Endpoint node, long number) {
    String hash = node.rpc().call("chain_getBlockHash", number).join().asString();
    JsonNode block = node.rpc().call("chain_getBlock", hash).join().path("block");
    List<Transaction> transactions =
        block.isMissingNode()
            ? List.of()
            : RpcBlocks.block(RpcBlocks.header(block.get("header")), block.get("extrinsics"))
                .body()
                .transactions();
    return new Found(node.name(), Hash.fromHex(hash), number, transactions);
  }
}
