import { setTimeout as sleep } from "node:timers/promises";
import type { Clock } from "../../clients/genesis.js";

const POLL_MILLIS = 100;

export function currentSlot({ genesisMillis, slotMillis }: Clock): number {
  return Math.floor((Date.now() - genesisMillis) / slotMillis);
}

export function slotStart({ genesisMillis, slotMillis }: Clock, slot: number): number {
  return genesisMillis + slot * slotMillis;
}

export function sleepUntil(unixMillis: number): Promise<void> {
  return sleep(Math.max(0, unixMillis - Date.now()));
}

/** Says whether the condition came true in time. */
export async function waitFor(millis: number, condition: () => unknown): Promise<boolean> {
  const deadline = Date.now() + millis;
  while (!(await condition())) {
    if (Date.now() > deadline) return false;
    await sleep(POLL_MILLIS);
  }
  return true;
}
