package lab.network;

import java.util.concurrent.CompletionException;

/** A request that got an error, or no answer. */
public final class RpcFailure extends RuntimeException {
  /** No JSON-RPC error has this code: the connection was down, broke or timed out. */
  public static final int NO_ANSWER = 0;

  /** The node no longer has the state of the block (spec R3). */
  public static final int PRUNED = 4002;

  private final int code;

  RpcFailure(int code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** What a future of {@link RpcClient} failed with. */
  public static RpcFailure of(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof RpcFailure failure
        ? failure
        : new RpcFailure(NO_ANSWER, String.valueOf(cause));
  }

  public int code() {
    return code;
  }
}
