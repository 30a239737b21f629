package kestrel.protocol.block;

import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * The chain's parameters, which the genesis header commits to (X9), and its slot clock (B1).
 *
 * @param timings null if the genesis states none, so that they follow from the slot
 */
public record ChainParams(
    long genesisMillis,
    long slotMillis,
    int ranks,
    int maxTransactions,
    int maxBodyBytes,
    long beginFuel,
    long admitFuel,
    long endFuel,
    long blockFuel,
    @Nullable Timings timings)
    implements Encodable {

  public static final int MAX_RANKS = 6;

  private static final int MAX_HEARD_SLOTS = 64;
  private static final long MAX_U32 = 0xffff_ffffL;

  /** The times that follow from the network's delays, however short a slot is. */
  public record Timings(long gossipMillis, long widthMillis, long heardMillis) {
    private static Timings read(ScaleReader in, long slotMillis) {
      return new Timings(
          within(in.u32(), 10, MAX_U32, "gossip_millis"),
          within(in.u32(), 10, MAX_U32, "width_millis"),
          within(in.u32(), 1, MAX_HEARD_SLOTS * slotMillis, "heard_millis"));
    }
  }

  /** The full preset of X9, with a chosen start and slot length. */
  public static ChainParams preset(long genesisMillis, long slotMillis) {
    return new ChainParams(
        genesisMillis,
        slotMillis,
        MAX_RANKS,
        2000,
        2 << 20,
        100_000_000,
        5_000_000,
        400_000_000,
        2_000_000_000,
        null);
  }

  public ChainParams with(@Nullable Timings stated) {
    return new ChainParams(
        genesisMillis,
        slotMillis,
        ranks,
        maxTransactions,
        maxBodyBytes,
        beginFuel,
        admitFuel,
        endFuel,
        blockFuel,
        stated);
  }

  public static ChainParams read(ScaleReader in) {
    long genesisMillis = in.u64Within(48, "genesis_millis");
    long slotMillis = within(in.u32(), 60, MAX_U32, "slot_millis");
    return new ChainParams(
        genesisMillis,
        slotMillis,
        (int) within(in.u8(), 1, MAX_RANKS, "ranks"),
        (int) within(in.u32(), 0, Body.MAX_TRANSACTIONS, "max_transactions"),
        (int) within(in.u32(), 1, 1 << 24, "max_body_bytes"),
        in.u64Within(48, "begin_fuel"),
        in.u64Within(48, "admit_fuel"),
        in.u64Within(48, "end_fuel"),
        in.u64Within(48, "block_fuel"),
        in.remaining() == 0 ? null : Timings.read(in, slotMillis));
  }

  @Override
  public void write(ScaleWriter out) {
    out.u64(genesisMillis).u32(slotMillis).u8(ranks).u32(maxTransactions).u32(maxBodyBytes);
    out.u64(beginFuel).u64(admitFuel).u64(endFuel).u64(blockFuel);
    if (timings != null) {
      out.u32(timings.gossipMillis).u32(timings.widthMillis).u32(timings.heardMillis);
    }
  }

  /** A slot too far off for a {@code long} starts at a time that never comes. */
  public long slotStartMillis(long slot) {
    long never = Long.MAX_VALUE / 2;
    return slot > never / slotMillis ? never : genesisMillis + slot * slotMillis;
  }

  /** When the window of this turn opens, which is at its slot's end at the latest (B8). */
  public long windowMillis(long slot, int turn) {
    return slotStartMillis(slot) + Math.min(turn * widthMillis(), slotMillis);
  }

  /** The time between two turns' windows (B8). */
  public long widthMillis() {
    return timings == null ? slotMillis / Math.max(ranks, 3) : timings.widthMillis;
  }

  /** For how many slots a voter counts as heard (B8). */
  public long heardSlots() {
    return timings == null ? 1 : Math.ceilDiv(timings.heardMillis, slotMillis);
  }

  /** So many thirds of U after a slot's start. */
  public long thirdsMillis(long slot, int thirds) {
    return slotStartMillis(slot) + thirds * unitMillis() / 3;
  }

  /** The current slot, which is negative before genesis. */
  public long slotAt(long nowMillis) {
    return Math.floorDiv(nowMillis - genesisMillis, slotMillis);
  }

  /** F1's T, the time allowed for gossip and import. */
  public long gossipMillis() {
    return timings == null ? slotMillis / 6 : timings.gossipMillis;
  }

  /** B1.0's U, in which waits are counted: a slot, but no less than a round's gossip. */
  public long unitMillis() {
    return Math.max(slotMillis, 2 * gossipMillis());
  }

  /** Numbers each U from genesis on, for what is done once in each. */
  public long unitAt(long nowMillis) {
    return Math.floorDiv(nowMillis - genesisMillis, unitMillis());
  }

  /** S7.1: the period of U in which this slot starts. */
  public long periodOf(long slot) {
    return unitAt(slotStartMillis(slot));
  }

  /** So many U, rounded up to whole slots or blocks. */
  public long slotsIn(long units) {
    return Math.ceilDiv(units * unitMillis(), slotMillis);
  }

  private static long within(long value, long least, long most, String name) {
    if (value < least || value > most) {
      throw new DecodeException(name + " must be from " + least + " to " + most);
    }
    return value;
  }
}
