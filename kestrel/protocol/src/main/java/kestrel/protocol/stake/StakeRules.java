package kestrel.protocol.stake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Optional;
import kestrel.crypto.Key;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * The value at {@code :stake} (X12).
 *
 * @param period the blocks between two reports of a key's presence; 0 for none
 * @param lockSlots how long stake outlives its last term, unsigned
 */
public record StakeRules(long period, long lockSlots) implements Encodable {
  public static final byte[] KEY = ":stake".getBytes(US_ASCII);

  private static final int BYTES = Integer.BYTES + Long.BYTES;

  /** Empty for a state that asks nothing of nodes. */
  public static Optional<StakeRules> of(byte @Nullable [] value) {
    return value == null || value.length != BYTES
        ? Optional.empty()
        : Optional.of(ScaleReader.decode(value, in -> new StakeRules(in.u32(), in.u64())));
  }

  /** Whether finality, in moving from one number to another, reaches or passes the key's turn. */
  public boolean isDue(Key key, long from, long to) {
    if (period == 0) {
      return false;
    }
    long turn = new ScaleReader(key.toBytes()).u32();
    return Math.floorDiv(to - turn, period) > Math.floorDiv(from - turn, period);
  }

  /** When a lock that starts in this slot ends. No slot reaches 2^48. */
  public long lockEnd(long slot) {
    return lockSlots >>> 48 == 0 ? slot + lockSlots : 1L << 48;
  }

  @Override
  public void write(ScaleWriter out) {
    out.u32(period).u64(lockSlots);
  }
}
