package lab.run.actions;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.crypto.SigningKey;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.load.Ticket;
import lab.run.Action;
import lab.run.LiveNode;
import tools.jackson.databind.JsonNode;

/**
 * An account that a step sends from, through the first of some nodes that answers. It reads at the
 * node that has come furthest, since one that is cut off or stalled still shows an old state.
 */
record Signatory(Action.Turn turn, SigningKey key, List<LiveNode> through) {
  private static final int ATTEMPTS = 60;
  private static final long RETRY_MILLIS = 500;

  Ticket send(Call call, boolean mustFinalize) throws InterruptedException {
    long nonce = ask(() -> through, "system_accountNextIndex", key.key().toString()).asLong();
    Transaction transaction = new Draft(turn.host().genesis().hash(), nonce, call).sign(key);
    return turn.host().load().send(transaction, turn.step().name(), through, mustFinalize);
  }

  Optional<byte[]> read(byte[] storageKey) throws InterruptedException {
    JsonNode value = ask(turn.host()::furthestNodes, "state_getStorage", Hex.encode(storageKey));
    return value.isNull() ? Optional.empty() : Optional.of(Json.bytes(value));
  }

  private JsonNode ask(Supplier<List<LiveNode>> among, String method, String argument)
      throws InterruptedException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      List<LiveNode> nodes = among.get();
      try {
        return nodes.get(attempt % nodes.size()).endpoint().rpc().call(method, argument).join();
      } catch (CompletionException downOrCatchingUp) {
        Thread.sleep(RETRY_MILLIS);
      }
    }
    throw new OperatorError("no node answered " + method);
  }
}
