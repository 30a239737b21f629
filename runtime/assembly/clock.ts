import { set } from "./host";
import { Params } from "./params";
import { getOrZeros, Keys } from "./storage";
import { Writer } from "./writer";

/** Locks run by the parent's slot, which is all that a pool can know. */
export function parentSlot(): u64 {
  return load<u64>(getOrZeros(Keys.lastBlock(), sizeof<u64>()));
}

/** A block's time is its slot's start. */
export function stamp(slot: u64, params: Params): void {
  const millis = params.genesisMillis + slot * params.slotMillis;
  set(Keys.now(), new Writer(sizeof<u64>()).u64(millis).written());
}
