package kestrel.rpc.json;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages away from a node (R4). A browser names the page in {@code Origin}, unless the
 * page's own name has been pointed at this machine, and then that name is in {@code Host}.
 *
 * @param origins allowed besides those of loopback addresses; "*" allows all
 * @param hosts allowed besides localhost and IP addresses; "*" allows all
 */
public record RpcAccess(List<String> origins, List<String> hosts, boolean servesPages) {
  public static final RpcAccess DEFAULT = new RpcAccess(List.of(), List.of());

  /** For the operator's listener, which not even a page of this machine may call. */
  public static final RpcAccess NO_PAGES = new RpcAccess(List.of(), List.of(), false);

  public RpcAccess(List<String> origins, List<String> hosts) {
    this(origins, hosts, true);
  }

  public boolean allowsOrigin(@Nullable String origin) {
    if (origin == null || isListed(origin, origins)) {
      return true;
    }
    if (!servesPages) {
      return false;
    }
    int scheme = origin.indexOf("://");
    String name = scheme < 0 ? "" : withoutPort(origin.substring(scheme + 3));
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(name);
    return address != null ? address.isLoopbackAddress() : name.equalsIgnoreCase("localhost");
  }

  public boolean allowsHost(@Nullable String host) {
    if (host == null || isListed(host, hosts)) {
      return true;
    }
    String name = withoutPort(host);
    return name.equalsIgnoreCase("localhost")
        || NetUtil.createInetAddressFromIpAddressString(name) != null
        || isListed(name, hosts);
  }

  private static boolean isListed(String value, List<String> allowed) {
    return allowed.stream().anyMatch(each -> each.equals("*") || each.equalsIgnoreCase(value));
  }

  private static String withoutPort(String authority) {
    return authority.replaceFirst(":\\d+$", "");
  }
}
