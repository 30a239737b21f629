package kestrel.rpc;

import java.math.BigInteger;
import java.util.Arrays;
import kestrel.crypto.Blake2b;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;

/** Addresses as wallets write them: base 58 of a network prefix, the key and a checksum. */
public final class Ss58 {
  static final int PREFIX = 42;

  private static final String DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";
  private static final int CHECKSUM_AT = 1 + Key.BYTES;
  private static final int MAX_LENGTH = 64;

  private Ss58() {}

  /** Takes an SS58 address or a hex key. */
  public static Key account(String text) {
    if (text.startsWith("0x")) {
      return Key.fromHex(text);
    }
    byte[] bytes = text.length() <= MAX_LENGTH ? base58(text) : new byte[0];
    if (bytes.length != CHECKSUM_AT + 2 || bytes[0] != PREFIX) {
      throw new IllegalArgumentException("not an address with prefix " + PREFIX);
    }
    byte[] checked = new ScaleWriter().ascii("SS58PRE").raw(bytes, 0, CHECKSUM_AT).toBytes();
    if (!Arrays.equals(Blake2b.digest(64, checked), 0, 2, bytes, CHECKSUM_AT, bytes.length)) {
      throw new IllegalArgumentException("the address has a wrong checksum");
    }
    return Key.fromBytes(Arrays.copyOfRange(bytes, 1, CHECKSUM_AT));
  }

  private static byte[] base58(String text) {
    BigInteger value = BigInteger.ZERO;
    for (int i = 0; i < text.length(); i++) {
      int digit = DIGITS.indexOf(text.charAt(i));
      if (digit < 0) {
        throw new IllegalArgumentException("an address cannot contain '" + text.charAt(i) + "'");
      }
      value = value.multiply(BigInteger.valueOf(58)).add(BigInteger.valueOf(digit));
    }
    return value.toByteArray();
  }
}
