package lab.sim.scale;

/** What things take, in microseconds. docs/simulation.md says where each figure comes from. */
final class Costs {
  static final int WORKERS = 3;
  static final long SIGNATURE = 50;

  /** Each way: TLS, the socket, decoding, and the engine's handling. */
  static final long MESSAGE = 20;

  static final long PER_KIB = 10;
  static final long VALIDATE_TRANSACTION = 150;
  static final long EXECUTE_BLOCK = 10_000;
  static final long EXECUTE_TRANSACTION = 120;
  static final long BUILD_TRANSACTION = 150;
  static final long SYNC = 3000;
  static final long FINALIZE = 50_000;

  /** A frame, a TLS record, TCP and IP. */
  static final int MESSAGE_OVERHEAD_BYTES = 80;

  static final int TRANSACTION_BYTES = 150;

  /** The shortest way between two nodes, and so the length of a step. */
  static final long NEAREST = 2000;

  private static final long[][] ROUND_TRIP_MILLIS = {{4, 80, 200}, {80, 4, 140}, {200, 140, 4}};

  private static final int DISTANCE = Integer.getInteger("distance", 1);

  private Costs() {}

  static long oneWay(int fromNode, int toNode) {
    return ROUND_TRIP_MILLIS[fromNode % 3][toNode % 3] * 500 * DISTANCE;
  }
}
