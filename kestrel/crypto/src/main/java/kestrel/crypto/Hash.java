package kestrel.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** 32 bytes that name something, held as four big-endian words and ordered as bytes (E3). */
public record Hash(long w0, long w1, long w2, long w3) implements Comparable<Hash> {
  public static final int BYTES = 32;
  public static final Hash ZERO = new Hash(0, 0, 0, 0);

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The spec's H: BLAKE2b-256 of the data. */
  public static Hash of(byte[] data) {
    return of(data, 0, data.length);
  }

  public static Hash of(byte[] data, int offset, int length) {
    return read(Blake2b.digest(BYTES, data, offset, length), 0);
  }

  /** Takes exactly 32 bytes as they are. */
  public static Hash fromBytes(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new IllegalArgumentException("a hash has 32 bytes, not " + bytes.length);
    }
    return read(bytes, 0);
  }

  public static Hash fromHex(String hex) {
    return fromBytes(Hex.decode(hex));
  }

  public static Hash read(byte[] source, int offset) {
    return new Hash(
        (long) WORD.get(source, offset),
        (long) WORD.get(source, offset + 8),
        (long) WORD.get(source, offset + 16),
        (long) WORD.get(source, offset + 24));
  }

  public void write(byte[] target, int offset) {
    WORD.set(target, offset, w0);
    WORD.set(target, offset + 8, w1);
    WORD.set(target, offset + 16, w2);
    WORD.set(target, offset + 24, w3);
  }

  public byte[] toBytes() {
    byte[] bytes = new byte[BYTES];
    write(bytes, 0);
    return bytes;
  }

  /** The first eight bytes, read as a SCALE {@code u64}. */
  public long firstU64() {
    return Long.reverseBytes(w0);
  }

  /** Enough of the hash to tell blocks apart in a log line. */
  public String brief() {
    return toString().substring(0, 10);
  }

  @Override
  public int compareTo(Hash other) {
    int order = Long.compareUnsigned(w0, other.w0);
    order = order != 0 ? order : Long.compareUnsigned(w1, other.w1);
    order = order != 0 ? order : Long.compareUnsigned(w2, other.w2);
    return order != 0 ? order : Long.compareUnsigned(w3, other.w3);
  }

  @Override
  public String toString() {
    return Hex.encode(toBytes());
  }

  /** A record's own goes through method handles, which are slow until they are optimized. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash that
        && w0 == that.w0
        && w1 == that.w1
        && w2 == that.w2
        && w3 == that.w3;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * Long.hashCode(w0) + Long.hashCode(w1)) + Long.hashCode(w2))
        + Long.hashCode(w3);
  }
}
