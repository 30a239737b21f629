package kestrel.protocol.wire;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A place to dial: {@code host:port}, with an IPv6 host in brackets (N3). */
public record Address(String host, int port) implements Comparable<Address> {
  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):([0-9]{1,5})");

  /** Gives null for text that names no host and port. */
  public static @Nullable Address parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (text.length() > Hello.MAX_ADDRESS_BYTES || !parts.matches()) {
      return null;
    }
    int port = Integer.parseInt(parts.group(3));
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return port > 65_535 ? null : new Address(host, port);
  }

  /** Whether it names one machine and one port, as an address to listen at need not. */
  public boolean isDiallable() {
    return port != 0 && !host.equals("0.0.0.0") && !host.equals("::");
  }

  /** Being ordered keeps a hash table quick when a peer chooses hosts that collide. */
  @Override
  public int compareTo(Address other) {
    return host.equals(other.host) ? Integer.compare(port, other.port) : host.compareTo(other.host);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  /** Whether the host is not an IP address, and so may stand for several. */
  public boolean isName() {
    return !host.contains(":") && !host.matches("[0-9.]+");
  }
}
