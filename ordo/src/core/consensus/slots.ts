/** Slots (B1), their windows (B8), and the units of waits, T (F1) and U (B1.0). */

import type { Params } from "../codec/block.js";

/** F is stale, and the chain stalled, once F is this many U old (N5). */
export const STALE_UNITS = 5;

/** For how long after F a key may seal with nobody on its side (S4). */
export const LEASE_UNITS = 6;

/** After so long with no finality, or with no sign of its successor, a process stops waiting. */
export const ABSENCE_UNITS = 16;

const WINDOW_UNITS = 64;

export class Slots {
  readonly millis: number;
  readonly width: number;
  readonly T: number;
  /** The unit of most waits, since a slot may be shorter than a trip across the network. */
  readonly U: number;
  /** U, in slots or blocks. */
  readonly perUnit: number;
  /** For how many slots a voter counts as heard (B8). */
  readonly heard: number;
  /** S13's `WINDOW`, in blocks. */
  readonly claimWindow: number;

  constructor(private readonly params: Params) {
    const { timings } = params;
    this.millis = params.slotMillis;
    this.width = timings?.widthMillis ?? Math.floor(this.millis / Math.max(params.ranks, 3));
    this.T = timings?.gossipMillis ?? Math.floor(this.millis / 6);
    this.U = Math.max(this.millis, 2 * this.T);
    this.perUnit = this.inSlots(1);
    this.heard = Math.ceil((timings?.heardMillis ?? this.millis) / this.millis);
    this.claimWindow = this.inSlots(WINDOW_UNITS);
  }

  /** The time for executing one block. Past a part of its slot, it would be too late to seal (S4). */
  get blockMillis(): number {
    return Math.min(this.T, this.millis / 3);
  }

  /** So many U, rounded up. */
  inSlots(units: number): number {
    return Math.ceil((units * this.U) / this.millis);
  }

  /** S7.1: the period of U in which it starts. */
  periodOf(slot: number): number {
    return Math.floor((slot * this.millis) / this.U);
  }

  start(slot: number): number {
    return this.params.genesisMillis + slot * this.millis;
  }

  /** Negative before genesis. */
  at(now: number): number {
    return Math.floor((now - this.params.genesisMillis) / this.millis);
  }

  /** A timeout that doubles with each retry, up to 2U (N6, N7, N9). */
  backOff(firstMillis: number, retries: number): number {
    return Math.max(Math.min(firstMillis * 2 ** retries, 2 * this.U), firstMillis);
  }

  window(slot: number, turn: number): number {
    return this.start(slot) + turn * this.width;
  }
}
