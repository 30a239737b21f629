package kestrel.rpc;

import java.nio.ByteBuffer;
import java.util.Arrays;
import kestrel.crypto.Blake2b;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/** Addresses as wallets write them: base 58 of a network prefix, the key and a checksum. */
public final class Ss58 {
  static final int PREFIX = 42;

  private static final String DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";
  private static final int BASE = 58;
  private static final int DIGITS_AT_ONCE = 4;
  private static final long DIVISOR = BASE * BASE * BASE * BASE;

  /** Every address with this prefix has so many digits. */
  private static final int LENGTH = 48;

  /** A zero, to make whole words; the prefix; the key; and the checksum. */
  private static final int BYTES = 2 + Key.BYTES + 2;

  private record Written(byte[] key, String address) {}

  /**
   * A receipt names its sender twice, and feeds name the same accounts again. Races are harmless.
   */
  private static final @Nullable Written[] RECENT = new Written[1 << 13];

  private Ss58() {}

  /** Takes an SS58 address or a hex key. */
  public static Key account(String text) {
    if (text.startsWith("0x")) {
      return Key.fromHex(text);
    }
    byte[] bytes = text.length() == LENGTH ? fromBase58(text) : new byte[BYTES];
    if (bytes[0] != 0 || bytes[1] != PREFIX) {
      throw new IllegalArgumentException("not an address with prefix " + PREFIX);
    }
    byte[] key = Arrays.copyOfRange(bytes, 2, 2 + Key.BYTES);
    if (!Arrays.equals(bytes, bytesOf(key))) {
      throw new IllegalArgumentException("the address has a wrong checksum");
    }
    return Key.fromBytes(key);
  }

  public static String of(Key account) {
    return of(account.toBytes());
  }

  /** It keeps the array. */
  static String of(byte[] key) {
    int place = Arrays.hashCode(key) & (RECENT.length - 1);
    if (RECENT[place] instanceof Written known && Arrays.equals(known.key, key)) {
      return known.address;
    }
    String address = toBase58(bytesOf(key));
    RECENT[place] = new Written(key, address);
    return address;
  }

  private static String toBase58(byte[] bytes) {
    int[] words = new int[BYTES / Integer.BYTES];
    ByteBuffer.wrap(bytes).asIntBuffer().get(words);
    char[] text = new char[LENGTH];
    for (int end = LENGTH; end > 0; end -= DIGITS_AT_ONCE) {
      long rest = 0;
      for (int i = 0; i < words.length; i++) {
        long part = rest << Integer.SIZE | Integer.toUnsignedLong(words[i]);
        words[i] = (int) (part / DIVISOR);
        rest = part % DIVISOR;
      }
      for (int at = end - 1; at >= end - DIGITS_AT_ONCE; at--, rest /= BASE) {
        text[at] = DIGITS.charAt((int) (rest % BASE));
      }
    }
    return new String(text);
  }

  private static byte[] bytesOf(byte[] key) {
    byte[] checked = new ScaleWriter().ascii("SS58PRE").u8(PREFIX).raw(key).toBytes();
    return new ScaleWriter(BYTES)
        .u8(0)
        .u8(PREFIX)
        .raw(key)
        .raw(Blake2b.digest(64, checked), 0, 2)
        .toBytes();
  }

  private static byte[] fromBase58(String text) {
    int[] words = new int[BYTES / Integer.BYTES];
    for (int at = 0; at < LENGTH; at++) {
      long carry = DIGITS.indexOf(text.charAt(at));
      if (carry < 0) {
        throw new IllegalArgumentException("an address cannot contain '" + text.charAt(at) + "'");
      }
      for (int i = words.length - 1; i >= 0; i--, carry >>>= Integer.SIZE) {
        carry += BASE * Integer.toUnsignedLong(words[i]);
        words[i] = (int) carry;
      }
    }
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.asIntBuffer().put(words);
    return bytes.array();
  }
}
