package kestrel.protocol.wire;

/**
 * Where a connection comes from, which unlike an identity costs something to change (N4).
 *
 * @param address what one machine is taken to have: an IPv4 address, or an IPv6 /64
 * @param subnet what one operator is taken to have: an IPv4 /24, or an IPv6 /48
 * @param isPrivate whether the address is a private or loopback one (N5)
 */
public record Origin(String address, String subnet, boolean isPrivate) {
  /** A made-up machine that is alone in its private subnet. */
  public static Origin named(String name) {
    return new Origin(name, name, true);
  }
}
