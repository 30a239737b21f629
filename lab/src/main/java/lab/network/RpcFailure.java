package lab.network;

import java.util.concurrent.CompletionException;
import tools.jackson.databind.JsonNode;

/** A request that got an error, or no answer. */
public final class RpcFailure extends RuntimeException {
  /** No JSON-RPC error has this code: the connection was down, broke or timed out. */
  public static final int NO_ANSWER = 0;

  /** The node no longer has the state of the block (spec R3). */
  public static final int PRUNED = 4002;

  /** The only error after which the node may keep the transaction (spec R3). */
  private static final int UNCONFIRMED = 4006;

  private final int code;
  private final boolean wasSent;
  private final long retryAfterMillis;

  private RpcFailure(int code, String message, boolean wasSent, long retryAfterMillis) {
    super(message, null, false, false);
    this.code = code;
    this.wasSent = wasSent;
    this.retryAfterMillis = retryAfterMillis;
  }

  /** From the {@code error} of an answer. */
  static RpcFailure answered(JsonNode error) {
    JsonNode data = error.path("data");
    String text =
        error.path("message").asString() + ": " + (data.isObject() ? data : data.asString(""));
    return new RpcFailure(
        error.path("code").asInt(), text, true, data.path("retry_after_millis").asLong(0));
  }

  static RpcFailure unanswered(String reason, boolean wasSent) {
    return new RpcFailure(NO_ANSWER, reason, wasSent, 0);
  }

  /** What a future of {@link RpcClient} failed with. */
  public static RpcFailure of(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof RpcFailure failure ? failure : unanswered(String.valueOf(cause), true);
  }

  public int code() {
    return code;
  }

  /** Whether the node has said that it did not take the transaction. */
  public boolean isRefusal() {
    return code != NO_ANSWER && code != UNCONFIRMED;
  }

  /** Whether the node may have the transaction all the same. */
  public boolean leavesDoubt() {
    return wasSent && !isRefusal();
  }

  /** How long the node has asked its client to wait (spec R5.1), or 0. */
  public long retryAfterMillis() {
    return retryAfterMillis;
  }
}
