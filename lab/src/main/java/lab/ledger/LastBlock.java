package lab.ledger;

import kestrel.codec.Reader;
import kestrel.crypto.Key;

/** The value at {@link Storage#LAST_BLOCK}, which tells which program ran a block. */
public record LastBlock(long slot, Key author, long programVersion, long beginFuel) {
  public static LastBlock decode(byte[] bytes) {
    return Reader.decode(bytes, in -> new LastBlock(in.u64(), in.key(), in.u32(), in.u64()));
  }
}
