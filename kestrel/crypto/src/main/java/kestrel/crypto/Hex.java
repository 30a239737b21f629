package kestrel.crypto;

import java.util.HexFormat;

/** Bytes as {@code 0x} text, the form used in RPC, vectors and logs. */
public final class Hex {
  private Hex() {}

  public static String encode(byte[] bytes) {
    return "0x" + HexFormat.of().formatHex(bytes);
  }

  /**
   * @throws IllegalArgumentException unless the text is {@code 0x} and whole bytes of hex
   */
  public static byte[] decode(String text) {
    if (!text.startsWith("0x")) {
      throw new IllegalArgumentException("hex must start with 0x");
    }
    return HexFormat.of().parseHex(text, 2, text.length());
  }
}
