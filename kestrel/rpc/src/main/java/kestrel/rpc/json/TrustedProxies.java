package kestrel.rpc.json;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The machines whose word is taken for who a client is. */
public final class TrustedProxies {
  public static final TrustedProxies NONE = new TrustedProxies(List.of());

  private final List<IpSubnetFilterRule> subnets;

  /**
   * @throws IllegalArgumentException unless each is an IP address, with or without a prefix length
   */
  public TrustedProxies(List<String> subnets) {
    this.subnets = subnets.stream().map(TrustedProxies::parse).toList();
  }

  boolean has(InetAddress address) {
    return subnets.stream().anyMatch(subnet -> subnet.matches(new InetSocketAddress(address, 0)));
  }

  /**
   * Each proxy adds its caller to the end of {@code X-Forwarded-For}. So the client is the last
   * that is no trusted proxy, and whatever stands before that is the client's own invention.
   */
  InetAddress clientOf(InetAddress caller, List<String> forwardedFor) {
    InetAddress client = caller;
    for (String hop : List.of(String.join(",", forwardedFor).split(",", -1)).reversed()) {
      if (!has(client) || !(parseHop(hop) instanceof InetAddress next)) {
        break;
      }
      client = next;
    }
    return client;
  }

  /** Some load balancers add the caller's port. */
  private static @Nullable InetAddress parseHop(String hop) {
    return NetUtil.createInetAddressFromIpAddressString(
        hop.strip().replaceFirst("^(\\[.*]|[\\d.]+):\\d+$", "$1"));
  }

  private static IpSubnetFilterRule parse(String text) {
    String[] parts = text.split("/", 2);
    InetAddress address = InetAddress.ofLiteral(parts[0]);
    int bits =
        parts.length == 2 ? Integer.parseInt(parts[1]) : Byte.SIZE * address.getAddress().length;
    return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
  }
}
