package kestrel.cli.genesis;

import java.time.Duration;
import java.util.Locale;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.ChainParams.Timings;
import org.jspecify.annotations.Nullable;

/** The two kinds of genesis in X9. Either can be given another slot length. */
public enum Preset {
  /** It states no timings, so they are fractions of its slot. */
  FULL(6_000),

  /** For payments at a till. Its timings suit regions that are up to 200 ms apart. */
  FAST(400);

  /** How long stake stays locked in either. */
  public static final Duration LOCK = Duration.ofDays(28);

  private static final Timings LEAST = new Timings(500, 300, 1_000);

  /** In a shorter slot, a backup's block would reach the next author too late to be built on. */
  private static final long SHORTEST_SLOT_WITH_BACKUP_MILLIS = 500;

  /**
   * With no backup, this is half as much again as the target. A lost slot leaves a double load, and
   * a block with all of that would be imported too late for the next author.
   */
  private static final long TRANSACTIONS_PER_MILLI = 6;

  /** A sixth of a shorter slot is too little for a block to be built and cross between regions. */
  private static final long SHORTEST_FULL_SLOT_MILLIS = 1_000;

  public final int slotMillis;

  Preset(int slotMillis) {
    this.slotMillis = slotMillis;
  }

  /** The one whose timings are sound for a slot of this length. */
  public static Preset suiting(long slotMillis) {
    return slotMillis < SHORTEST_FULL_SLOT_MILLIS ? FAST : FULL;
  }

  public ChainParams params(long genesisMillis, @Nullable Long otherSlotMillis) {
    ChainParams full =
        ChainParams.preset(genesisMillis, otherSlotMillis == null ? slotMillis : otherSlotMillis);
    if (this == FULL) {
      return full;
    }
    boolean hasBackup = full.slotMillis() >= SHORTEST_SLOT_WITH_BACKUP_MILLIS;
    return new ChainParams(
        genesisMillis,
        full.slotMillis(),
        full.ranks(),
        hasBackup ? 2 * full.maxTransactions() : (int) (TRANSACTIONS_PER_MILLI * full.slotMillis()),
        2 * full.maxBodyBytes(),
        full.beginFuel(),
        full.admitFuel(),
        2 * full.endFuel(),
        2 * full.blockFuel(),
        new Timings(
            Math.max(full.gossipMillis(), LEAST.gossipMillis()),
            Math.max(hasBackup ? full.widthMillis() : full.slotMillis(), LEAST.widthMillis()),
            Math.max(full.slotMillis(), LEAST.heardMillis())));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
