package kestrel.protocol.block;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** The value at {@code :chain}: what people call a chain and its token. */
public record ChainName(String name, String token) implements Encodable {
  public static final byte[] KEY = ":chain".getBytes(US_ASCII);
  public static final ChainName UNNAMED = new ChainName("Tessera", "TSR");

  private static final int MAX_NAME_BYTES = 64;

  public static boolean isName(String text) {
    return !text.isEmpty() && text.getBytes(UTF_8).length <= MAX_NAME_BYTES;
  }

  public static boolean isToken(String text) {
    return text.matches("[A-Za-z0-9]{1,12}");
  }

  /** Anything but a well-formed value leaves the chain unnamed. */
  public static ChainName of(byte @Nullable [] value) {
    if (value == null) {
      return UNNAMED;
    }
    try {
      ChainName stated =
          ScaleReader.decode(
              value,
              in -> new ChainName(new String(in.bytes(), UTF_8), new String(in.bytes(), UTF_8)));
      boolean isUtf8 = Arrays.equals(stated.encode(), value);
      return isUtf8 && isName(stated.name) && isToken(stated.token) ? stated : UNNAMED;
    } catch (DecodeException _) {
      return UNNAMED;
    }
  }

  @Override
  public void write(ScaleWriter out) {
    out.bytes(name.getBytes(UTF_8)).bytes(token.getBytes(UTF_8));
  }
}
