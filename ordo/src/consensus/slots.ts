/** Slots (B1), their windows (B8), and the timer unit T (F1). */

import type { Params } from "../codec/block.js";

/** F is stale, and the chain stalled, once F is this many slots old (N5). */
export const STALL_SLOTS = 5;

/** For how long after F a key may seal with nobody on its side (S4). */
export const LEASE_SLOTS = 16;

const WINDOW_UNITS = 64;

export class Slots {
  readonly millis: number;
  readonly half: number;
  readonly width: number;
  readonly T: number;
  /** The unit of the waits that go with claims (S13). */
  readonly U: number;
  /** S13's `WINDOW`, in blocks. */
  readonly claimWindow: number;

  constructor(private readonly params: Params) {
    this.millis = params.slotMillis;
    this.half = Math.floor(this.millis / 2);
    this.width = Math.floor(this.millis / Math.max(params.ranks, 3));
    this.T = Math.floor(this.millis / 6);
    this.U = Math.max(this.millis, 2 * this.T);
    this.claimWindow = this.inSlots(WINDOW_UNITS);
  }

  /** So many U, rounded up. */
  inSlots(units: number): number {
    return Math.ceil((units * this.U) / this.millis);
  }

  start(slot: number): number {
    return this.params.genesisMillis + slot * this.millis;
  }

  /** Negative before genesis. */
  at(now: number): number {
    return Math.floor((now - this.params.genesisMillis) / this.millis);
  }

  /** A timeout that doubles with each retry, up to 2 slots (N6, N7, N9). */
  backOff(firstMillis: number, retries: number): number {
    return Math.max(Math.min(firstMillis * 2 ** retries, 2 * this.millis), firstMillis);
  }

  window(slot: number, turn: number): number {
    return this.start(slot) + turn * this.width;
  }
}
