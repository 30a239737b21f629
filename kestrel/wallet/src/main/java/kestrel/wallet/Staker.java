package kestrel.wallet;

import java.math.BigInteger;
import kestrel.crypto.Key;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * The value at {@link StorageItem#staker}.
 *
 * @param freeAt the slot from which the stake may be withdrawn, less {@link StorageItem#PAUSED}, or
 *     {@link #SERVING}
 * @param incident 0, unless one of the account's keys has offended
 */
public record Staker(
    BigInteger stake, BigInteger slashed, Key key, long freeAt, long incident, boolean seated)
    implements Encodable {
  /** The last term is not over, so the lock has not started. */
  public static final long SERVING = -1;

  public static final Key NO_KEY = Key.fromBytes(new byte[Key.BYTES]);

  public static Staker decode(byte[] bytes) {
    return ScaleReader.decode(
        bytes,
        in ->
            new Staker(
                Amounts.readU128(in),
                Amounts.readU128(in),
                in.key(),
                in.u64(),
                in.u32(),
                in.bool()));
  }

  /** Whether a block may withdraw the stake, given its parent's slot. */
  public boolean isFreeAt(long slot, long pausedSlots) {
    return key.equals(NO_KEY) && Long.compareUnsigned(slot - pausedSlots, freeAt) >= 0;
  }

  @Override
  public void write(ScaleWriter out) {
    Amounts.writeU128(Amounts.writeU128(out, stake), slashed);
    out.key(key).u64(freeAt).u32(incident).bool(seated);
  }
}
