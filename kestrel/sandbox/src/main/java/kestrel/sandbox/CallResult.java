package kestrel.sandbox;

/** How a call ended (P8). */
public record CallResult(boolean aborted, long fuelUsed, byte[] output) {
  public static CallResult abortedAt(long fuelLimit) {
    return new CallResult(true, fuelLimit, new byte[0]);
  }
}
