package kestrel.rpc.json;

import java.nio.charset.StandardCharsets;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A result that is already JSON, so that many clients can be sent the same bytes. A call that gives
 * one must only read: it is made again later if there is no room for a large answer now.
 */
public final class Encoded {
  /** An answer above this size is paced, and is worth sharing. */
  public static final int LARGE_BYTES = 64 << 10;

  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  final byte[] json;

  private Encoded(byte[] json) {
    this.json = json;
  }

  public static Encoded of(@Nullable Object value) {
    return new Encoded(Session.JSON.writeValueAsBytes(value));
  }

  /** The text must be one JSON value. */
  public static Encoded ofJson(String text) {
    return new Encoded(text.getBytes(StandardCharsets.UTF_8));
  }

  /** The string of {@code 0x} and hex, written in one pass. */
  public static Encoded hex(byte[] bytes) {
    byte[] json = new byte[2 * bytes.length + 4];
    json[0] = '"';
    json[1] = '0';
    json[2] = 'x';
    for (int i = 0; i < bytes.length; i++) {
      json[2 * i + 3] = DIGITS[(bytes[i] >> 4) & 15];
      json[2 * i + 4] = DIGITS[bytes[i] & 15];
    }
    json[json.length - 1] = '"';
    return new Encoded(json);
  }

  public Hash hash() {
    return Hash.of(json);
  }

  @Override
  public String toString() {
    return new String(json, StandardCharsets.UTF_8);
  }

  public int length() {
    return json.length;
  }
}
