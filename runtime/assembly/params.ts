import { Reader } from "./reader";
import { get, getU32, Keys } from "./storage";

/** The blocks in one U (spec B1.0). What must outlast a trip to a wallet or a node is counted so. */
export function pace(): u32 {
  return max(getU32(Keys.pace()), 1);
}

/** What the program needs of the genesis header's `Params` (spec X9). All zeros if not stored. */
@unmanaged
export class Params {
  genesisMillis: u64;
  slotMillis: u32;
  maxTransactions: u32;
  maxBodyBytes: u32;
  beginFuel: u64;
  endFuel: u64;
  blockFuel: u64;

  constructor() {
    const stored = new Reader(get(Keys.params()));
    this.genesisMillis = stored.u64();
    this.slotMillis = stored.u32();
    stored.u8(); // The ranks.
    this.maxTransactions = stored.u32();
    this.maxBodyBytes = stored.u32();
    this.beginFuel = stored.u64();
    stored.u64(); // The fuel of admit.
    this.endFuel = stored.u64();
    this.blockFuel = stored.u64();
  }
}
