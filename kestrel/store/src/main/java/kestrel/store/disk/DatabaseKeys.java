package kestrel.store.disk;

import java.nio.ByteBuffer;
import kestrel.crypto.Hash;
import kestrel.protocol.block.BlockId;

/** Database keys: a letter for the kind of record, then fields that sort as their values do. */
public final class DatabaseKeys {
  private DatabaseKeys() {}

  public static byte[] of(char kind) {
    return new byte[] {(byte) kind};
  }

  /** Above every key of this kind. */
  public static byte[] after(char kind) {
    return new byte[] {(byte) (kind + 1)};
  }

  public static byte[] of(char kind, long number) {
    return start(kind, Long.BYTES).putLong(number).array();
  }

  public static byte[] of(char kind, Hash hash) {
    return start(kind, Hash.BYTES).put(hash.toBytes()).array();
  }

  public static byte[] of(char kind, BlockId block) {
    ByteBuffer key = start(kind, Long.BYTES + Hash.BYTES);
    return key.putLong(block.number()).put(block.hash().toBytes()).array();
  }

  public static BlockId blockOf(byte[] key) {
    return new BlockId(Hash.read(key, 1 + Long.BYTES), numberIn(key));
  }

  /** The number that follows the kind. */
  public static long numberIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  public static byte[] number(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  public static long numberOf(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
  }

  private static ByteBuffer start(char kind, int fieldBytes) {
    return ByteBuffer.allocate(1 + fieldBytes).put((byte) kind);
  }

  public static byte[] pack(long[] longs) {
    ByteBuffer bytes = ByteBuffer.allocate(longs.length * Long.BYTES);
    bytes.asLongBuffer().put(longs);
    return bytes.array();
  }

  public static long[] unpack(byte[] bytes) {
    long[] longs = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(longs);
    return longs;
  }
}
