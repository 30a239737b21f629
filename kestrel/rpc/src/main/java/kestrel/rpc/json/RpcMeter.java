package kestrel.rpc.json;

/** Hears of a server's load, on any thread. */
public interface RpcMeter {
  RpcMeter NONE = new RpcMeter() {};

  /** The method is one that the server has, so there are few. */
  default void answered(String method, long nanos) {}

  default void connectionsChanged(int by) {}
}
