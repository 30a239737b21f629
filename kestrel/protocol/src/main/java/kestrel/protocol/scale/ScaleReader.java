package kestrel.protocol.scale;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import org.jspecify.annotations.Nullable;

/** Reads canonical SCALE (E1, E2), and throws {@link DecodeException} on anything else. */
public final class ScaleReader {
  private final byte[] source;
  private int position;
  private long spareListItems;

  public ScaleReader(byte[] source) {
    this(source, Long.MAX_VALUE);
  }

  /** For bytes from a stranger: a one-byte item can take a hundred in memory once it is decoded. */
  public ScaleReader(byte[] source, long maxListItems) {
    this.source = source;
    this.spareListItems = maxListItems;
  }

  /** Reads one value that must take up all the bytes. */
  public static <T> T decode(byte[] bytes, Function<ScaleReader, T> read) {
    ScaleReader in = new ScaleReader(bytes);
    T value = read.apply(in);
    in.expectEnd();
    return value;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return source.length - position;
  }

  /** The bytes read since an earlier position. */
  public byte[] since(int start) {
    return Arrays.copyOfRange(source, start, position);
  }

  public boolean startsWith(byte[] constant) {
    return remaining() >= constant.length
        && Arrays.equals(
            source, position, position + constant.length, constant, 0, constant.length);
  }

  public void expectEnd() {
    if (remaining() != 0) {
      throw new DecodeException(remaining() + " bytes left over");
    }
  }

  public void expect(byte[] constant, String what) {
    int start = skip(constant.length);
    if (!Arrays.equals(source, start, position, constant, 0, constant.length)) {
      throw new DecodeException("expected " + what);
    }
  }

  /** Passes over some bytes, and says where they began. */
  public int skip(long length) {
    if (length > remaining()) {
      throw new DecodeException("the input ends early");
    }
    int start = position;
    position += (int) length;
    return start;
  }

  public int u8() {
    return source[skip(1)] & 0xff;
  }

  public int u16() {
    return (int) littleEndian(2);
  }

  public long u32() {
    return littleEndian(4);
  }

  /** All 64 bits: a value of 2^63 or more comes back negative. */
  public long u64() {
    return littleEndian(8);
  }

  /** A {@code u64} that the spec keeps below 2^bits. */
  public long u64Within(int bits, String what) {
    long value = u64();
    if (value >>> bits != 0) {
      throw new DecodeException(what + " is not below 2^" + bits);
    }
    return value;
  }

  public boolean bool() {
    return switch (u8()) {
      case 0 -> false;
      case 1 -> true;
      default -> throw new DecodeException("a flag is neither 0 nor 1");
    };
  }

  public long compact() {
    int start = position;
    long value = looseCompact();
    if (position - start != ScaleWriter.compactLength(value)) {
      throw new DecodeException("a compact integer is padded");
    }
    return value;
  }

  /** Unsigned. It need not take its shortest form. */
  public long compactU64() {
    int first = u8();
    if ((first & 3) != 3) {
      position--;
      return looseCompact();
    }
    int length = (first >>> 2) + Integer.BYTES;
    if (length > Long.BYTES) {
      throw new DecodeException("a compact integer is not below 2^64");
    }
    return littleEndian(length);
  }

  /** D3.1: it need not take its shortest form. */
  public long looseCompact() {
    int first = u8();
    return switch (first & 3) {
      case 0 -> first >>> 2;
      case 1 -> (littleEndian(1) << 8 | first) >>> 2;
      case 2 -> (littleEndian(3) << 8 | first) >>> 2;
      default -> {
        if (first != 3) {
          throw new DecodeException("a compact integer is not below 2^32");
        }
        yield u32();
      }
    };
  }

  /** Exactly this many bytes, with no length before them. */
  public byte[] raw(long length) {
    return since(skip(length));
  }

  public byte[] bytes() {
    return raw(compact());
  }

  public byte[] bytes(int maxLength) {
    return raw(count(maxLength));
  }

  public Hash hash() {
    return Hash.read(source, skip(Hash.BYTES));
  }

  public Key key() {
    return Key.fromBytes(raw(Key.BYTES));
  }

  public Signature signature() {
    return Signature.fromBytes(raw(Signature.BYTES));
  }

  public <T> @Nullable T option(Function<ScaleReader, T> read) {
    return bool() ? read.apply(this) : null;
  }

  public <T> List<T> list(Function<ScaleReader, T> read) {
    return list(Integer.MAX_VALUE, read);
  }

  public <T> List<T> list(int maxCount, Function<ScaleReader, T> read) {
    int count = count(maxCount);
    spareListItems -= count;
    if (spareListItems < 0) {
      throw new DecodeException("the lists have too many items in all");
    }
    // The count is only an assertion until the items have been read.
    List<T> items = new ArrayList<>(Math.min(count, 4096));
    for (int i = 0; i < count; i++) {
      items.add(read.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  private int count(int max) {
    long count = compact();
    if (count > max) {
      throw new DecodeException("a length of " + count + " is above the limit of " + max);
    }
    return (int) count;
  }

  private long littleEndian(int length) {
    int start = skip(length);
    long value = 0;
    for (int i = length - 1; i >= 0; i--) {
      value = value << 8 | (source[start + i] & 0xff);
    }
    return value;
  }
}
