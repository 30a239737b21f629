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
  FAST(500);

  /** How long stake stays locked in either. */
  public static final Duration LOCK = Duration.ofDays(28);

  private static final Timings LEAST = new Timings(500, 300, 1_000);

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
    // Room for 8,000 transactions a second, which is twice the target.
    return new ChainParams(
        genesisMillis,
        full.slotMillis(),
        full.ranks(),
        2 * full.maxTransactions(),
        2 * full.maxBodyBytes(),
        full.beginFuel(),
        full.admitFuel(),
        2 * full.endFuel(),
        2 * full.blockFuel(),
        new Timings(
            Math.max(full.gossipMillis(), LEAST.gossipMillis()),
            Math.max(full.widthMillis(), LEAST.widthMillis()),
            Math.max(full.slotMillis(), LEAST.heardMillis())));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
