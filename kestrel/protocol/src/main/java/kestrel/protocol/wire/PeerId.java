package kestrel.protocol.wire;

/** Names one connection. A node that connects again gets a new one. */
public record PeerId(long number) {
  @Override
  public String toString() {
    return "peer " + number;
  }
}
