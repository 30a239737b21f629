package kestrel.protocol.block;

import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** The chain's parameters, which the genesis header commits to (X9), and its slot clock (B1). */
public record ChainParams(
    long genesisMillis,
    long slotMillis,
    int ranks,
    int maxTransactions,
    int maxBodyBytes,
    long beginFuel,
    long admitFuel,
    long endFuel,
    long blockFuel)
    implements Encodable {

  public static final int MAX_RANKS = 6;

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
        2_000_000_000);
  }

  public static ChainParams read(ScaleReader in) {
    return new ChainParams(
        in.u64Within(48, "genesis_millis"),
        within(in.u32(), 60, 0xffff_ffffL, "slot_millis"),
        (int) within(in.u8(), 1, MAX_RANKS, "ranks"),
        (int) within(in.u32(), 0, Body.MAX_TRANSACTIONS, "max_transactions"),
        (int) within(in.u32(), 1, 1 << 24, "max_body_bytes"),
        in.u64Within(48, "begin_fuel"),
        in.u64Within(48, "admit_fuel"),
        in.u64Within(48, "end_fuel"),
        in.u64Within(48, "block_fuel"));
  }

  @Override
  public void write(ScaleWriter out) {
    out.u64(genesisMillis).u32(slotMillis).u8(ranks).u32(maxTransactions).u32(maxBodyBytes);
    out.u64(beginFuel).u64(admitFuel).u64(endFuel).u64(blockFuel);
  }

  /** A slot too far off for a {@code long} starts at a time that never comes. */
  public long slotStartMillis(long slot) {
    long never = Long.MAX_VALUE / 2;
    return slot > never / slotMillis ? never : genesisMillis + slot * slotMillis;
  }

  /** When the window of this turn opens (B8). */
  public long windowMillis(long slot, int turn) {
    return slotStartMillis(slot) + turn * widthMillis();
  }

  /** The time between two turns' windows (B8). */
  public long widthMillis() {
    return slotMillis / Math.max(ranks, 3);
  }

  /** So many thirds into a slot. */
  public long thirdsMillis(long slot, int thirds) {
    return slotStartMillis(slot) + thirds * slotMillis / 3;
  }

  /** The current slot, which is negative before genesis. */
  public long slotAt(long nowMillis) {
    return Math.floorDiv(nowMillis - genesisMillis, slotMillis);
  }

  /** F1's T, the time allowed for gossip and import. */
  public long gossipMillis() {
    return slotMillis / 6;
  }

  /** S13's U, in which the waits of a key are given: a slot, but no less than a round's gossip. */
  public long unitMillis() {
    return Math.max(slotMillis, 2 * gossipMillis());
  }

  /** So many U, rounded up to whole slots. */
  public long slotsIn(int units) {
    return Math.ceilDiv(units * unitMillis(), slotMillis);
  }

  private static long within(long value, long least, long most, String name) {
    if (value < least || value > most) {
      throw new DecodeException(name + " must be from " + least + " to " + most);
    }
    return value;
  }
}
