package lab.ledger;

import java.time.Duration;
import kestrel.cli.genesis.Preset;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/**
 * How often a chain holds elections, and how long stake stays locked.
 *
 * @param epochBlocks 0 for a chain whose first set stays for ever
 */
public record Terms(int epochBlocks, long lockSlots) {
  private static final long LAST_SLOT = 999_999_999_999_999L;

  /** With the full lock, unless another is given. */
  public static Terms of(int epochBlocks, @Nullable Long lockSlots, ChainParams params) {
    return new Terms(epochBlocks, lockSlots == null ? fullLockSlots(params) : lockSlots);
  }

  public static int fullLockSlots(ChainParams params) {
    return slotsIn(Preset.LOCK, params);
  }

  /** A genesis without timings runs the full preset faster or slower, and its terms with it. */
  public static int slotsIn(Duration time, ChainParams params) {
    long slotMillis = params.timings() == null ? Preset.FULL.slotMillis : params.slotMillis();
    return Math.toIntExact(Math.ceilDiv(time.toMillis(), slotMillis));
  }

  /** With a lock that a test can wait out. */
  public static Terms withShortLock(int epochBlocks) {
    return new Terms(epochBlocks, 4L * epochBlocks);
  }

  /** Whether a slow start or an outage could outlast the lock, and so halt a node (F12). */
  public boolean hasShortLock(ChainParams params) {
    return epochBlocks > 0 && lockSlots < fullLockSlots(params);
  }

  /** F13: trusts every set of a throw-away chain for good. */
  public static String lastingCheckpoint(Header genesis) {
    long firstSet = Position.first(genesis.hash()).setId();
    return new OperatorCheckpoint(firstSet, genesis.hash(), LAST_SLOT).toString();
  }
}
