package lab.load;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import lab.network.RpcFailure;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What one node said about one submission of a transaction (spec R2). */
public final class Watch {
  private final String node;
  private final long sentMillis = System.currentTimeMillis();
  private final List<JsonNode> updates = new CopyOnWriteArrayList<>();
  private volatile @Nullable RpcFailure failure;
  private volatile long endedMillis;

  Watch(String node) {
    this.node = node;
  }

  public String node() {
    return node;
  }

  public long sentMillis() {
    return sentMillis;
  }

  public List<JsonNode> updates() {
    return List.copyOf(updates);
  }

  /** The refusal, or the loss of the connection. */
  public @Nullable RpcFailure failure() {
    return failure;
  }

  public boolean wasRefused() {
    return updates.isEmpty() && failure instanceof RpcFailure why && why.isRefusal();
  }

  /** Whether its node has the transaction, or may have it. */
  boolean mayHaveTaken() {
    return !updates.isEmpty() || !(failure instanceof RpcFailure why) || why.leavesDoubt();
  }

  /** When it ended, or now if it is still open. */
  public long untilMillis() {
    return endedMillis > 0 ? endedMillis : System.currentTimeMillis();
  }

  /** Returns whether more may follow. */
  boolean hear(JsonNode update) {
    updates.add(update);
    String word = update.isString() ? update.asString() : "";
    if (update.has("finalized")
        || update.has("usurped")
        || word.equals("dropped")
        || word.equals("invalid")) {
      endedMillis = System.currentTimeMillis();
    }
    return endedMillis == 0;
  }

  void fail(RpcFailure why) {
    failure = why;
    end();
  }

  void end() {
    endedMillis = System.currentTimeMillis();
  }
}
