package kestrel.store;

import java.nio.ByteBuffer;
import kestrel.codec.BlockId;
import kestrel.crypto.Hash;

/** Database keys: a letter for the kind of record, then fields that sort as their values do. */
final class Keys {
  private Keys() {}

  static byte[] of(char kind) {
    return new byte[] {(byte) kind};
  }

  /** Above every key of this kind. */
  static byte[] after(char kind) {
    return new byte[] {(byte) (kind + 1)};
  }

  static byte[] of(char kind, long number) {
    return start(kind, Long.BYTES).putLong(number).array();
  }

  static byte[] of(char kind, Hash hash) {
    return start(kind, Hash.BYTES).put(hash.toBytes()).array();
  }

  static byte[] of(char kind, BlockId block) {
    ByteBuffer key = start(kind, Long.BYTES + Hash.BYTES);
    return key.putLong(block.number()).put(block.hash().toBytes()).array();
  }

  static BlockId blockOf(byte[] key) {
    return new BlockId(Hash.read(key, 1 + Long.BYTES), ByteBuffer.wrap(key).getLong(1));
  }

  static byte[] number(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  static long numberOf(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
  }

  private static ByteBuffer start(char kind, int fieldBytes) {
    return ByteBuffer.allocate(1 + fieldBytes).put((byte) kind);
  }
}
