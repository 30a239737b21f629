package lab.sim.scale;

/** What things take, in microseconds. docs/simulation.md says where each figure comes from. */
final class Costs {

  static final long SIGNATURE = 50;

  /** The engine's handling of any event, and of each KiB of a message. */
  static final long EVENT = 40;

  static final long HANDLE_KIB = 30;
  static final long VALIDATE_TRANSACTION = 100;
  static final long EXECUTE_BLOCK = 10_000;
  static final long SYNC = 3000;

  /** A frame, a TLS record, TCP and IP. */
  static final int MESSAGE_OVERHEAD_BYTES = 80;

  static final int TRANSACTION_BYTES = 150;

  /** The shortest way between two nodes, and so the length of a step. */
  static final long NEAREST = 2000;

  private static final long[][] ROUND_TRIP_MILLIS = {{4, 80, 200}, {80, 4, 140}, {200, 140, 4}};

  private Costs() {}

  static long ofFinalizing(int transactions) {
    return 5000 + 25L * transactions;
  }

  /** At each end: TLS, the socket and the kernel, and encoding or decoding. */
  static long ofCarrying(int bytes) {
    return 70 + bytes * 10L / 1024;
  }

  static long oneWay(int fromNode, int toNode) {
    return ROUND_TRIP_MILLIS[fromNode % 3][toNode % 3] * 500;
  }
}
