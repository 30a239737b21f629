package kestrel.wallet;

import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;

/** The value at {@link StorageItem#LAST_BLOCK}, which tells which program ran a block. */
public record LastBlock(long slot, Key author, long programVersion, long beginFuel) {
  public static LastBlock decode(byte[] bytes) {
    return ScaleReader.decode(bytes, in -> new LastBlock(in.u64(), in.key(), in.u32(), in.u64()));
  }
}
