package kestrel.transport;

import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.HexFormat;
import kestrel.protocol.wire.Origin;

/** Sorts IP addresses into machines and subnets. */
final class Origins {
  private Origins() {}

  static Origin of(InetAddress ip) {
    byte[] bytes = ip.getAddress();
    boolean isV4 = ip instanceof Inet4Address;
    boolean isCarrierGrade = isV4 && bytes[0] == 100 && (bytes[1] & 0xc0) == 64;
    boolean isUniqueLocal = !isV4 && (bytes[0] & 0xfe) == 0xfc;
    return new Origin(
        isV4
            ? ip.getHostAddress()
            : NetUtil.bytesToIpAddress(Arrays.copyOf(Arrays.copyOf(bytes, 8), 16)) + "/64",
        HexFormat.of().formatHex(bytes, 0, isV4 ? 3 : 6),
        ip.isLoopbackAddress()
            || ip.isAnyLocalAddress()
            || ip.isSiteLocalAddress()
            || ip.isLinkLocalAddress()
            || isCarrierGrade
            || isUniqueLocal);
  }
}
