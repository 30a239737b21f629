package kestrel.protocol.wire;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/**
 * A peer that always has a place, and that others are not told of (N5.1).
 *
 * @param address null if this node only waits for its call
 */
public record PinnedPeer(Key identity, @Nullable Address address) {
  public static final String FORMS = "0xIDENTITY or 0xIDENTITY@host:port";
  private static final Pattern FORM = Pattern.compile("(0x\\p{XDigit}{64})(?:@(.*))?");

  /** Gives null for text in neither of the {@link #FORMS}. */
  public static @Nullable PinnedPeer parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    Key identity = Key.fromHex(parts.group(1));
    if (parts.group(2) == null) {
      return new PinnedPeer(identity, null);
    }
    return Address.parse(parts.group(2)) instanceof Address address && address.isDiallable()
        ? new PinnedPeer(identity, address)
        : null;
  }
}
