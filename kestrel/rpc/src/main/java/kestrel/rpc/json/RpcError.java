package kestrel.rpc.json;

import org.jspecify.annotations.Nullable;

/** Thrown by a method to answer with an error. */
public final class RpcError extends RuntimeException {
  private final int code;
  private final @Nullable String data;
  private final boolean isWorthWaitingOut;

  public RpcError(int code, String message, @Nullable String data) {
    this(code, message, data, false);
  }

  private RpcError(
      int code, @Nullable String message, @Nullable String data, boolean isWorthWaitingOut) {
    super(message, null, false, false);
    this.isWorthWaitingOut = isWorthWaitingOut;
    this.code = code;
    this.data = data;
  }

  public static RpcError invalidParams(String why) {
    return new RpcError(-32602, "Invalid params", why);
  }

  public static RpcError noRoom(String why) {
    return new RpcError(1016, "No room", why);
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

  /** The same error, but a WebSocket's call is tried again for a while, and never gets it. */
  public RpcError worthWaitingOut() {
    return new RpcError(code, getMessage(), data, true);
  }

  boolean isWorthWaitingOut() {
    return isWorthWaitingOut;
  }

  public int code() {
    return code;
  }

  public @Nullable String data() {
    return data;
  }
}
