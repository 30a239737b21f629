package kestrel.protocol.wire;

/** The two streams that share a connection, in the order of their flag bit (N2). */
public enum Lane {
  URGENT(262_144),
  BULK(33_554_432);

  private final int maxMessageBytes;

  Lane(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  public int maxMessageBytes() {
    return maxMessageBytes;
  }
}
