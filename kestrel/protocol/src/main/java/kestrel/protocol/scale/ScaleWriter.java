package kestrel.protocol.scale;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import org.jspecify.annotations.Nullable;

/** Writes SCALE (E1). A number that does not fit its field is a bug, and throws. */
public final class ScaleWriter {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] buffer;
  private int length;

  public ScaleWriter() {
    this(256);
  }

  public ScaleWriter(int expectedLength) {
    buffer = new byte[expectedLength];
  }

  /** How many bytes {@link #compact} takes for this value. */
  public static int compactLength(long value) {
    if (value < 1 << 6) {
      return 1;
    }
    if (value < 1 << 14) {
      return 2;
    }
    return value < 1 << 30 ? 4 : 5;
  }

  public ScaleWriter u8(int value) {
    return littleEndian(value, 1);
  }

  public ScaleWriter u16(int value) {
    return littleEndian(value, 2);
  }

  public ScaleWriter u32(long value) {
    return littleEndian(value, 4);
  }

  public ScaleWriter u64(long value) {
    int start = reserve(Long.BYTES);
    LONG.set(buffer, start, value);
    return this;
  }

  public ScaleWriter bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public ScaleWriter compact(long value) {
    return switch (compactLength(value)) {
      case 1 -> littleEndian(value << 2, 1);
      case 2 -> littleEndian(value << 2 | 1, 2);
      case 4 -> littleEndian(value << 2 | 2, 4);
      default -> u8(3).u32(value);
    };
  }

  /** The bytes as they are, with no length before them. */
  public ScaleWriter raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public ScaleWriter raw(byte[] bytes, int offset, int count) {
    int start = reserve(count);
    System.arraycopy(bytes, offset, buffer, start, count);
    return this;
  }

  /** What another has been given so far. */
  public ScaleWriter raw(ScaleWriter other) {
    return raw(other.buffer, 0, other.length);
  }

  public ScaleWriter ascii(String text) {
    return raw(text.getBytes(US_ASCII));
  }

  public ScaleWriter bytes(byte[] bytes) {
    return compact(bytes.length).raw(bytes);
  }

  public ScaleWriter hash(Hash hash) {
    int start = reserve(Hash.BYTES);
    hash.write(buffer, start);
    return this;
  }

  public ScaleWriter key(Key key) {
    return raw(key.toBytes());
  }

  public ScaleWriter signature(Signature signature) {
    return raw(signature.toBytes());
  }

  public ScaleWriter put(Encodable value) {
    value.write(this);
    return this;
  }

  public <T> ScaleWriter option(@Nullable T value, BiConsumer<ScaleWriter, T> write) {
    bool(value != null);
    if (value != null) {
      write.accept(this, value);
    }
    return this;
  }

  public <T> ScaleWriter list(Collection<T> items, BiConsumer<ScaleWriter, T> write) {
    compact(items.size());
    for (T item : items) {
      write.accept(this, item);
    }
    return this;
  }

  public int length() {
    return length;
  }

  /** A buffer that is just full is not copied, since writing more replaces it. */
  public byte[] toBytes() {
    return length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
  }

  private ScaleWriter littleEndian(long value, int width) {
    if (value >>> (8 * width) != 0) {
      throw new IllegalArgumentException(value + " does not fit in " + width + " bytes");
    }
    int start = reserve(width);
    for (int i = 0; i < width; i++) {
      buffer[start + i] = (byte) (value >>> (8 * i));
    }
    return this;
  }

  private int reserve(int count) {
    int start = length;
    length = Math.addExact(length, count);
    if (length > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(length, buffer.length * 2));
    }
    return start;
  }
}
