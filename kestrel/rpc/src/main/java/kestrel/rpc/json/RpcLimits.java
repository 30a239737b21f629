package kestrel.rpc.json;

/**
 * The most that clients may take.
 *
 * @param connectionsPerAddress does not bind localhost, where a proxy may speak for everyone
 */
public record RpcLimits(
    int connections,
    int connectionsPerAddress,
    int subscriptions,
    int subscriptionsPerConnection,
    int requestBytes,
    int answerBytes,
    int batchLength) {
  public static final RpcLimits DEFAULT =
      new RpcLimits(512, 128, 262_144, 131_072, 2 << 20, 16 << 20, 1_000);

  /** A rehearsal sends a program of up to 4 MiB in hex, and gets two witnesses of full blocks. */
  public RpcLimits forOperator() {
    return new RpcLimits(
        connections,
        connectionsPerAddress,
        subscriptions,
        subscriptionsPerConnection,
        Math.max(requestBytes, 9 << 20),
        Math.max(answerBytes, 128 << 20),
        batchLength);
  }

  RpcLimits withConnections(int most) {
    return new RpcLimits(
        most,
        connectionsPerAddress,
        subscriptions,
        subscriptionsPerConnection,
        requestBytes,
        answerBytes,
        batchLength);
  }

  /** What one client may leave unread. It always has room for the largest answer. */
  int unreadBytes() {
    return Math.max(answerBytes, DEFAULT.answerBytes);
  }

  /** What all clients together may have waiting, in both directions. */
  long backlogBytes() {
    return 4L * Math.max(unreadBytes(), requestBytes);
  }
}
