package kestrel.wallet;

import kestrel.crypto.Hash;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.ScaleWriter;

/** How long a transaction stays valid, and the block hash that its signature is tied to. */
public record Era(byte[] encoded, Hash birthHash) {
  public static Era immortal(Hash genesis) {
    return new Era(new byte[1], genesis);
  }

  /** Valid in descendants of {@code birth} for under {@code period} blocks: 4, 8, ... or 4,096. */
  public static Era mortal(BlockId birth, int period) {
    int code = 16 * (int) (birth.number() % period) + Integer.numberOfTrailingZeros(period) - 1;
    return new Era(new ScaleWriter(2).u16(code).toBytes(), birth.hash());
  }
}
