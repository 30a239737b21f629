package kestrel.rpc.json;

import org.jspecify.annotations.Nullable;

/** Thrown by a method to answer with an error. */
public final class RpcError extends RuntimeException {
  /** For how long the server tries a call again, before its client hears of the error. */
  public enum Wait {
    NONE,
    /** For a block that may be on its way (R3.3). The call must have had no effect. */
    BRIEF,
    /** A single call on a WebSocket never gets it, and in the end is cut off (R3.2). */
    UNTIL_CUT_OFF
  }

  private final int code;
  private final transient @Nullable Object data;
  private final Wait wait;

  public RpcError(int code, String message, @Nullable Object data) {
    this(code, message, data, Wait.NONE);
  }

  private RpcError(int code, @Nullable String message, @Nullable Object data, Wait wait) {
    super(message, null, false, false);
    this.wait = wait;
    this.code = code;
    this.data = data;
  }

  public static RpcError invalidParams(String why) {
    return new RpcError(-32602, "Invalid params", why);
  }

  public static RpcError noRoom(String why) {
    return new RpcError(1016, "No room", why);
  }

  /** For a submission, which may have run: now, or when it was sent before (R6.3). */
  static RpcError unanswered(String why) {
    return new RpcError(
        4006,
        "not confirmed",
        why + "; it may have run, so send the same bytes again by themselves");
  }

  static RpcError parse() {
    return new RpcError(-32700, "Parse error", null);
  }

  static RpcError invalidRequest(String why) {
    return new RpcError(-32600, "Invalid request", why);
  }

  static RpcError methodNotFound(String why) {
    return new RpcError(-32601, "Method not found", why);
  }

  public static RpcError internal(String why) {
    return new RpcError(-32603, "Internal error", why);
  }

  /** R3: it says nothing of what was asked, and the next try or another node may well answer. */
  static RpcError localFault() {
    return new RpcError(
        4005,
        "behind; retry the request as if it had timed out",
        "this node met a fault of its own disk or memory; ask again, or elsewhere");
  }

  public RpcError after(Wait newWait) {
    return new RpcError(code, getMessage(), data, newWait);
  }

  Wait waitBefore() {
    return wait;
  }

  public int code() {
    return code;
  }

  public @Nullable Object data() {
    return data;
  }
}
